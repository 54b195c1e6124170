package fence

import (
	"fmt"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/standing"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// The old judge went on without a member from 20, and died before it had judged all that one's backlog. The new judge had it in time.
func TestAStretchThatOnlyTheNewJudgeFollowsThroughAGapGainsThatTime(t *testing.T) {
	type list = []verdict.Verdict
	of := func(rule string, v verdict.Verdict) verdict.Verdict {
		v.Predicate = predicate(rule)
		return v
	}
	late := func(from, until int64) verdict.Verdict {
		v := violation("for/via/c", from, 7)
		v.Until = until
		return v
	}
	first, lost := violation("for", 10, 1), of("for", gap(20, 60))
	for name, c := range map[string]struct {
		stood        bool
		saved, found list
		violatedTo   int64
		want         []string
	}{
		"it ends there":             {false, list{first, lost}, list{first, of("for", span(50, 70))}, 0, []string{"20-50"}},
		"it began before the fence": {true, list{lost}, list{of("for", span(50, 70))}, 0, []string{"20-50"}},
		"it outlasts the gap":       {true, list{lost}, list{of("for", span(80, 90))}, 0, []string{"20-60", "60-0"}},
		"it stands":                 {true, list{lost, violation("for", 60, 2)}, nil, 80, []string{"20-60"}},
		"it begins there":           {false, list{lost, violation("for", 60, 1)}, list{of("for", span(20, 30)), violation("for", 30, 1), of("for", span(80, 90))}, 0, []string{"30-60"}},
		"a part is saved":           {false, list{first, lost, late(30, 40)}, list{first, of("for", span(50, 70))}, 0, []string{"20-30", "40-50"}},
		"all is saved":              {false, list{first, lost, late(21, 50)}, list{first, of("for", span(50, 70))}, 0, nil},
		"a late one lasts longer":   {false, list{first, lost, late(20, 40)}, list{first, of("for", gap(20, 60)), late(20, 55)}, 0, []string{"40-55"}},
		"it lasts as long":          {false, list{first, lost, late(20, 40)}, list{first, of("for", gap(20, 60)), late(20, 41)}, 0, nil},
		"both judges have the gap":  {true, list{lost}, list{of("for", gap(21, 60))}, 0, nil},
	} {
		f := New(formOf)
		if c.stood {
			f.Stood = func(*verdict.Predicate) *verdict.Verdict { return &first }
		}
		for _, v := range c.saved {
			f.Saved(&v)
		}
		var got []string
		emit := func(v *verdict.Verdict) {
			if v.Extends() {
				got = append(got, fmt.Sprint(v.From, "-", v.Until))
			}
		}
		for _, v := range c.found {
			f = restored(t, f)
			f.Pass(&v, "late", emit)
		}
		if f = restored(t, f); c.violatedTo > 0 && f.Unsettled() {
			f.Settle([]standing.Frontier{{Rule: "for", Processes: first.Processes, ViolatedTo: c.violatedTo}}, map[string]int64{}, emit)
			restored(t, f).Pay(emit)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: the violation gains %q, want %q", name, got, c.want)
		}
	}
}
