package bytime

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// publishBrief gives random pairs a violation or some doubt each, one after another for three minutes. Half name their processes backwards.
func (r *rig) publishBrief(pairs, times int) {
	random, step := rand.New(rand.NewPCG(1, 1)), 3*minute/int64(times)
	for i := range int64(times) {
		of, from := pair(random.IntN(pairs), "clash"), origin+i*step
		if of.ID%2 == 0 {
			slices.Reverse(of.Processes)
		}
		if i%5 == 0 {
			r.publish(span(of, verdict.Gap, from, from+step))
		} else {
			r.publish(violation(of, from, step/2), span(of, verdict.None, from+step/2, from+step))
		}
		if r.catchUp(); i == int64(times/3) {
			r.Shed()
		} else if i == int64(times/2) {
			r.Tick(time.Hour, 0, Limits{})
		}
	}
}

func TestAReportInPartsHoldsFewLinesAndMissesNone(t *testing.T) {
	t.Parallel()
	const most = 40
	for _, times := range []int{300, 3000} {
		r := newRig(t, vfs.NewMem(1), "d")
		r.publishBrief(1000, times)
		for _, p := range []past.Period{past.Always, past.Between(origin+12_345*ms, origin+170_123*ms), past.Between(origin+100*ms, origin+50_000*ms)} {
			want, got := r.report(p), past.Report{Period: p}
			for part, more := (Part{most: most}), true; more; more = part.Next() {
				some, err := r.view().ReportPart(p, 0, &part)
				if r.must(err); len(some.Totals) > most {
					t.Fatalf("a pass has %d lines", len(some.Totals))
				}
				got.Totals = append(got.Totals, some.Totals...)
			}
			lines := len(got.Totals)
			if got.Merge(); lines <= most || lines != len(want.Totals) || !reflect.DeepEqual(got.Totals, want.Totals) {
				t.Errorf("in %v the parts have %d lines, and the whole %d, or they differ", p, lines, len(want.Totals))
			}
		}
	}
}

func TestSpellsKeepOnlyThePairsThatAreViolated(t *testing.T) {
	t.Parallel()
	const pairs = 2*mostRecent + 100
	r := newRig(t, vfs.NewMem(1), "d")
	lasting := pair(pairs, "other")
	r.publish(violation(lasting, origin, 200*ms))
	for i := range pairs {
		of, from := pair(i, "clash"), origin+int64(i)*1000
		r.publish(violation(of, from, 1000), span(of, verdict.None, from+1000, from+2000))
	}
	r.publish(span(lasting, verdict.None, origin+200*ms, origin+300*ms))
	view := r.view()
	if byKey, err := view.replay(past.Always, nil, func(string, stretch) {}, nil); err != nil || len(byKey) > mostRecent+2 {
		t.Errorf("%d pairs are held: %v", len(byKey), err)
	}
	spells, err := view.Spells(past.Always)
	if r.must(err); len(spells.List) != 2 || spells.List[0].Length() != pairs*1000 || spells.List[1].Length() != 200*ms {
		t.Errorf("the spells are %+v", spells.List[:min(len(spells.List), 5)])
	}
}
