package detect_test

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// certainMoments returns when, by their bounds, the towers certainly began to be all
// off channel 0 at once.
func certainMoments(frames []event.Frame, towers int) (moments []int64) {
	type change struct{ at, by int64 }
	var changes []change
	decoders, since := map[string]*event.Decoder{}, map[string]int64{}
	for _, f := range frames {
		d, bound := cmp.Or(decoders[f.Process], &event.Decoder{}), f.Measured.Bounds[0]
		decoders[f.Process] = d
		for d.Open(&f); d.Next(); {
			start, free := since[f.Process]
			switch {
			case !d.Head.HasState:
			case event.ReadValue(event.Int, d.Head.State.Values).Bits == 0:
				if delete(since, f.Process); free && start < d.Head.Time-bound.Hi {
					changes = append(changes, change{start, 1}, change{d.Head.Time - bound.Hi, -1})
				}
			case !free:
				since[f.Process] = d.Head.Time - bound.Lo
			}
		}
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.by, b.by)) })
	var free int64
	for _, c := range changes {
		if free += c.by; free == int64(towers) {
			moments = append(moments, c.at)
		}
	}
	return moments
}

func crowdRules(towers int, when string) string {
	return fmt.Sprintf("epsilon: 5ms\nrules:\n  - {name: every, over: all, processes: ['tower-*'], size: %d, when: %s}\n", towers, when)
}

func TestACrowdsWitnessesSurviveTheSieve(t *testing.T) {
	t.Parallel()
	const towers = 81
	batches, _ := field{graph: topology.Hexagonal(towers), channels: 16, flush: 10 * ms}.frames(1500 * ms)
	r := newRig(t, crowdRules(towers, "p.ch != 0"))
	for part := range slices.Chunk(batches, 500) {
		r.play(part)
		r.restore()
	}
	r.finish()
	moments := certainMoments(slices.Concat(batches...), towers)
	for _, at := range moments {
		// A start's label is the middle of its bounds, which reach at most 60 µs each way.
		if !slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool {
			return v.Status == verdict.Violated && at-120_000 <= v.From && v.From <= at
		}) {
			t.Errorf("no witness at %d", at-t0)
		}
	}
	if len(moments) < 20 {
		t.Errorf("%d witnesses test too little", len(moments))
	}
}

type countedHistory struct {
	track.History
	// Read number failAt fails.
	reads, failAt int
}

func (h *countedHistory) Chunk(process uint32, pos uint64) ([]byte, []event.Frame, error) {
	if h.reads++; h.reads == h.failAt {
		return nil, nil, errors.New("the disk failed")
	}
	return h.History.Chunk(process, pos)
}

// pausedCrowd plays a field under an `all` rule, with one tower's frames saved last. The
// rule has yet to catch up.
func pausedCrowd(t testing.TB, f field, length int64) (*rig, *countedHistory) {
	batches, _ := f.frames(length)
	var held []event.Frame
	for i := 100; i < len(batches); i++ {
		if j := slices.IndexFunc(batches[i], func(f event.Frame) bool { return f.Process == "tower-7" }); j >= 0 {
			held, batches[i] = append(held, batches[i][j]), slices.Delete(batches[i], j, j+1)
		}
	}
	r := newRig(t, crowdRules(len(f.graph.Names), "p.ch != 0"))
	history := &countedHistory{History: &r.history}
	r.config.History = history
	r.restore()
	r.play(batches)
	for _, frame := range held {
		r.offer(frame)
	}
	return r, history
}

// catchUp steps until nothing is left, and returns the most chunks that one step read.
func (r *rig) catchUp(history *countedHistory) (most int) {
	for more := true; more; r.Tick(5 * time.Millisecond) {
		before := history.reads
		more, _ = r.Step()
		most = max(most, history.reads-before)
	}
	return most
}

func TestACrowdCatchesUpWithoutReadingItsHistoryAgain(t *testing.T) {
	t.Parallel()
	r, history := pausedCrowd(t, field{graph: topology.Hexagonal(81), channels: 2, flush: 10 * ms}, 3000*ms)
	r.settle()
	r.finish()
	if last := r.verdicts[len(r.verdicts)-1]; last.Status != verdict.Clear || last.To < t0+2990*ms || history.reads > 10 {
		t.Fatalf("%d chunks were read, and the last verdict is %+v", history.reads, last)
	}
}

func TestACrowdThatCatchesUpReadsFewerChunksInAStepThanItHasMembers(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const towers = 600
	r, history := pausedCrowd(t, field{graph: topology.Hexagonal(towers), channels: 64, flush: 10 * ms}, 1500*ms)
	if most := r.catchUp(history); most >= towers || history.reads < towers {
		t.Fatalf("one step read %d of %d chunks", most, history.reads)
	}
}

// BenchmarkPausedCrowd times catching up on six seconds, in which the rule holds about ten times.
func BenchmarkPausedCrowd(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		r, history := pausedCrowd(b, field{graph: topology.Hexagonal(600), channels: 64, talk: 1, flush: 10 * ms}, 6000*ms)
		b.StartTimer()
		b.ReportMetric(float64(r.catchUp(history)), "most-reads/step")
		var witnesses, uncertain int64
		for _, v := range r.verdicts {
			switch v.Status {
			case verdict.Violated:
				witnesses++
			case verdict.Uncertain:
				uncertain += v.To - v.From
			}
		}
		b.ReportMetric(float64(history.reads), "reads")
		b.ReportMetric(float64(witnesses), "witnesses")
		b.ReportMetric(float64(uncertain)/float64(ms), "uncertain-ms")
	}
}

func TestALapseReadOnAClockThatLeaptHidesNoLaterWitness(t *testing.T) {
	const hour = 3_600_000
	r := newRig(t, crowdRules(65, "p.ch != 0"))
	save := func(tower int, at int64, parts ...func(*event.Event)) {
		ev := r.draft(fmt.Sprint("tower-", tower), at, parts...)
		ev.HasOffset, ev.Offset = true, event.Range{Lo: -1000, Hi: 1000}
		r.offer(frameOf(ev))
		r.settle()
	}
	all := func(at int64, parts ...func(*event.Event)) {
		for tower := range 70 {
			save(tower, at, parts...)
		}
	}
	all(0, ch(0))
	all(50)
	save(0, hour)
	all(100)
	all(200, ch(1))
	all(300)
	r.finish()
	if got := r.transcript(); !strings.Contains(got, "every proven 200") {
		t.Fatal(got)
	}
}
