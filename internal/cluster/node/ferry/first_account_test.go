package ferry

import (
	"hash/crc32"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

// The copy has judged up to seq 6 by what was first acknowledged. All that follows depends only on
// that event's time and state, so other events before it leave no gap.
func TestACopyKeepsItsFirstAccountIfItsLastEventIsTheSame(t *testing.T) {
	t.Parallel()
	c, s := restored(t)
	c.hold(c.importer.Group, event.Stream{Process: c.memberOf(1), Incarnation: 1}, 1, 2000, 7)
	var events []*event.Event
	for i, x := range []uint64{7, uint64(crc32.ChecksumIEEE([]byte(s.Process))), 0, 0} {
		state, _ := event.NewState(event.Field{Name: "x", Value: event.Value{Kind: event.Int, Bits: x}})
		events = append(events, &event.Event{Stream: s, Seq: uint64(4 + i), HasState: x != 0, State: state, Time: int64(1004+i) * 1e6})
	}
	c.save(c.home, frameOf(events...))
	c.hold(c.home, s, 8, 2000, 8)
	c.run()
	if all := c.verdictsTo(1500); slices.ContainsFunc(all, unclear) {
		t.Errorf("the verdicts are %+v", all)
	}
}
