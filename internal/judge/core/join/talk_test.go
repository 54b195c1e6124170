package join_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/join"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

const ms = coretest.Ms

// talker is a process, and the truth about its spells. The first is the gap before it began.
type talker struct {
	track   *column.Track
	encoder event.Encoder
	events  []event.Event
	// opened has the seq that began each spell, and heard the newest of the other's that it then knew of by a true stamp.
	opened, heard []uint64
	newest        uint64
}

// converse has two processes on skewed clocks send each other some of their stamps, among strangers' and forged ones.
func converse(t *testing.T, random *rand.Rand, store *column.Store) (both [2]*talker) {
	reader, deafness, idleness, fulls, lies := store.NewReader(), 1<<random.IntN(5), 1+random.IntN(3), random.IntN(3), random.IntN(4) == 0
	for i, name := range []string{"a", "b"} {
		both[i] = &talker{track: store.NewTrack(name, []int{0}), opened: []uint64{0}, heard: []uint64{0}}
	}
	flush := func(p *talker) {
		if p.encoder.Len() == 0 {
			return
		}
		if err := p.track.Add(new(p.encoder.Cut(nil)), reader); err != nil {
			t.Fatal(err)
		}
		if random.IntN(2) == 0 {
			p.encoder.Rekey()
		}
	}
	for at, skew := coretest.T0, random.Int64N(2*ms); at < coretest.T0+400*ms; at += 1 + random.Int64N(ms/5) {
		i := random.IntN(2)
		p, other := both[i], both[1-i].events
		ev := event.Event{Stream: event.Stream{Process: p.track.Name, Incarnation: 1}, Seq: uint64(len(p.events) + 1), Time: at - int64(i)*skew, HLC: event.HLC{L: at}}
		ev.State, _ = event.NewState(event.Field{Name: "ch", Value: event.Value{Kind: event.Int, Bits: random.Uint64N(8)}})
		ev.HasState = ev.Seq == 1 || random.IntN(idleness) == 0
		if n := len(other) - 1 - random.IntN(4); n >= 0 && random.IntN(deafness) == 0 {
			stamp := event.Stamp{Stream: other[n].Stream, Seq: other[n].Seq, Full: random.IntN(2) < fulls, Time: other[n].Time, HLC: other[n].HLC}
			if stamp.Full && lies && random.IntN(200) == 0 {
				stamp.Seq += 8
			} else {
				p.newest = max(p.newest, stamp.Seq)
			}
			ev.Received = append(ev.Received, stamp)
		}
		if random.IntN(2) == 0 {
			ev.Received = append(ev.Received, event.Stamp{Stream: event.Stream{Process: "stranger", Incarnation: 1}, Seq: ev.Seq + 20})
		}
		if p.events = append(p.events, ev); ev.HasState {
			p.opened, p.heard = append(p.opened, ev.Seq), append(p.heard, p.newest)
		}
		if p.encoder.Add(&ev); random.IntN(150) == 0 || p.encoder.Full() {
			flush(p)
		}
	}
	flush(both[0])
	flush(both[1])
	return both
}

// endedBefore reports whether one of its spells did, by a stamp that one of the other's had.
func (p *talker) endedBefore(spell int64, other *talker, later int64) bool {
	return int(spell+1) < len(p.opened) && p.opened[spell+1] <= other.heard[later]
}

// without takes each of some hits out of a list, once.
func without(list, others []join.Hit) []join.Hit {
	list = slices.Clone(list)
	for _, h := range others {
		if n := slices.Index(list, h); n >= 0 {
			list = slices.Delete(list, n, n+1)
		}
	}
	return list
}

func TestTalkLeavesOutOnlyHitsThatAMessageParts(t *testing.T) {
	rule := coretest.Parse(t, "{epsilon: 5ms, rules: [{name: r, over: pairs, processes: [a, b], when: a.ch == b.ch}]}").Rules[0].Compiled()
	var talk join.Talk
	joined, parted, left := 0, 0, 0
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		store := column.NewStore(column.Config{Epsilon: 5 * ms, Rules: []*rules.Rule{rule}, PageEvents: 1})
		both, reader := converse(t, random, store), store.NewReader()
		for range 20 {
			from := coretest.T0 + random.Int64N(380*ms)
			w := join.Window{From: from, To: from + random.Int64N(100*ms), Reach: (1 + random.Int64N(8)) * ms}
			var a, b column.View
			reader.View(both[0].track, 0, w.From-w.Reach, w.To, &a)
			reader.View(both[1].track, 0, w.From-w.Reach, w.To, &b)
			hits, done := talk.Join(nil, &a, &b, w)
			if !done {
				if len(hits) > 0 {
					t.Fatalf("seed %d, %+v: it has given up, and yet has hits", seed, w)
				}
				continue
			}
			joined++
			all := join.Merge(nil, &a, &b, w, 0)
			needed := slices.DeleteFunc(slices.Clone(all), func(h join.Hit) bool {
				i, j := a.First+int64(h.A), b.First+int64(h.B)
				return both[0].endedBefore(i, both[1], j) || both[1].endedBefore(j, both[0], i)
			})
			if missing, extra := without(needed, hits), without(hits, all); len(missing)+len(extra) > 0 {
				t.Fatalf("seed %d, %+v: %v are missing, and %v are no hits or come twice", seed, w, missing, extra)
			}
			parted, left = parted+len(all)-len(needed), left+len(all)-len(hits)
		}
	}
	if joined < 300 || left < parted*9/10 {
		t.Errorf("it took on %d windows, and left out %d of their %d parted hits", joined, left, parted)
	}
}
