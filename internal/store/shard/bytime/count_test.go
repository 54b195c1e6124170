package bytime

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func countOver(group ...string) (own, via *verdict.Predicate) {
	own = &verdict.Predicate{Rule: "some", Processes: group, Epsilon: 5 * time.Millisecond}
	return own, &verdict.Predicate{ID: 1, Rule: "some/via/b", Processes: group, Epsilon: own.Epsilon}
}

// witness is a violation that cites one member.
func witness(of *verdict.Predicate, from, overlap int64) verdict.Verdict {
	v := violation(of, from, overlap)
	v.Intervals = []verdict.Interval{{Stream: event.Stream{Process: of.Processes[0]}, Start: from, End: from + overlap}}
	return v
}

func TestACountsLateWitnessAddsNoTimeThatWasViolatedAlready(t *testing.T) {
	for _, group := range [][]string{{"a", "b", "c"}, {"a", "b"}} {
		r := newRig(t, vfs.NewMem(1), "d")
		own, via := countOver(group...)
		r.publish(witness(own, origin, 100*ms), span(own, verdict.Gap, origin+100*ms, origin+500*ms), witness(via, origin+50*ms, 100*ms))
		if got := r.report(past.Always).Totals[0].Sums[past.Violated]; got != 150*ms {
			t.Errorf("%v are violated for %v, want 150ms", group, time.Duration(got))
		}
	}
}

// From the fifth seed on, the rule's own verdicts come after some or all of the late ones.
func TestOverlappingWitnessesCountAsTheirUnionInAnyPeriod(t *testing.T) {
	const length = 150_000
	for seed := range uint64(8) {
		r, rng := newRig(t, vfs.NewMem(1), "d"), rand.New(rand.NewPCG(seed, 0))
		own, via := countOver("a", "b", "c")
		violated := make([]int64, length+2000)
		publish := func(of *verdict.Predicate, from, to int64) {
			r.publish(witness(of, origin+from*ms, (to-from)*ms))
			for at := from; at < to; at++ {
				violated[at] = ms
			}
		}
		var at int64
		judge := func(to int64) {
			for at < to {
				end, next := at+1+rng.Int64N(400), at+401+rng.Int64N(400)
				publish(own, at, end)
				r.publish(span(own, verdict.Gap, origin+end*ms, origin+next*ms))
				at = next
			}
		}
		judge(min(length, length*int64(7-seed)/4))
		for i := range 300 {
			from := rng.Int64N(length - 1000)
			publish(via, from, from+1+rng.Int64N(1000))
			if i%70 == 0 {
				r.catchUp()
				r.Tick(time.Duration(i+1)*time.Hour, 0, Limits{})
				r.reopen()
			}
		}
		judge(length)
		for range 30 {
			a, b := rng.Int64N(length), rng.Int64N(length)
			var want int64
			for _, each := range violated[min(a, b) : max(a, b)+1000] {
				want += each
			}
			got := r.report(past.Between(origin+min(a, b)*ms, origin+(max(a, b)+1000)*ms)).Totals[0].Sums
			if least := got[past.ViolatedLeast]; got[past.Violated] != want || least > want || least < want*9/10 || got[past.ViolatedMost] < want {
				t.Fatalf("seed %d: between %d and %d ms the sums are %v, and %d is violated", seed, a, b, got, want)
			}
		}
	}
}

func TestALateWitnessAddsOnlyToTheMostWhereOthersMayCount(t *testing.T) {
	own, via := countOver("a", "b", "c")
	first := []verdict.Verdict{
		witness(own, origin, 100*ms), span(own, verdict.Gap, origin+100*ms, origin+2000*ms),
		witness(own, origin+2000*ms, 100*ms), span(own, verdict.Gap, origin+2100*ms, origin+minute),
	}
	late := witness(via, origin+50*ms, 100*ms)
	for name, publish := range map[string]func(*rig){
		"many groups follow": func(r *rig) {
			r.publish(first...)
			for i := range idleCoverageBytes >> 10 {
				other, _ := countOver("a", fmt.Sprint(i), strings.Repeat("c", 1<<10))
				other.ID = uint32(2 + i)
				r.publish(span(other, verdict.Gap, origin+minute, origin+2*minute))
			}
			r.catchUp()
			r.Tick(time.Hour, 0, Limits{})
			if len(r.predicates) >= idleCoverageBytes>>10 {
				t.Errorf("%d idle predicates are kept", len(r.predicates))
			}
			r.reopen()
			r.publish(late)
		},
	} {
		r := newRig(t, vfs.NewMem(1), "d")
		publish(r)
		got := r.report(past.Between(origin, origin+1000*ms)).Totals[0].Sums
		if got[past.Violated] != 100*ms || got[past.ViolatedMost] < 150*ms {
			t.Errorf("%s: the sums are %v", name, got)
		}
	}
}
