package bytime

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// expectViolated checks the first minute, from its totals and from its verdicts.
func (r *rig) expectViolated(name string, truth int64) {
	r.Helper()
	for _, p := range []past.Period{past.Between(origin, origin+minute), past.Between(origin+ms, origin+1900*ms)} {
		got := r.report(p).Totals[0].Sums
		if got[past.ViolatedLeast] > truth || got[past.ViolatedMost] < truth || got[past.Violated] < truth-ms || got[past.Violated] > truth+ms {
			r.Errorf("%s: %v was violated, and the sums are %v", name, time.Duration(truth), got)
		}
	}
}

func TestAViolationThatShowsNoSignOfItsOtherReportCountsOnce(t *testing.T) {
	const from, change, to = origin + 499*ms, origin + 500*ms, origin + 599*ms
	boundedBy := func(radius int64, of *verdict.Predicate, at int64) verdict.Verdict {
		v := reportedAt(of, at, from, to, true)
		v.SetTiming(&verdict.Timing{Start: event.Range{Lo: from - radius, Hi: from + radius}, End: event.Range{Lo: to - radius, Hi: to + radius}, Known: true, Whole: true})
		return v
	}
	own, via := countOver("a", "b")
	late, onTime := boundedBy(2*ms, via, from), boundedBy(2*ms, own, change)
	gap, rest, closed := span(own, verdict.Gap, origin, change), span(own, verdict.None, to, origin+minute), span(own, verdict.Skew, origin, origin+ms)
	lateFold, ownFold := reportedAt(via, from, from, to, false), reportedAt(own, change, from, to, false)
	closed.Ended, lateFold.Folded, lateFold.To, ownFold.Folded, ownFold.To = true, true, to, true, to
	for name, verdicts := range map[string][]verdict.Verdict{
		"late first":      {gap, late, onTime, rest},
		"late last":       {gap, onTime, rest, late},
		"new, late first": {late, onTime, rest},
		"new, late last":  {onTime, rest, late},
		"after an end":    {closed, onTime, rest, late},
		"a late fold":     {gap, onTime, rest, lateFold},
		"its own fold":    {gap, ownFold, rest, late},
		"wide, both late": {gap, boundedBy(20*ms, via, from), boundedBy(20*ms, via, from+50*ms)},
		"wide, none late": {boundedBy(120*ms, own, from), boundedBy(120*ms, own, change), rest},
	} {
		r := newRig(t, vfs.NewMem(1), "d")
		for _, v := range verdicts {
			r.publish(v)
			r.catchUp()
			r.reopen()
		}
		r.expectViolated(name, to-from)
	}
}

// forgetPairs has so many others follow that those so far are dropped.
func (r *rig) forgetPairs() {
	r.catchUp()
	first := r.predicates[0]
	for i := range idleCoverageBytes >> 10 {
		other, _ := countOver(fmt.Sprint(i), strings.Repeat("c", 1<<10))
		other.ID = uint32(4 + i)
		r.publish(span(other, verdict.Gap, origin+minute, origin+2*minute))
	}
	r.catchUp()
	r.Tick(time.Hour, 0, Limits{})
	if r.byKey[first.id] != nil {
		r.Fatal("the first pair is still remembered")
	}
	r.reopen()
}

func TestForgottenTimeAddsOnlyToThePairsMost(t *testing.T) {
	const from, change, to = origin + 400*ms, origin + 500*ms, origin + 900*ms
	own, via := countOver("a", "b")
	for name, forget := range map[string]func(*rig){
		"many pairs follow": (*rig).forgetPairs,
		"many violations follow": func(r *rig) {
			for at := origin + minute; at < origin+minute+violatedPeriods*100*ms; at += 50 * ms {
				r.publish(reportedAt(via, at, at, at+20*ms, true))
			}
		},
	} {
		r := newRig(t, vfs.NewMem(1), "d")
		r.publish(span(own, verdict.Gap, origin, change), reportedAt(own, change, change-1, to, true), span(own, verdict.None, to, origin+minute))
		forget(r)
		r.publish(reportedAt(via, change-1, change-1, to, true))
		r.expectViolated(name, to-change)

		r = newRig(t, vfs.NewMem(1), "d")
		r.publish(span(own, verdict.Gap, origin, change), reportedAt(via, from, from, to, true))
		forget(r)
		r.publish(reportedAt(own, change, from, to, true), span(own, verdict.None, to, origin+minute))
		r.expectViolated(name+" the late one", to-from)
	}
}

func TestALateViolationInANewGapCountsInFull(t *testing.T) {
	r, old := newRig(t, vfs.NewMem(1), "d"), pair(2, "clash")
	r.publish(violation(old, origin+minute+ms, 9*ms), span(old, verdict.None, origin+minute+10*ms, origin+2*minute))
	r.forgetPairs()
	own, via := countOver("a", "b")
	r.publish(span(own, verdict.Gap, origin, origin+minute))
	for at := origin + minute; at < origin+3*minute; at += 1000 * ms {
		r.publish(reportedAt(own, at, at, at+500*ms, true), span(own, verdict.None, at+500*ms, at+1000*ms))
	}
	for at := origin + 100*ms; at < origin+1100*ms; at += 10 * ms {
		r.publish(reportedAt(via, at, at, at+5*ms, true))
	}
	r.expectViolated("100 of them", 500*ms)
}
