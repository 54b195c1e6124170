package ferry

import (
	"testing"

	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

const otherPairs = `{epsilon: 5ms, rules: [{name: other, over: pairs, processes: ['db-*'], when: a.x == b.x}]}`

// change gives both shards a second version of the rules.
func (c *crossing) change(source string, from int64) {
	set, err := rules.Parse([]byte(source), "")
	if err != nil {
		c.t.Fatal(err)
	}
	next := entry.Rules{Version: c.layout.Version + 1, Source: set.Marshal(), From: from, Decision: entry.Decision{Floor: from, Final: true}}
	c.commit(c.home, func(b *entry.Builder) { b.Rules(next) })
	c.commit(c.importer.Group, func(b *entry.Builder) { b.Rules(next) })
	c.layout = placement.NewLayout(c.layout.Plan, set)
	c.layout.Version = next.Version
	c.importer.Layout = func() (*placement.Layout, uint64) { return c.layout, next.Version }
}

// saveSeconds saves a stream's events at home, a thousand a second, as they would arrive.
func (c *crossing) saveSeconds(s event.Stream, seconds uint64) {
	for second := range seconds {
		f := frame(s, 1000*second+1, 1000*second+1000)
		f.Measured.Arrived = int64(s.Incarnation+second+1) * 1e9
		c.save(c.home, f)
	}
}

func TestANewRuleCopiesAProcessOnlyFromAboutItsDate(t *testing.T) {
	t.Parallel()
	c := newCrossing(t, otherPairs)
	s := event.Stream{Process: c.member(), Incarnation: 1}
	c.saveSeconds(s, 60)
	c.change(webPairs, 50e9)
	c.catchUp()
	c.awaitCopy(s, 60_000)
	if info, _ := c.importer.Group.Machine.Process(s.Process); info.Events < 16_000 || info.Events > 30_000 {
		t.Errorf("%d events were copied, of which 11,000 are after the rule's date", info.Events)
	}
}

func TestANewRuleCopiesNothingOfAProcessThatLeftLongBefore(t *testing.T) {
	t.Parallel()
	c := newCrossing(t, otherPairs)
	s := event.Stream{Process: c.member(), Incarnation: 1}
	c.saveSeconds(s, 1)
	c.commit(c.home, func(b *entry.Builder) { b.Retire(entry.Retire{Process: s.Process, Incarnation: 1}) })
	c.change(webPairs, 500e9)
	if c.catchUp(); len(c.importer.Group.Machine.Processes()) > 0 {
		t.Error("it was copied")
	}
	s.Incarnation = 600
	c.saveSeconds(s, 1)
	c.catchUp()
	c.awaitCopy(s, 1000)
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
		if b.pos > undecided || b.pos < undecided/4 {
			t.Errorf("a relay that is %d ms slow is copied from %d, and is needed from %d", slow, b.pos, undecided)
		}
	}
}
