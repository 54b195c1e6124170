package track

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

func TestOneReadingStandsForAllOfAFramesBounds(t *testing.T) {
	t.Parallel()
	rng := rand.New(rand.NewPCG(1, 1))
	// Their references differ, and may contradict each other.
	measured := func() At {
		clock := Clock{measured: uint8(1 + rng.IntN(event.MaxBounds))}
		clock.n = clock.measured
		for i, ref := range rng.Perm(event.MaxBounds)[:clock.n] {
			lo := rng.Int64N(20) - 10
			clock.bounds[i] = event.Bound{Ref: uint64(ref + 1), Range: event.Range{Lo: lo, Hi: lo + rng.Int64N(10)}}
		}
		return At{Chunk: &Chunk{Points: []Point{{Time: rng.Int64N(40)}}, clocks: []Clock{clock}}}
	}
	for range 20_000 {
		e, target := measured(), measured()
		if before := e.Point().Time < e.Clock().certainlyBefore(target); before != (Compare(e, target) == Before) {
			t.Fatalf("%d on %v against %d on %v: %v", e.Point().Time, e.Clock().bounds, target.Point().Time, target.Clock().bounds, before)
		}
	}
}

func TestADirectMessageIsFoundAcrossTheEdgesOfChunks(t *testing.T) {
	t.Parallel()
	const events, every, lead = 5 * event.KeyEvents, 7, 3
	s := NewStore(&MemoryHistory{}, 5*time.Millisecond)
	sender := event.Stream{Process: "sender", Incarnation: 1}
	save := func(stream event.Stream, hlcAhead int64) *Track {
		var encoder event.Encoder
		for seq := uint64(1); seq <= events; seq++ {
			ev := event.Event{Stream: stream, Seq: seq, Time: int64(seq) * ms, HLC: event.HLC{L: (int64(seq) + hlcAhead) * ms}, HasState: true}
			if stream != sender && seq%every == 0 {
				ev.Received = []event.Stamp{{Stream: sender, Seq: seq + lead}}
			}
			encoder.Add(&ev)
			s.Add(&Offer{Frame: new(encoder.Cut(nil))})
		}
		return s.Lookup(stream.Process)
	}
	from, to := save(sender, 0), save(event.Stream{Process: "receiver", Incarnation: 1}, lead+1)
	for pos := uint64(every); pos < events-every; pos++ {
		e := to.At(pos)
		newest := e.Seq()/every*every + lead
		for seq := newest - every; seq <= newest+1; seq++ {
			var in Inbox
			in.Open(e.Chunk, from.At(seq-1).Chunk, 0, nil)
			if has := in.Has(int(pos), seq); has != (seq <= newest) {
				t.Fatalf("event %d has heard of %d, and Has says %v of %d", e.Seq(), newest, has, seq)
			}
		}
	}
}
