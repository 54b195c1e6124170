package bytime

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/standing"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// spanIn is a verdict whose whole time counts in a column, even if it is late.
func spanIn(c past.Column, of *verdict.Predicate, from, to int64) verdict.Verdict {
	if c == past.Folded {
		return verdict.Verdict{Predicate: of, Status: verdict.Violated, From: from, To: to, Folded: true}
	}
	v := span(of, verdict.Gap, from, to)
	v.Message = "two live processes are named b"
	return v
}

func TestALateSpanAddsNoTimeThatWasCountedAlready(t *testing.T) {
	for _, group := range [][]string{{"a", "b", "c"}, {"a", "b"}} {
		for _, c := range []past.Column{past.Folded, past.Uncertain} {
			r := newRig(t, vfs.NewMem(1), "d")
			own, via := countOver(group...)
			r.publish(spanIn(c, own, origin, origin+100*ms), span(own, verdict.None, origin+100*ms, origin+500*ms), spanIn(c, via, origin, origin+100*ms))
			if got := r.report(past.Always).Totals[0].Sums[c]; got != 100*ms {
				t.Errorf("%v have %v in column %d, want 100ms", group, time.Duration(got), c)
			}
		}
	}
}

func sum(amounts []int64) (total int64) {
	for _, each := range amounts {
		total += each
	}
	return total
}

func TestOverlappingSpansCountAsTheirUnionOnEveryReplica(t *testing.T) {
	const length = 150_000
	for seed, group := range [][]string{{"a", "b", "c"}, {"a", "b"}} {
		steady, restarted, rng := newRig(t, vfs.NewMem(1), "d"), newRig(t, vfs.NewMem(1), "d"), rand.New(rand.NewPCG(uint64(seed), 0))
		own, via := countOver(group...)
		union := map[past.Column][]int64{past.Folded: make([]int64, 2*length), past.Uncertain: make([]int64, 2*length)}
		publish := func(of *verdict.Predicate, from, to int64) {
			c := []past.Column{past.Folded, past.Uncertain}[rng.IntN(2)]
			steady.publish(spanIn(c, of, origin+from*ms, origin+to*ms))
			restarted.publish(spanIn(c, of, origin+from*ms, origin+to*ms))
			for at := from; at < to; at++ {
				union[c][at] = ms
			}
		}
		for step, at := 1, int64(0); at < length; step++ {
			end, late := at+1+rng.Int64N(400), rng.Int64N(length)
			publish(own, at, end)
			// It may be ahead of the rule's own verdicts too.
			publish(via, late, late+1+rng.Int64N(1000))
			at = end + rng.Int64N(2)*rng.Int64N(400)
			if step%30 == 0 {
				restarted.catchUp()
				restarted.reopen()
			}
			if step%70 != 0 {
				continue
			}
			for _, r := range []*rig{steady, restarted} {
				r.catchUp()
				r.Tick(time.Duration(step)*time.Hour, 0, Limits{})
				r.Divide(step/140, nil)
			}
			if !bytes.Equal(steady.Checkpoint(nil), restarted.Checkpoint(nil)) {
				t.Fatalf("%v: the replicas differ at step %d", group, step)
			}
		}
		for range 40 {
			a, b := rng.Int64N(length), rng.Int64N(length)
			from, to := min(a, b), max(a, b)+1000
			got := restarted.report(past.Between(origin+from*ms, origin+to*ms)).Totals[0].Sums
			for c, covered := range union {
				if want := sum(covered[from:to]); got[c] != want {
					t.Fatalf("%v: from %d to %d ms column %d has %d, want %d", group, from, to, c, got[c], want)
				}
			}
		}
	}
}

func TestARepeatExpiresWithItsVerdict(t *testing.T) {
	r := newRig(t, vfs.NewMem(1), "d")
	own, via := countOver("a", "b")
	r.publish(spanIn(past.Folded, own, origin, origin+100*ms), spanIn(past.Folded, via, origin, origin+100*ms))
	r.catchUp()
	r.Mark()
	r.log.Expire(r.log.Mark())
	r.publish(spanIn(past.Folded, via, origin+50*ms, origin+130*ms))
	// The minute's totals outlive the verdicts. A part of it has what is left.
	for p, want := range map[past.Period]int64{past.Always: 130 * ms, past.Between(origin, origin+200*ms): 30 * ms} {
		if got := r.report(p).Totals[0].Sums[past.Folded]; got != want {
			t.Errorf("%v has %d folded, want %d", p, got, want)
		}
	}
}

func TestSpansTakeBoundedMemoryAndWhatIsForgottenHidesNoDoubt(t *testing.T) {
	const pairs, each = 4000, 50
	r, names := newRig(t, vfs.NewMem(1), "d"), make([]*verdict.Predicate, pairs)
	for i := range names {
		names[i] = pair(i, "clash")
	}
	for at := origin; at < origin+2*each*ms; at += 2 * ms {
		for _, of := range names {
			r.log.Append(new(span(of, verdict.Skew, at, at+ms)))
		}
	}
	r.publish()
	r.catchUp()
	kept := 0
	for _, p := range r.predicates {
		kept += len(p.spans.columns[past.Uncertain])
	}
	r.Tick(time.Hour, 0, Limits{})
	if idle := len(r.Checkpoint(nil)); kept > sharedPeriods || len(r.predicates)*predicateBytes > idleCoverageBytes {
		t.Errorf("%d periods were kept, and then %d idle pairs in %d bytes", kept, len(r.predicates), idle)
	}
	via := pair(0, "clash/via/tower-0")
	via.ID = pairs
	r.publish(spanIn(past.Uncertain, via, origin+ms, origin+2*ms))
	if got := r.report(past.Always).Totals[0].Sums[past.Uncertain]; got != (each+1)*ms {
		t.Errorf("%v is uncertain, want %d ms", time.Duration(got), each+1)
	}
}

// reportedAt is a violation of some processes from one time to another, with a From that may be later, as after a change of rules.
func reportedAt(of *verdict.Predicate, at, from, to int64, measured bool) verdict.Verdict {
	v := verdict.Verdict{Predicate: of, Status: verdict.Violated, Proven: true, From: at}
	for _, name := range of.Processes {
		v.Intervals = append(v.Intervals, verdict.Interval{Stream: event.Stream{Process: name}, Start: from, End: to})
	}
	if measured {
		v.Estimated, v.Overlap = true, to-from
		v.SetTiming(&verdict.Timing{Start: event.Range{Lo: from - 1000, Hi: from + 1000}, End: event.Range{Lo: to - 1000, Hi: to + 1000}, Known: true, Whole: true})
	}
	return v
}

func TestALateViolationThatIsReportedAgainCountsItsTimeOnce(t *testing.T) {
	for i := range 8 {
		group, measured, length := []string{"a", "b", "c"}[:2+i&1], i&2 != 0, []int64{100 * ms, 4000 * ms}[i/4]
		own, via := countOver(group...)
		from, change, to := origin+500*ms, origin+500*ms+length/4, origin+500*ms+length
		first, again, resumed := reportedAt(via, from, from, to, measured), reportedAt(via, change, from, to, measured), reportedAt(own, change, from, to, measured)
		gap, rest := span(own, verdict.Gap, origin, change), span(own, verdict.None, to, origin+minute)
		for name, verdicts := range map[string][]verdict.Verdict{
			"both late":     {span(own, verdict.Gap, origin, origin+minute), first, again},
			"late, and own": {gap, first, resumed, rest},
			"own, and late": {gap, resumed, rest, first},
			"own is open":   {gap, first, resumed},
		} {
			r := newRig(t, vfs.NewMem(1), "d")
			for _, v := range verdicts {
				r.publish(v)
				r.catchUp()
				r.reopen()
			}
			for _, p := range []past.Period{past.Always, past.Between(origin+ms, to+900*ms)} {
				view := r.view()
				view.Frontiers = []standing.Frontier{{Rule: own.Rule, Processes: group, ViolatedTo: to}}
				report, err := view.Report(p, 0)
				r.must(err)
				got := report.Totals[0].Sums
				if !slices.IsSorted([]int64{length - 20*ms, got[past.ViolatedLeast], length, got[past.ViolatedMost]}) || got[past.Violated] < length-ms || got[past.Violated] > length+ms {
					t.Errorf("%s, %v, measured %t: %v was violated, and %v has %v", name, group, measured, time.Duration(length), p, got)
				}
			}
		}
	}
}
