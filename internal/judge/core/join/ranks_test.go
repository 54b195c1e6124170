package join_test

import (
	"math/rand/v2"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/join"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// converseAsSDKs is converse with the HLCs that an SDK gives, which pages keep as ranks. A message takes up to some events,
// and one in so many stamps names an event that is yet to come.
func converseAsSDKs(t *testing.T, random *rand.Rand, store *column.Store, delay, honesty int) (both [2]*talker) {
	for i, name := range []string{"a", "b"} {
		both[i] = &talker{track: store.NewTrack(name, []int{0}), opened: []uint64{0}, heard: []uint64{0}}
	}
	var hlc event.HLC
	for at := coretest.T0; at < coretest.T0+400*ms; at += 1 + random.Int64N(ms/5) {
		i := random.IntN(2)
		p, other := both[i], both[1-i].events
		if hlc.C++; hlc.L < at {
			hlc = event.HLC{L: (at/event.HLCGrain + 1) * event.HLCGrain}
		}
		ev := event.Event{Stream: event.Stream{Process: p.track.Name, Incarnation: 1}, Seq: uint64(len(p.events) + 1), Time: at, HLC: hlc, HasState: true}
		ev.State, _ = event.NewState(event.Field{Name: "ch", Value: event.Value{Kind: event.Int, Bits: random.Uint64N(8)}})
		if n := len(other) - delay; n >= 0 {
			stamp := event.Stamp{Stream: other[n].Stream, Seq: other[n].Seq}
			if random.IntN(honesty) == 0 {
				stamp.Seq += 150
			} else {
				p.newest = stamp.Seq
			}
			ev.Received = []event.Stamp{stamp}
		}
		p.events, p.opened, p.heard = append(p.events, ev), append(p.opened, ev.Seq), append(p.heard, p.newest)
		if p.encoder.Add(&ev); random.IntN(150) == 0 {
			if err := p.track.Add(new(p.encoder.Cut(nil)), store.NewReader()); err != nil {
				t.Fatal(err)
			}
		}
	}
	return both
}

func TestOnlyTrueStampsPartHitsByRanks(t *testing.T) {
	rule := coretest.Parse(t, "{epsilon: 5ms, rules: [{name: r, over: pairs, processes: [a, b], when: a.ch == b.ch}]}").Rules[0].Compiled()
	var talk join.Talk
	joined, parted, found := 0, 0, 0
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 1))
		store := column.NewStore(column.Config{Epsilon: 5 * ms, Rules: []*rules.Rule{rule}, PageEvents: 1})
		both, reader := converseAsSDKs(t, random, store, 1+random.IntN(14), 100<<random.IntN(4)), store.NewReader()
		for range 10 {
			from := coretest.T0 + 20*ms + random.Int64N(200*ms)
			w := join.Window{From: from, To: from + 15*ms, Reach: 6 * ms}
			var a, b column.View
			reader.View(both[0].track, 0, w.From-w.Reach, w.To+50*ms, &a)
			reader.View(both[1].track, 0, w.From-w.Reach, w.To+50*ms, &b)
			var needed []join.Hit
			for _, h := range join.Merge(nil, &a, &b, w, 0) {
				i, j := a.First+int64(h.A), b.First+int64(h.B)
				heard := a.HeardOfEnd(int(h.A), &b, int(h.B)) || b.HeardOfEnd(int(h.B), &a, int(h.A))
				switch {
				case both[0].endedBefore(i, both[1], j) || both[1].endedBefore(j, both[0], i):
					if parted++; heard {
						found++
					}
				case heard:
					t.Fatalf("seed %d: no true stamp parts %+v", seed, h)
				default:
					needed = append(needed, h)
				}
			}
			if hits, done := talk.Join(nil, &a, &b, w); done {
				if joined++; len(without(needed, hits)) > 0 {
					t.Fatalf("seed %d, %+v: %v are missing", seed, w, without(needed, hits))
				}
			}
		}
	}
	if joined < 100 || found < parted*9/10 {
		t.Errorf("Talk took on %d windows, and %d of %d parted hits were seen to be", joined, found, parted)
	}
}
