package ferry

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// The home's next events are later than the copy's last, under far lower numbers. So they are no resends.
func TestACopyThatIsFarAheadGoesOnOnceItsHomeHasLaterEvents(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		kept     uint64
		live     bool
		restarts bool
	}{"from history": {kept: 3}, "as they are saved": {kept: 3, live: true}, "from the first": {}, "before a restart": {kept: 3, restarts: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, s := farAhead(newOldCrossing(t), test.kept)
			if test.live {
				c.run()
			}
			n := test.kept
			c.save(c.home, frameOf(eventAt(s, n+1, 1300, 7), eventAt(s, n+2, 3000, 0), eventAt(s, n+3, 3100, 8)))
			c.save(c.home, frameOf(eventAt(s, n+4, 4000, 7), eventAt(s, n+5, 4100, 8), eventAt(s, n+6, 6000, 0)))
			if test.restarts {
				c.save(c.home, frameOf(eventAt(event.Stream{Process: s.Process, Incarnation: 2}, 1, 6100, 8)))
			}
			c.run()
			all := c.verdictsTo(5000)
			if len(violations(all)) != 2 || !slices.ContainsFunc(all, func(v span) bool { return v.Status == verdict.Uncertain }) {
				t.Errorf("the verdicts are %+v", all)
			}
			if info, _ := c.importer.Group.Machine.Process(s.Process); !test.restarts && info.Events != 405 {
				t.Errorf("the copy has %+v", info)
			}
		})
	}
}

func TestACopyIsRenumberedOnceThoughTwoSessionsBringIt(t *testing.T) {
	t.Parallel()
	c, s := farAhead(newOldCrossing(t), 3)
	c.save(c.home, frameOf(eventAt(s, 4, 3000, 7), eventAt(s, 5, 3100, 8)))
	q := Request{For: 1, Round: 1, Once: true, Behind: places{s.Process: {}}}
	c.importer.locate(&q)
	for range 2 {
		q.Session++
		reply, err := c.exporter.Serve(t.Context(), c.home.Machine, c.layout, q)
		if err != nil || len(reply.Entries) != 1 {
			t.Fatalf("the home sends %+v, %v", reply, err)
		}
		if err := c.importer.Group.Commit(t.Context(), reply.Entries[0], func(*shard.Outcome) {}); err != nil {
			t.Fatal(err)
		}
	}
	if info, _ := c.importer.Group.Machine.Process(s.Process); info.Events != 402 || info.NextSeq != 6 {
		t.Errorf("the copy has %+v", info)
	}
}

// A lost event's message ordered it before the partner's. That says nothing of the new events under lower numbers.
func TestAMessageFromALostEventHidesNoViolation(t *testing.T) {
	t.Parallel()
	c := newOldCrossing(t)
	a, b := event.Stream{Process: c.member(), Incarnation: 1}, event.Stream{Process: c.memberOf(1), Incarnation: 1}
	timed := func(events ...*event.Event) *event.Frame {
		for _, e := range events {
			if e.HLC = (event.HLC{L: e.Time}); e.Stream == b && e.Seq > 1 {
				e.HLC = event.HLC{L: max(e.Time, 1605e6), C: e.Seq}
			}
		}
		return frameOf(events...)
	}
	c.save(c.home, frame(a, 1, 3))
	c.save(c.importer.Group, frame(a, 1, 397))
	c.save(c.importer.Group, timed(eventAt(a, 398, 1500, 7), eventAt(a, 399, 1604, 8), eventAt(a, 400, 1605, 0)))
	c.save(c.importer.Group, timed(eventAt(a, 401, 1700, 0)))
	relayed, receipt := eventAt(event.Stream{Process: "relay", Incarnation: 1}, 1, 1605, 0), eventAt(b, 2, 1602, 0)
	relayed.Received, receipt.Received = []event.Stamp{{Stream: a, Seq: 400}}, []event.Stamp{{Stream: relayed.Stream, Seq: 1}}
	relayed.HLC = event.HLC{L: 1605e6, C: 1}
	c.save(c.importer.Group, frameOf(relayed))
	c.save(c.importer.Group, timed(eventAt(b, 1, 1000, 9), receipt, eventAt(b, 3, 1603, 7), eventAt(b, 4, 1690, 9), eventAt(b, 5, 4099, 7), eventAt(b, 6, 4200, 9), eventAt(b, 7, 7000, 0)))
	c.save(c.home, timed(eventAt(a, 4, 3000, 8), eventAt(a, 5, 4000, 7), eventAt(a, 6, 4100, 8), eventAt(a, 7, 7000, 0)))
	c.run()
	if all := c.verdictsTo(5000); len(violations(all)) != 1 {
		t.Errorf("the verdicts are %+v", all)
	}
}

// The importer's archive is from after it gave up on the process, and the home's from before.
func TestASealedCopyGoesOnOnceItsRestoredHomeHasLaterEvents(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		kept         uint64
		live, closed bool
	}{
		"from history": {kept: 3}, "as they are saved": {kept: 3, live: true}, "from the first": {}, "live from the first": {live: true},
		"past its last number": {kept: 398}, "after a lost close": {kept: 3, closed: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, s := farAhead(newOldCrossing(t), test.kept)
			if test.closed {
				c.save(c.importer.Group, frameOf(&event.Event{Stream: s, Seq: 401, Time: 1401e6, Last: true}))
			} else {
				c.commit(c.importer.Group, func(b *entry.Builder) { b.Silence(entry.Silence{Process: s.Process, Incarnation: 1, NextSeq: 401}) })
			}
			before, _ := c.importer.Group.Machine.Process(s.Process)
			if !before.Sealed {
				t.Fatalf("the copy has %+v", before)
			}
			if test.live {
				c.run()
			}
			n := test.kept
			c.save(c.home, frameOf(eventAt(s, n+1, 2900, 7), eventAt(s, n+2, 3000, 0), eventAt(s, n+3, 3100, 8)))
			c.save(c.home, frameOf(eventAt(s, n+4, 4000, 7), eventAt(s, n+5, 4100, 8), eventAt(s, n+6, 6000, 0)))
			c.run()
			await.Until(t, "the copy to go on", func() bool {
				info, _ := c.importer.Group.Machine.Process(s.Process)
				return info.Events == before.Events+6 && !info.Sealed
			})
			await.Until(t, "both violations", func() bool { return len(violations(c.verdictsTo(5000))) >= 2 })
		})
	}
}

// An SDK's next frames cannot be read without those before the seal.
func TestASealedCopyGoesOnBetweenKeyFrames(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ live, closes bool }{
		"from history": {}, "as they are saved": {live: true}, "to its close": {closes: true}, "as it closes": {live: true, closes: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, s := farAhead(newOldCrossing(t), 400)
			var frames event.Encoder
			frames.Add(eventAt(s, 401, 1500, 7))
			key := frames.Cut(nil)
			c.save(c.home, &key)
			c.save(c.importer.Group, &key)
			c.commit(c.importer.Group, func(b *entry.Builder) { b.Silence(entry.Silence{Process: s.Process, Incarnation: 1, NextSeq: 402}) })
			if test.live {
				c.run()
			}
			for i, x := range []uint64{0, 0, 8, 7, 8, 0} {
				if i == 4 && !test.closes {
					frames.Rekey()
				}
				ev := eventAt(s, 402+uint64(i), 7000+100*int64(i), x)
				ev.Last = i == 5 && test.closes
				frames.Add(ev)
				c.save(c.home, new(frames.Cut(nil)))
				if test.live || i == 5 {
					c.run()
					await.Until(t, "the copy to go on", func() bool {
						info, _ := c.importer.Group.Machine.Process(s.Process)
						return info.Events == ev.Seq
					})
				}
			}
			partner, _ := c.importer.Group.Machine.Process(c.memberOf(1))
			c.save(c.importer.Group, frameOf(eventAt(event.Stream{Process: c.memberOf(1), Incarnation: 1}, partner.NextSeq, 13_000, 0)))
			if all := c.verdictsTo(7450); len(violations(all)) != 3 {
				t.Errorf("the verdicts are %+v", all)
			}
		})
	}
}

// The home has all that the sealed copy has, and goes on inside a chunk. Only the first of the new frames is a key frame.
func TestASealedCopyGoesOnRightAfterItsLastEvent(t *testing.T) {
	t.Parallel()
	for name, live := range map[string]bool{"from history": false, "as they are saved": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, s := farAhead(newOldCrossing(t), 400)
			c.save(c.home, frameOf(eventAt(s, 401, 1500, 7)))
			c.save(c.importer.Group, frameOf(eventAt(s, 401, 1500, 7)))
			c.commit(c.importer.Group, func(b *entry.Builder) { b.Silence(entry.Silence{Process: s.Process, Incarnation: 1, NextSeq: 402}) })
			if live {
				c.run()
			}
			var frames event.Encoder
			for i, x := range []uint64{0, 0, 8, 7, 8, 0} {
				frames.Add(eventAt(s, 402+uint64(i), 7000+1000*int64(i), x))
				c.save(c.home, new(frames.Cut(nil)))
			}
			c.run()
			await.Until(t, "the copy to go on", func() bool {
				info, _ := c.importer.Group.Machine.Process(s.Process)
				return info.Events == 407 && !info.Sealed
			})
			partner, _ := c.importer.Group.Machine.Process(c.memberOf(1))
			c.save(c.importer.Group, frameOf(eventAt(event.Stream{Process: c.memberOf(1), Incarnation: 1}, partner.NextSeq, 13_000, 0)))
			// The second is by the state from before the seal.
			if all := c.verdictsTo(11_500); len(violations(all)) != 3 {
				t.Errorf("the verdicts are %+v", all)
			}
		})
	}
}
