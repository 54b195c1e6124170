package ferry

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/node/host"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
)

const (
	ms     = int64(time.Millisecond)
	origin = 1_790_000_000_000 * ms
)

// named returns a name with a prefix, whose home is the given shard.
func (c *crossing) named(prefix string, home int) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint(prefix, i); c.layout.Home(name) == home {
			return name
		}
	}
}

func frameOf(events ...*event.Event) *event.Frame {
	var e event.Encoder
	for _, ev := range events {
		e.Add(ev)
	}
	return new(e.Cut(nil))
}

// exchange saves a message that by both ends' offsets takes the given time.
func (c *crossing) exchange(from, to *host.Group, sender, receiver string, takes int64) {
	at := func(process string, time int64, count uint64) *event.Event {
		return &event.Event{
			Stream: event.Stream{Process: process, Incarnation: 1}, Seq: 1, Time: time, HLC: event.HLC{L: origin + 10*ms, C: count},
			HasOffset: true, Offset: event.Range{Lo: -ms / 10, Hi: ms / 10},
		}
	}
	sent, received := at(sender, origin, 0), at(receiver, origin+takes, 1)
	received.Received = []event.Stamp{{Stream: sent.Stream, Seq: 1, Full: true, Time: sent.Time, HLC: sent.HLC}}
	c.save(to, frameOf(received))
	c.save(from, frameOf(sent))
}

func beliedIn(g *host.Group, process string) bool {
	return slices.ContainsFunc(g.Machine.Hearsay().Belied, func(id track.EventID) bool { return id.Process == process })
}

func TestAContradictedOffsetIsDistrustedInEveryShardThatHasIt(t *testing.T) {
	t.Parallel()
	c := newCrossing(t, webPairs)
	there, here := c.home, c.importer.Group
	c.exchange(there, here, c.named("honest-", 0), c.named("believer-", 1), ms)
	// The ends of this message never meet in one shard.
	sender, receiver := c.named("sender-", 0), c.named("receiver-", 1)
	c.exchange(there, here, sender, receiver, -3*ms)
	c.run()
	await.Until(t, "both ends to be belied", func() bool { return beliedIn(there, sender) && beliedIn(here, receiver) })

	// The shard that judges this sender never sees its message.
	c.exchange(there, there, c.member(), c.named("neighbour-", 0), -3*ms)
	await.Until(t, "the copy to be belied", func() bool { return beliedIn(here, c.member()) })
	if beliedIn(there, c.named("honest-", 0)) || beliedIn(here, c.named("believer-", 1)) {
		t.Error("a sound message has belied its ends")
	}
}

func TestARelayIsCopiedFromBeforeTheUndecidedTimeWhateverItsClockSays(t *testing.T) {
	t.Parallel()
	const events, undecided = 20_000, 15_000
	for _, slow := range []int64{0, 60_000} {
		c := newCrossing(t, webPairs)
		s := event.Stream{Process: c.named("relay-", 0), Incarnation: 1}
		for first := int64(1); first <= events; first += 500 {
			var batch []*event.Event
			for seq := first; seq < first+500; seq++ {
				// It hears from a right clock all along.
				batch = append(batch, &event.Event{Stream: s, Seq: uint64(seq), Time: origin + (seq-slow)*ms, HLC: event.HLC{L: origin + seq*ms}})
			}
			f := frameOf(batch...)
			f.Measured.Arrived = origin + (first+500)*ms
			c.save(c.home, f)
		}
		b := backlog{machine: c.home.Machine, process: s.Process}
		b.seek(Place{Relay: true, Wanted: Mark{1, events}}, Undecided{From: origin + undecided*ms, Sure: true})
		if b.pos >= undecided || b.pos < undecided/4 {
			t.Errorf("a relay that is %d ms slow is copied from %d, and is needed from %d", slow, b.pos, undecided)
		}
	}
}
