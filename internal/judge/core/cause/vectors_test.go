package cause_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/core/cause"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
	"github.com/skewmon/skewmon/internal/testbed/truetime"
)

// talker is a process of a busy network, in which each event has a vector clock.
type talker struct {
	offset, bounds int64
	// grain is what it rounds its HLCs up to, and lastSaved the number of its last event that is saved.
	grain, lastSaved int64
	events           []*vectored
	encoder          event.Encoder
	track            *column.Track
}

// vectored has the newest seq of each process in its past, by all chains and by those that are saved.
type vectored struct {
	event.Event
	process    int
	all, saved []uint64
}

func (v *vectored) merge(earlier *vectored, saved bool) {
	if !earlier.HLC.Less(v.HLC) {
		v.HLC = event.HLC{L: earlier.HLC.L, C: earlier.HLC.C + 1}
	}
	for i := range v.all {
		if v.all[i] = max(v.all[i], earlier.all[i]); saved {
			v.saved[i] = max(v.saved[i], earlier.saved[i])
		}
	}
}

// talk returns the saved events of a network, in their true order. Its first process may be a hub.
func talk(t *testing.T, rng *rand.Rand, store *column.Store) (saved []*vectored) {
	const events = 3000
	talkers, reader := make([]talker, 3+rng.IntN(60)), store.NewReader()
	bounds, hubShare, offGrain, fullShare := []int64{0, ms / 10, 2 * ms}[rng.IntN(3)], rng.IntN(2)*30, rng.IntN(3), rng.IntN(20)
	for i := range talkers {
		talkers[i] = talker{offset: rng.Int64N(4*ms) - 2*ms, bounds: bounds, grain: event.HLCGrain, lastSaved: events, track: store.NewTrack(fmt.Sprint("p", i), nil)}
		if rng.IntN(8) < offGrain {
			talkers[i].grain = 1
		}
		if rng.IntN(10) == 0 {
			talkers[i].lastSaved = rng.Int64N(int64(events / len(talkers)))
		}
	}
	var all []*vectored
	for now := coretest.T0; len(all) < events; now += 1 + rng.Int64N(ms/int64(len(talkers))) {
		v := &vectored{process: rng.IntN(len(talkers)), all: make([]uint64, len(talkers)), saved: make([]uint64, len(talkers))}
		if rng.IntN(100) < hubShare {
			v.process = 0
		}
		p := &talkers[v.process]
		v.Stream, v.Seq, v.Time = event.Stream{Process: p.track.Name, Incarnation: 1}, uint64(len(p.events)+1), now+p.offset
		if v.HLC.L = (v.Time + p.grain - 1) / p.grain * p.grain; v.Seq > 1 {
			v.merge(p.events[v.Seq-2], true)
		}
		for range min(rng.IntN(4), len(all)) {
			if sent := all[len(all)-1-rng.IntN(min(len(all), 4*len(talkers)))]; sent.process != v.process {
				v.merge(sent, int64(sent.Seq) <= talkers[sent.process].lastSaved)
				v.Received = append(v.Received, event.Stamp{Stream: sent.Stream, Seq: sent.Seq, Full: rng.IntN(100) < fullShare, Time: sent.Time, HLC: sent.HLC})
			}
		}
		v.all[v.process], v.saved[v.process] = v.Seq, v.Seq
		if p.events, all = append(p.events, v), append(all, v); int64(v.Seq) <= p.lastSaved {
			saved = append(saved, v)
			if p.encoder.Add(&v.Event); rng.IntN(10) == 0 {
				p.save(t, rng, reader)
			}
		}
	}
	for i := range talkers {
		talkers[i].save(t, rng, reader)
	}
	return saved
}

func (p *talker) save(t *testing.T, rng *rand.Rand, reader *column.Reader) {
	if p.encoder.Len() == 0 {
		return
	}
	f := p.encoder.Cut(nil)
	if m := &f.Measured; p.bounds > 0 {
		for m.N < 3 {
			m.Bounds[m.N] = event.Bound{Ref: uint64(1 + 2*m.N + rng.IntN(20)/19), Range: event.Range{Lo: p.offset - 1 - rng.Int64N(p.bounds), Hi: p.offset + 1 + rng.Int64N(p.bounds)}}
			m.N++
		}
	}
	if err := p.track.Add(&f, reader); err != nil {
		t.Fatal(err)
	}
	if rng.IntN(3) == 0 {
		p.encoder.Rekey()
	}
}

// A walker that keeps its pages and one that does not must give the same answers at the same charge, and those of vector clocks.
func TestWalksAgreeWithVectorClocks(t *testing.T) {
	for seed := range truetime.Seeds(40) {
		rng := rand.New(rand.NewPCG(seed, 73))
		store := column.NewStore(column.Config{Epsilon: 5 * ms, PageEvents: 1 + rng.IntN(200)})
		saved, reader := talk(t, rng, store), store.NewReader()
		pointOf := func(v *vectored) *column.Point {
			p := reader.PageOf(reader.Stream(v.Stream), v.Seq)
			return new(p.Point(int(v.Seq - p.Seq)))
		}
		holding, fresh := cause.NewWalker(reader), cause.NewWalker(reader)
		holding.Epsilon, fresh.Epsilon = 5*ms, 5*ms
		holding.Hold()
		for range 2000 {
			at := rng.IntN(len(saved))
			e, f := saved[at], saved[min(max(at-20+rng.IntN(20+1<<rng.IntN(10)), 0), len(saved)-1)]
			yes, missing := holding.Precedes(pointOf(e), pointOf(f))
			same, lacked := fresh.Precedes(pointOf(e), pointOf(f))
			switch {
			case yes != same || holding.Stamps != fresh.Stamps || !yes && !slices.Equal(holding.AppendLacks(nil), fresh.AppendLacks(nil)) || missing.Stream != lacked.Stream:
				t.Fatalf("seed %d, from %v to %v: %t at a charge of %d with pages held, and else %t at %d", seed, e.Event, f.Event, yes, holding.Stamps, same, fresh.Stamps)
			case e.process == f.process:
			case yes != (f.saved[e.process] >= e.Seq), !yes && missing.Stream == nil && f.all[e.process] >= e.Seq:
				t.Fatalf("seed %d, from %v to %v: %t, lacking %v, but the vectors are %v and %v", seed, e.Event, f.Event, yes, missing, f.saved, f.all)
			}
		}
	}
}
