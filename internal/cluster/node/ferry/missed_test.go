package ferry

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/node/host"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// hold saves a stream's events from one seq to another, at the times that frame gives them, with one state.
func (c *crossing) hold(g *host.Group, s event.Stream, from, to, x uint64) {
	c.holdWith(new(event.Encoder), g, s, from, to, x)
}

func (c *crossing) holdWith(e *event.Encoder, g *host.Group, s event.Stream, from, to, x uint64) {
	state, _ := event.NewState(event.Field{Name: "x", Value: event.Value{Kind: event.Int, Bits: x}})
	for seq := from; seq <= to; seq++ {
		e.Add(&event.Event{Stream: s, Seq: seq, HasState: seq == from, State: state, Time: int64(1000*s.Incarnation+seq) * 1e6})
		if seq%500 == 0 || seq == to {
			c.save(g, new(e.Cut(nil)))
		}
	}
}

// span is a verdict's time, in milliseconds.
type span struct {
	Status   verdict.Status
	From, To int64
}

// verdictsTo waits for the importer's verdicts to pass a time in milliseconds. Spans come once their members have passed a whole second.
func (c *crossing) verdictsTo(end int64) (all []span) {
	c.t.Helper()
	reader := c.importer.Group.Machine.Verdicts().NewReader(0, nil, nil)
	await.Until(c.t, "the copy to be judged", func() bool {
		_, err := reader.Read(func(v *verdict.Verdict) {
			all = append(all, span{v.Status, v.From / 1e6, v.To / 1e6})
		})
		return err == nil && slices.ContainsFunc(all, func(v span) bool { return v.To > end })
	})
	return all
}

func unclear(v span) bool { return v.Status != verdict.Clear }

func TestAShardThatWasAwayLearnsOfAProcessThatCameAndWent(t *testing.T) {
	t.Parallel()
	c := newCrossing(t, webPairs)
	s, partner := event.Stream{Process: c.member(), Incarnation: 1}, event.Stream{Process: c.memberOf(1), Incarnation: 1}
	c.hold(c.importer.Group, partner, 1, 3100, 7)
	c.hold(c.home, s, 1, 100, 7)
	c.commit(c.home, func(b *entry.Builder) { b.Retire(entry.Retire{Process: s.Process, Incarnation: 1}) })
	for range 10 {
		c.commit(c.home, func(b *entry.Builder) {
			b.Tick(entry.Tick{Elapsed: time.Second, Retain: time.Second, Uncopied: time.Hour})
		})
	}
	s.Incarnation = 3
	c.hold(c.home, s, 1, 1100, 8)
	c.catchUp()
	if !slices.ContainsFunc(c.verdictsTo(3500), unclear) {
		t.Error("nothing tells of the violation in the first run")
	}
}

func TestACopyLeavesItsGroupWhereItsHomeSealedIt(t *testing.T) {
	t.Parallel()
	play := func(copiedBetween bool) []span {
		c := newCrossing(t, webPairs)
		s := event.Stream{Process: c.member(), Incarnation: 1}
		c.hold(c.home, s, 1, 100, 8)
		c.commit(c.home, func(b *entry.Builder) { b.Retire(entry.Retire{Process: s.Process, Incarnation: 1}) })
		if copiedBetween {
			c.catchUp()
		}
		s.Incarnation = 3
		c.hold(c.home, s, 1, 1100, 8)
		c.catchUp()
		c.hold(c.importer.Group, event.Stream{Process: c.memberOf(1), Incarnation: 1}, 1, 3100, 7)
		return c.verdictsTo(3500)
	}
	doubted := func(v span) bool { return unclear(v) && v.To > 3000 }
	if all := play(true); slices.ContainsFunc(all, doubted) {
		t.Fatalf("copied in time: %+v", all)
	}
	if slices.ContainsFunc(play(false), doubted) {
		t.Error("all of its absence is a gap")
	}
}

func TestACopyThatIsAheadNoticesOtherEventsUnderItsNumbers(t *testing.T) {
	t.Parallel()
	c, s := restored(t)
	c.hold(c.importer.Group, event.Stream{Process: c.memberOf(1), Incarnation: 1}, 1, 2000, 7)
	c.hold(c.home, s, 4, 5, 7)
	c.hold(c.home, s, 6, 6, 8)
	c.hold(c.home, s, 7, 2000, 8)
	c.run()
	if !slices.ContainsFunc(c.verdictsTo(1500), unclear) {
		t.Error("the time of the home's violation is clear")
	}
}
