package core_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// held is a time for which a process truly had a channel. The clocks of randomCalls are exact.
type held struct {
	opener *event.Event
	until  int64
}

func statesOf(events []*event.Event) map[string][]held {
	states := map[string][]held{}
	for _, ev := range events {
		own := states[ev.Process]
		if n := len(own) - 1; n >= 0 && own[n].opener.Stream == ev.Stream {
			own[n].until = ev.Time
		}
		if ev.HasState {
			states[ev.Process] = append(own, held{ev, ev.Time})
		}
	}
	return states
}

// era is a version of the rules that came to apply.
type era struct {
	set *rules.Set
	event.Range
}

func (e era) has(name, a, b string) bool {
	r := &e.set.Rules[slices.IndexFunc(e.set.Rules, func(r rules.Rule) bool { return r.Name == name })]
	if r.Over == rules.Pairs {
		return r.Includes(a) && r.Includes(b)
	}
	return slices.Contains(e.set.Edges, [2]string{a, b}) || slices.Contains(e.set.Edges, [2]string{b, a})
}

func erasOf(r *coretest.Rig) []era {
	eras := []era{{r.Config.Rules, event.Range{Lo: column.Dawn, Hi: column.Dusk}}}
	for i, from := range r.Dates {
		eras = slices.DeleteFunc(eras, func(e era) bool { return e.Lo >= from })
		eras[len(eras)-1].Hi = from
		eras = append(eras, era{r.Config.Versions[uint64(i+1)], event.Range{Lo: from, Hi: column.Dusk}})
	}
	return eras
}

func citation(rule string, a, b event.Stream, aSeq, bSeq uint64) string {
	both := []string{fmt.Sprint(a, aSeq), fmt.Sprint(b, bSeq)}
	slices.Sort(both)
	return fmt.Sprint(rule, both)
}

// Each true overlap is reported once for each epsilon under which its pair had it, whatever else has changed, left or expired.
func TestChangesOfRulesLoseAndRepeatNoViolation(t *testing.T) {
	coretest.ForSeeds(t, func(t *testing.T, seed uint64) {
		source, calls, events := randomCalls(t, seed)
		r := coretest.NewRig(t, source, core.Config{PageEvents: 3})
		// A process may begin too late to be judged from its first event, and a shard would refuse that.
		floors := map[string]int64{}
		for _, c := range calls {
			for _, ev := range events[:min(len(events), 60)] {
				if at := r.Position(ev.Process); at.Watermark == column.Dawn {
					floors[ev.Process] = at.Floor
				}
			}
			c(r)
		}
		reported := map[string][]int64{}
		for _, v := range r.Finish() {
			if rule, _, _ := strings.Cut(v.Rule, verdict.Via); v.Status == verdict.Violated && len(v.Intervals) == 2 {
				key := citation(rule, v.Intervals[0].Stream, v.Intervals[1].Stream, v.Intervals[0].Seq, v.Intervals[1].Seq)
				reported[key] = append(reported[key], v.From)
			}
		}
		states, eras := statesOf(events), erasOf(r)
		for a := range states {
			for b := range states {
				for _, rule := range []string{"edge", "listed"} {
					if a < b {
						checkPair(t, rule, states[a], states[b], eras, max(floors[a], floors[b]), reported)
					}
				}
			}
		}
	})
}

func checkPair(t *testing.T, rule string, as, bs []held, eras []era, floor int64, reported map[string][]int64) {
	for _, a := range as {
		for _, b := range bs {
			from, to := max(a.opener.Time, b.opener.Time), min(a.until, b.until)
			if from >= to || from < floor || !a.opener.State.Equal(b.opener.State) {
				continue
			}
			var want []int64
			for i, e := range eras {
				has := func(e era) bool { return e.has(rule, a.opener.Process, b.opener.Process) }
				goesOn := from < e.Lo && has(eras[i-1]) && eras[i-1].set.Epsilon == e.set.Epsilon
				if max(from, e.Lo) < min(to, e.Hi) && has(e) && !goesOn {
					want = append(want, max(from, e.Lo))
				}
			}
			key := citation(rule, a.opener.Stream, b.opener.Stream, a.opener.Seq, b.opener.Seq)
			// One that ends just as a version begins may be reported under that too.
			got := slices.DeleteFunc(reported[key], func(at int64) bool { return at == to })
			slices.Sort(got)
			// A run that begins right after the one before has ended is dated a little later.
			if !slices.EqualFunc(got, want, func(got, want int64) bool { return want <= got && got <= want+33*coretest.Ms }) {
				t.Errorf("%s from %d to %d is reported at %d, not at %d", key, from, to, got, want)
			}
		}
	}
}
