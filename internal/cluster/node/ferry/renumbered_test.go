package ferry

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// The copy has up to 6, and the home 3. The sender then says at 4 what clashes with the partner, and only beats.
func TestACopyTakesUpTheStateThatWasSavedUnderItsNumbers(t *testing.T) {
	t.Parallel()
	for name, cuts := range map[string][]uint64{"across its end": {9}, "up to its end": {6, 9}, "one at a time": {4, 5, 6, 7, 8, 9}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, s := restored(t)
			c.hold(c.importer.Group, event.Stream{Process: c.memberOf(1), Incarnation: 1}, 1, 2000, 7)
			q := Request{For: 1, Session: 7, Behind: places{s.Process: {}}}
			rounds := func() {
				for range 3 {
					if err := c.importer.round(t.Context(), 0, &q); err != nil {
						t.Fatal(err)
					}
				}
			}
			state, _ := event.NewState(event.Field{Name: "x", Value: event.Value{Kind: event.Int, Bits: 7}})
			seq := uint64(4)
			for _, cut := range append(cuts, 500) {
				var events []*event.Event
				for ; seq <= cut; seq++ {
					events = append(events, &event.Event{Stream: s, Seq: seq, HasState: seq == 4, State: state, Time: int64(1000+seq)*1e6 + 5e5})
				}
				rounds()
				c.save(c.home, frameOf(events...))
			}
			rounds()
			c.awaitCopy(s, 500)
			c.hold(c.home, s, 501, 2000, 8)
			rounds()
			all := c.verdictsTo(1700)
			has := func(status verdict.Status) bool {
				return slices.ContainsFunc(all, func(v span) bool { return v.Status == status })
			}
			if !has(verdict.Uncertain) || !has(verdict.Violated) {
				t.Errorf("the verdicts are %+v", all)
			}
		})
	}
}

func TestACopyThatIsAheadHasNoGapIfTheSameEventsAreResent(t *testing.T) {
	t.Parallel()
	c, s := restored(t)
	c.hold(c.importer.Group, event.Stream{Process: c.memberOf(1), Incarnation: 1}, 1, 2000, 7)
	c.save(c.home, frame(s, 4, 9))
	c.hold(c.home, s, 10, 2000, 8)
	c.run()
	if all := c.verdictsTo(1500); slices.ContainsFunc(all, unclear) {
		t.Errorf("the verdicts are %+v", all)
	}
}
