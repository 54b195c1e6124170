package ferry

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// farAhead gives the home a stream's first events, and the copy 400, of which the last is at 1400 ms. The partner holds 7 throughout.
func farAhead(c *crossing, kept uint64) (*crossing, event.Stream) {
	s := event.Stream{Process: c.member(), Incarnation: 1}
	if kept > 0 {
		c.save(c.home, frame(s, 1, kept))
	}
	c.save(c.importer.Group, frame(s, 1, 400))
	c.hold(c.importer.Group, event.Stream{Process: c.memberOf(1), Incarnation: 1}, 1, 6100, 7)
	return c, s
}

func violations(all []span) (ends []int64) {
	for _, v := range all {
		if v.Status == verdict.Violated {
			ends = append(ends, v.To)
		}
	}
	return ends
}

// The home's next events are later than the copy's last, under numbers that the copy has used.
func TestACopyThatIsFarAheadGoesOnOnceItsHomeHasLaterEvents(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		kept                   uint64
		live, sealed, restarts bool
	}{
		"from history": {kept: 3}, "as they are saved": {kept: 3, live: true}, "from the first": {}, "to a restart": {kept: 3, restarts: true},
		"after a seal": {kept: 3, sealed: true}, "live after a seal": {live: true, sealed: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, s := farAhead(newCrossing(t, webPairs), test.kept)
			if test.sealed {
				c.commit(c.importer.Group, func(b *entry.Builder) { b.Silence(entry.Silence{Process: s.Process, Incarnation: 1, NextSeq: 401}) })
			}
			if test.live {
				c.run()
			}
			n := test.kept
			c.save(c.home, frameOf(eventAt(s, n+1, 2000, 7), eventAt(s, n+2, 2100, 8), eventAt(s, n+3, 3500, 0)))
			if !test.live {
				c.run()
			}
			c.verdictsTo(2500)
			var beats []*event.Event
			for seq := n + 4; seq <= 400 && !test.restarts; seq++ {
				beats = append(beats, eventAt(s, seq, 3500+int64(seq), 0))
			}
			next := uint64(401)
			if test.restarts {
				s.Incarnation, next = 2, 1
			} else {
				c.save(c.home, frameOf(beats...))
			}
			c.save(c.home, frameOf(eventAt(s, next, 4000, 9), eventAt(s, next+1, 4500, 7), eventAt(s, next+2, 4600, 8), eventAt(s, next+3, 6900, 0)))
			if all := c.verdictsTo(5500); len(violations(all)) != 2 || c.statusAt(1700) == "clear" || c.statusAt(2700) != "clear" || c.statusAt(5000) != "clear" {
				t.Errorf("the verdicts are %+v", all)
			}
		})
	}
}

// An SDK's frames cannot be read without those before them, back to a key frame. That brings the state in force.
func TestASealedCopyGoesOnAtTheNextKeyFrame(t *testing.T) {
	t.Parallel()
	for name, live := range map[string]bool{"from history": false, "as they are saved": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, s := farAhead(newCrossing(t, webPairs), 400)
			var frames event.Encoder
			frames.Add(eventAt(s, 401, 1500, 8))
			key := frames.Cut(nil)
			c.save(c.home, &key)
			c.save(c.importer.Group, &key)
			c.commit(c.importer.Group, func(b *entry.Builder) { b.Silence(entry.Silence{Process: s.Process, Incarnation: 1, NextSeq: 402}) })
			if live {
				c.run()
			}
			for i, x := range []uint64{0, 7, 0, 8, 0} {
				if i == 2 {
					frames.Rekey()
				}
				frames.Add(eventAt(s, 402+uint64(i), 2100+1000*int64(i), x))
				c.save(c.home, new(frames.Cut(nil)))
			}
			if !live {
				c.run()
			}
			await.Until(t, "the copy to go on", func() bool {
				info, _ := c.importer.Group.Machine.Process(s.Process)
				return info.NextSeq == 407 && !info.Sealed
			})
			if all := c.verdictsTo(5500); len(violations(all)) != 1 || c.statusAt(2500) != "uncertain gap" {
				t.Errorf("the verdicts are %+v", all)
			}
		})
	}
}

// The sender's clock was set back among the lost events, so a resend is later than the copy's last.
func TestAResendFromBeforeASetbackIsNotCopiedAgain(t *testing.T) {
	t.Parallel()
	c := newCrossing(t, webPairs)
	s := event.Stream{Process: c.member(), Incarnation: 1}
	events := []*event.Event{eventAt(s, 1, 1000, 8), eventAt(s, 2, 5000, 0), eventAt(s, 3, 2000, 0)}
	c.save(c.importer.Group, frameOf(events...))
	c.save(c.home, frameOf(events[:2]...))
	c.catchUp()
	if info, _ := c.importer.Group.Machine.Process(s.Process); info.Events != 3 {
		t.Errorf("the copy has %+v", info)
	}
}
