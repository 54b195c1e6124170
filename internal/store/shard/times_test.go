package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// totals sums up all predicates.
func (m *member) totals(p past.Period) (sums past.Sums, _ past.Holes) {
	view, err := m.ByTime(func(string, []string) bool { return true }, func(string, []string) bool { return false }, p, func() error { return nil })
	m.must(err)
	m.must(view.Complete())
	report, err := view.Report(p, 0)
	m.must(err)
	for _, total := range report.Totals {
		sums.Add(&total.Sums, 1)
	}
	return sums, report.Holes
}

// clashBriefly runs two towers, and returns when they truly shared a channel.
func clashBriefly(m *member, leastBound int64) (clashes []past.Period) {
	n := newNetwork(topology.FromEdges([][2]string{{"a", "b"}}), 8, m)
	n.leastBound = leastBound
	n.run(5*time.Second, m)
	// These clocks read true time, and are measured to within 60 µs either way.
	var all []event.Event
	for _, name := range m.Processes() {
		m.must(m.Events(name, 0, func(ev *event.Event) error { all = append(all, ev.Clone()); return nil }))
	}
	slices.SortFunc(all, func(a, b event.Event) int { return int(a.Time - b.Time) })
	states := map[string]string{}
	for i, ev := range all[:len(all)-1] {
		states[ev.Process] = string(ev.State.Values)
		if states["a"] == states["b"] {
			clashes = append(clashes, past.Between(ev.Time, all[i+1].Time))
		}
	}
	return clashes
}

func timeWithin(periods []past.Period, within past.Period) (sum int64) {
	for _, p := range periods {
		sum += p.Clip(within).Length()
	}
	return sum
}

func TestTheLeastAndMostHoldInARangeThatCutsAViolation(t *testing.T) {
	m := newMember(t)
	clashes := clashBriefly(m, 60)
	for _, clash := range clashes[:10] {
		for _, cut := range []int64{clash.From - 1000, clash.From + 70_000, clash.To - 70_000, clash.To + 1000} {
			for _, asked := range []past.Period{past.Between(cut-500_000, cut), past.Between(cut, cut+500_000)} {
				got, _ := m.totals(asked)
				// The same events and bounds would come from two clocks that are both out by so much.
				for _, out := range []int64{-55_000, 0, 40_000, 55_000} {
					truth := timeWithin(clashes, past.Between(asked.From+out, asked.To+out))
					if truth < got[past.ViolatedLeast] || truth > got[past.ViolatedMost] {
						t.Errorf("the true time may be %d, and is given as from %d to %d", truth, got[past.ViolatedLeast], got[past.ViolatedMost])
					}
				}
			}
		}
	}
}

func TestTheTrueTimeOfShortViolationsIsCloselyBounded(t *testing.T) {
	m := newMember(t)
	truth := timeWithin(clashBriefly(m, 0), past.Always)
	got, _ := m.totals(past.Always)
	least, best, most := got[past.ViolatedLeast], got[past.Violated], got[past.ViolatedMost]
	if !slices.IsSorted([]int64{truth * 3 / 4, least, truth * 99 / 100, best, truth * 101 / 100, most, truth * 3 / 2}) {
		t.Errorf("the true time is %d, and is given as %d, from %d to %d", truth, best, least, most)
	}
}

func TestAnUpgradeCountsTheVerdictsThatAreKept(t *testing.T) {
	for _, name := range []string{"first/one-shard", "second/expiring", "third/one-shard", "third/expiring"} {
		m := newMember(t)
		for _, data := range releasedEntries(t, name) {
			m.take(data)
		}
		m.propose(func(*entry.Builder) {})
		kept, oldest := int64(0), int64(past.Latest)
		m.read(func(v *verdict.Verdict) {
			if v.Status == verdict.Violated {
				kept, oldest = kept+1, min(oldest, v.From)
			}
		})
		got, holes := m.totals(past.Always)
		expired, _ := m.Verdicts().Bounds()
		if got[past.Violations] != kept || kept == 0 || holes.Expired.Meets(past.Instant(oldest-1)) != (expired > 0) {
			t.Errorf("%s: %d violations are kept after %d verdicts expired, and the totals are %v with %+v", name, kept, expired, got, holes)
		}
	}
}
