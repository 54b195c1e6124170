package fence

import (
	"fmt"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

func proven(v verdict.Verdict) verdict.Verdict {
	v.Proven = true
	return v
}

func TestASavedViolationComesAgainOnlyWithANewProof(t *testing.T) {
	type list = []verdict.Verdict
	stretchSpan := func(from, to int64) verdict.Verdict {
		return verdict.Verdict{Predicate: predicate("for"), From: from, To: to}
	}
	for name, c := range map[string]struct {
		saved, found list
		want         []string
	}{
		"one more witness just before it": {
			list{violation("all", 10, 2), wideSpan(20, 30)}, list{violation("all", 9, 1), violation("all", 10, 2), wideSpan(20, 40)}, []string{"all/via/late 9 false"},
		},
		"a proof that only the new judge has": {
			list{violation("r", 10, 1), span(20, 30)}, list{proven(violation("r", 10, 1)), span(20, 60)}, []string{"r/via/late 10 true"},
		},
		"such a proof of one that stands": {
			list{violation("r", 10, 1)}, list{proven(violation("r", 10, 1)), span(50, 60)}, []string{"r 10 true"},
		},
		"such a proof of a stretch": {
			list{violation("for", 10, 1), stretchSpan(20, 30)}, list{proven(violation("for", 10, 1)), stretchSpan(20, 60)}, []string{"for/via/proof 10 true"},
		},
		"such a proof of a stretch that stands": {
			list{violation("for", 10, 1)}, list{proven(violation("for", 10, 1)), stretchSpan(50, 60)}, []string{"for/via/proof 10 true"},
		},
		"such a proof before a saved one": {
			list{violation("for", 10, 1), stretchSpan(20, 30), violation("for", 30, 2), proven(violation("for/via/proof", 30, 2))},
			list{proven(violation("for", 10, 1))}, []string{"for/via/proof/10 10 true"},
		},
		"a late proof of a saved stretch": {
			list{violation("for", 10, 1)}, list{violation("for", 10, 1), proven(violation("for/via/proof", 10, 1))}, []string{"for/via/proof 10 true"},
		},
		"a proof that was saved late": {
			list{violation("for", 10, 1), proven(violation("for/via/proof", 10, 1))}, list{proven(violation("for", 10, 1)), stretchSpan(50, 60)}, nil,
		},
		"a saved proof that the new judge has late": {
			list{proven(violation("for", 10, 1))}, list{violation("for", 10, 1), proven(violation("for/via/proof", 10, 1))}, nil,
		},
		"one that the new judge gives twice in saved time": {
			list{proven(violation("r", 10, 1)), span(40, 60)}, list{proven(violation("r", 10, 1)), violation("r", 20, 1), span(40, 70)}, nil,
		},
	} {
		f := New(formOf)
		for _, v := range c.saved {
			f.Saved(&v)
		}
		var got []string
		for _, v := range c.found {
			f = restored(t, f)
			f.Pass(&v, "late", func(v *verdict.Verdict) {
				if v.Status == verdict.Violated {
					got = append(got, fmt.Sprint(v.Rule, " ", v.From, " ", v.Proven))
				}
			})
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestAnotherWitnessIsDroppedOnlyIfAllItsTimeIsSaved(t *testing.T) {
	type list = []verdict.Verdict
	late := witness(12, 2, 4)
	late.Predicate = predicate("all/via/c/1")
	for name, c := range map[string]struct {
		saved list
		found verdict.Verdict
		news  bool
	}{
		"within one":           {list{violation("all", 10, 1), wideSpan(20, 30)}, witness(12, 2, 8), false},
		"within two":           {list{violation("all", 10, 1), violation("all", 15, 3), wideSpan(20, 30)}, witness(12, 2, 8), false},
		"a little earlier":     {list{violation("all", 10, 1), wideSpan(20, 30)}, witness(9, 2, 8), true},
		"a little longer":      {list{violation("all", 10, 1), wideSpan(20, 30)}, witness(12, 2, 9), true},
		"more certain":         {list{violation("all", 10, 1), wideSpan(20, 30)}, proven(witness(12, 2, 8)), true},
		"after a standing one": {list{violation("all", 10, 1)}, witness(12, 2, 8), true},
		"with a late member":   {list{violation("all", 10, 1), wideSpan(20, 30)}, late, true},
	} {
		f, news := New(formOf), false
		for _, v := range c.saved {
			f.Saved(&v)
		}
		restored(t, f).Pass(&c.found, "late", func(*verdict.Verdict) { news = true })
		if news != c.news {
			t.Errorf("%s: it is published: %t", name, news)
		}
	}
}

func TestALateExtensionIsNewsUnlessItsTimeIsSaved(t *testing.T) {
	extension := func(until int64) verdict.Verdict {
		v := violation("all/via/c/1", 20, 1)
		v.Message, v.Until = verdict.WentOn, until
		return v
	}
	for savedTo, want := range map[int64]bool{0: true, 25: true, 28: false} {
		f, news := New(formOf), false
		f.Saved(new(violation("all", 10, 1)))
		f.Saved(new(wideSpan(20, 30)))
		if savedTo > 0 {
			f.Saved(new(extension(savedTo)))
		}
		if f.Pass(new(extension(28)), "late", func(*verdict.Verdict) { news = true }); news != want {
			t.Errorf("with one saved up to %d, it is published: %t", savedTo, news)
		}
	}
}
