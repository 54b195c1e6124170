package oracle_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

// An oracle that accepted anything would pass every other test here.
func TestAuditCatchesSpoiledVerdicts(t *testing.T) {
	x := oracle.Generate(1, oracle.Features{Processes: 4, Actions: 200}).Run()
	x.Doubting = true
	right := coretest.Delivery{Batch: 1}.Judge(t, x)
	find := func(status verdict.Status, proven bool) int {
		return slices.IndexFunc(right, func(v verdict.Verdict) bool { return v.Status == status && v.Proven == proven })
	}
	possible, proven, span := find(verdict.Violated, false), find(verdict.Violated, true), find(verdict.Clear, false)
	type list = []verdict.Verdict
	for kind, spoil := range map[string]func(list) list{
		"missed":                    func(l list) list { return slices.Delete(l, possible, possible+1) },
		"repeated":                  func(l list) list { return slices.Insert(l, possible, l[possible]) },
		"hole":                      func(l list) list { return slices.Delete(l, span, span+1) },
		"order":                     func(l list) list { slices.Reverse(l); return l },
		"proof missed":              func(l list) list { l[proven].Proven = false; return l },
		"violation in a clear span": func(l list) list { l[span].To += 100 * oracle.Epsilon; return l },
		"needless uncertainty":      func(l list) list { l[span].Status, l[span].Reason = verdict.Uncertain, verdict.Skew; return l },
		"proven but did not happen": func(l list) list {
			for i := range l {
				l[i].Proven = true
			}
			return l
		},
		"not a violation": func(l list) list {
			l[possible].Intervals = slices.Clone(l[possible].Intervals)
			l[possible].Intervals[0].Seq += 1000
			return l
		},
	} {
		findings := x.Audit(spoil(slices.Clone(right)), false)
		if !slices.ContainsFunc(findings, func(f oracle.Finding) bool { return f.Kind == kind }) {
			t.Errorf("%q was not found, only %v", kind, findings)
		}
	}
}
