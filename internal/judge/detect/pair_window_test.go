package detect_test

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

var windowSeeds = flag.Uint64("window-seeds", 5, "how many fields the test of skew windows plays")

func TestSkippingInSkewWindowsChangesNoVerdictAndDelaysNoViolation(t *testing.T) {
	t.Parallel()
	// In this one, only the version before a change of rules knows of a chain.
	seeds := []uint64{379}
	if !testing.Short() {
		seeds = append(seeds,
			833, 1827, // A next version that looked back would revive a dispute, or wait for a relay.
			4387, // A message is answered before its sender's frame begins.
			155,
			1451, 1753, // The pair that skips is the first at a late relay.
		)
	}
	for seed := range fewerIfShort(*windowSeeds) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newTroubledField(4*seed + seed%2)
			f.restless, f.grain, f.unbounded, f.scatter, f.talk = true, 1, false, 11*ms, pick(f.random, 0, 0.2, 1, 1, 1)
			f.slack, f.latency, f.jitter = pick(f.random, 0, ms, 2*ms), pick(f.random, 0, 1e6, 3e6), pick(f.random, 0, 1e5, 1e6)
			f.wholeStamps = seed%3 == 2
			f.makeFrames()
			skipping, stepping := f.play(t, 1, func(*rig) {}), f.play(t, 1, (*rig).KeepAwake)
			f.expectReplicaAlike(t, skipping)
			gotBatches, wantBatches := takeBatches(skipping.verdicts), takeBatches(stepping.verdicts)
			got, want := timelines(skipping.verdicts), timelines(stepping.verdicts)
			routes := sync.OnceValues(func() (route, route) { return f.route(t, func(*rig) {}), f.route(t, (*rig).KeepAwake) })
			for _, name := range slices.Sorted(maps.Keys(want)) {
				expectLines(t, name+" with and without skipping", got[name], want[name])
				// It may be sooner, since a receipt that is skipped waits for no relay.
				timely := func(got, want int) bool {
					if got <= want {
						return true
					}
					own, other := routes()
					return own.waitsAheadOf(other, name, want, got)
				}
				if !slices.EqualFunc(gotBatches[name], wantBatches[name], timely) {
					t.Errorf("the violations of %s come after batches %v, and without skipping %v", name, gotBatches[name], wantBatches[name])
				}
			}
		})
	}
}

// route has the predicates' stops after each batch, or nil if they did not run then.
type route []map[string]detect.Stop

func (f *troubledField) route(t *testing.T, between func(*rig)) route {
	stops, again := make(route, len(f.batches)), *f
	again.settled = func(r *rig, batch int) { stops[batch] = r.Stops() }
	again.play(t, 1, between)
	return stops
}

// waitsAheadOf reports whether a predicate spent the batches from one up to another in a wait for a relay, to which it
// had come sooner than on the other route. A wait is for one named event, which a later look may find needless.
func (r route) waitsAheadOf(other route, name string, from, to int) bool {
	wait, began := detect.Stop{At: r[from][name].At, AwaitsRelay: true}, to
	for batch := to - 1; batch >= 0 && (r[batch] == nil || r[batch][name] == wait); batch-- {
		if r[batch] != nil {
			began = batch
		}
	}
	return began <= from && other[began][name].At < wait.At
}

// takeBatches removes from each predicate's violations, and returns, the batches after which they were published.
// It also removes the ends of their intervals, which may not have been saved by then.
func takeBatches(verdicts []*verdict.Verdict) map[string][]int {
	batches := map[string][]int{}
	for _, v := range verdicts {
		var batch int
		if _, err := fmt.Sscanf(v.Message, "after batch %d", &batch); err == nil {
			name := fmt.Sprint(v.Rule, v.Processes)
			batches[name], v.Message = append(batches[name], batch), ""
			for i := range v.Intervals {
				v.Intervals[i].End, v.Intervals[i].Open = 0, false
			}
		}
	}
	return batches
}

func TestASkewWindowIsPublishedToItsEndWhenItsTowersFallSilent(t *testing.T) {
	t.Parallel()
	f := field{graph: topology.Hexagonal(9), channels: 4096, talk: 1, scatter: 10 * ms, slack: 2 * ms, flush: 25 * ms}
	batches, _ := f.frames(400 * ms)
	batches = append(batches[:300:300], make([][]event.Frame, 4000)...)
	var doubts [2]map[string][]string
	for i := range doubts {
		r := newRig(t, f.rules())
		if i == 1 {
			r.KeepAwake()
		}
		r.play(batches)
		doubts[i] = timelines(slices.DeleteFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Reason != verdict.Skew }))
	}
	if len(doubts[1]) == 0 {
		t.Fatal("no pair is in doubt")
	}
	for name, want := range doubts[1] {
		expectLines(t, name+" with and without skipping", doubts[0][name], want)
	}
}

func TestAnEarlyMessageInMeasuredSkewOutlastsTheMeasurement(t *testing.T) {
	t.Parallel()
	f := field{graph: topology.Ring(3)}
	r := newRig(t, f.rules())
	var towers [2]tower
	for i := range towers {
		towers[i].Stream, towers[i].knows = event.Stream{Process: f.graph.Names[i], Incarnation: 1}, map[int]int{}
		towers[i].State, _ = event.NewState(event.Field{Name: "ch", Value: event.Value{Kind: event.Int, Bits: uint64(i)}})
		towers[i].HasState = true
	}
	fast, slow := &towers[0], &towers[1]
	fast.offset = 7 * ms
	// On the second reference, the first bounds are just narrow enough for their middles to count, and the later ones just too wide.
	for n, slack := range []int64{1_200_000, 1_300_000, 1_300_000} {
		for at := int64(n) * 40 * ms; at < int64(n+1)*40*ms; at += ms {
			fast.advance(at)
			fast.encoder.Add(&fast.Event)
			if at == 20*ms {
				slow.inbox = []letter{{due: at, stamp: event.Stamp{Stream: fast.Stream, Seq: fast.Seq, Full: true, Time: fast.Time, HLC: fast.HLC}}}
			}
			slow.advance(at + ms/2)
			slow.encoder.Add(&slow.Event)
		}
		for i := range towers {
			frame, offset := towers[i].encoder.Cut(nil), towers[i].offset
			frame.Measured.N, frame.Measured.Acked = 2, frame.Seq-1
			frame.Measured.Bounds[0] = event.Bound{Ref: 1, Range: event.Range{Lo: offset - 2*ms, Hi: offset + 2*ms}}
			frame.Measured.Bounds[1] = event.Bound{Ref: 2, Range: event.Range{Lo: offset - slack, Hi: offset + slack}}
			r.offerAll([]track.Offer{{Frame: &frame}})
		}
		r.settle()
	}
	r.finish()
	own := slices.DeleteFunc(r.verdicts, func(v *verdict.Verdict) bool { return slices.Contains(v.Processes, f.graph.Names[2]) })
	if len(own) == 0 || slices.ContainsFunc(own, func(v *verdict.Verdict) bool { return v.Status != verdict.Uncertain }) {
		t.Errorf("not all the time is in doubt: %q", renderAll(own))
	}
}

func TestSkippingInASkewWindowCutsThePresentIntoSeconds(t *testing.T) {
	t.Parallel()
	f := field{graph: topology.Ring(3)}
	r := newRig(t, f.rules())
	var towers [2]tower
	for i := range towers {
		towers[i].Stream, towers[i].knows = event.Stream{Process: f.graph.Names[i], Incarnation: 1}, map[int]int{}
		towers[i].State, _ = event.NewState(event.Field{Name: "ch", Value: event.Value{Kind: event.Int, Bits: uint64(i)}})
		towers[i].HasState = true
	}
	towers[0].offset = 40 * ms
	// The frames from 200 ms to 2 s are judged together, as after a short outage.
	for at := int64(0); at < 3000*ms; {
		for end := at + 100*ms; at < end || at > 200*ms && at < 2000*ms; at += 10 * ms {
			for i := range towers {
				towers[i].advance(at)
				towers[i].encoder.Add(&towers[i].Event)
			}
		}
		for i := range towers {
			frame, offset := towers[i].encoder.Cut(nil), towers[i].offset
			frame.Measured.N, frame.Measured.Acked = 1, frame.Seq-1
			frame.Measured.Bounds[0] = event.Bound{Ref: 1, Range: event.Range{Lo: offset - ms, Hi: offset + ms}}
			r.offerAll([]track.Offer{{Frame: &frame}})
		}
		r.settle()
	}
	skewed := int64(0)
	for _, v := range r.verdicts {
		if v.Reason != verdict.Skew || v.To-v.From > 1000*ms {
			t.Fatalf("not all are skew spans of up to a second: %q", renderAll(r.verdicts))
		}
		skewed += v.To - v.From
	}
	if skewed < 1900*ms {
		t.Errorf("over a second is unpublished: %q", renderAll(r.verdicts))
	}
}
