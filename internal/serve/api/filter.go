package api

import (
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Filter selects verdicts. Its two tests are apart so that a reader can skip a
// verdict without decoding it, and remember the answer for each predicate.
// The zero value accepts everything.
type Filter struct {
	// Rules and Processes, if not empty, each need one match. Both are sorted.
	Rules, Processes []string
	// Hidden is a set of kinds.
	Hidden kind
	// Window is for the reader of a shard to apply, since it goes by ordinals too.
	Window past.Window
	// Strand is for the subscription to apply. Its cursors are then only that shard's place.
	Strand Strand
}

// kind is a bit for each status, with violations split by certainty and likelihood.
type kind uint8

const (
	kindClear kind = 1 << iota
	kindUncertain
	kindProven
	kindLikely
	kindUnrated
	kindUnlikely
	// kindQuiet is the clear spans of a large group's quiet pairs. They are of kindClear too.
	kindQuiet
	kindPossible = kindLikely | kindUnrated | kindUnlikely
	kindAll      = kindClear | kindUncertain | kindProven | kindPossible
)

var (
	statusKinds    = map[string]kind{"all": kindAll, "clear": kindClear, "uncertain": kindUncertain, "violated": kindProven | kindPossible}
	gradeKinds     = [...]kind{GradeUncertain: kindUncertain, GradePossible: kindUnrated | kindUnlikely, GradeLikely: kindLikely, GradeProven: kindProven}
	certaintyKinds = map[string]kind{"proven": kindProven, "possible": kindPossible}
)

// WithoutClear returns the filter less all clear spans.
func (f Filter) WithoutClear() Filter {
	f.Hidden |= kindClear
	return f
}

// WithoutQuiet returns the filter less the clear spans of a large group's quiet pairs, which
// may be millions a second. None of them is the first clear span after another status.
func (f Filter) WithoutQuiet() Filter {
	f.Hidden |= kindQuiet
	return f
}

// OnlyGrades returns the filter less clear spans, and less the grades that are not wanted.
func (f Filter) OnlyGrades(wanted func(Grade) bool) Filter {
	for grade, k := range gradeKinds {
		if !wanted(Grade(grade)) {
			f.Hidden |= k
		}
	}
	return f.WithoutClear()
}

// Kind reports whether verdicts of this status, certainty and likelihood are wanted.
func (f Filter) Kind(status verdict.Status, proven bool, likelihood verdict.Likelihood) bool {
	k := [...]kind{verdict.Unrated: kindUnrated, verdict.Unlikely: kindUnlikely, verdict.Likely: kindLikely}[likelihood]
	switch {
	case status == verdict.Clear:
		k = kindClear
	case status == verdict.Uncertain:
		k = kindUncertain
	case proven:
		k = kindProven
	}
	return f.Hidden&k == 0
}

// Predicate reports whether this predicate's verdicts are wanted.
// A rule's name also selects RULE/via/C, and any name selects lost time.
func (f Filter) Predicate(p *verdict.Predicate) bool {
	if verdict.IsLost(p.Rule, p.Processes) {
		return true
	}
	rule, _, _ := strings.Cut(p.Rule, "/via/")
	if p.Quiet && f.Hidden&kindQuiet != 0 || len(f.Rules) > 0 && !lists(f.Rules, rule) && !lists(f.Rules, p.Rule) {
		return false
	}
	return len(f.Processes) == 0 || slices.ContainsFunc(p.Processes, func(name string) bool { return lists(f.Processes, name) })
}

func lists(sorted []string, name string) bool {
	_, found := slices.BinarySearch(sorted, name)
	return found
}

// Accepts applies both tests.
func (f Filter) Accepts(v *verdict.Verdict) bool {
	return f.Kind(v.Status, v.Proven, v.Likelihood()) && f.Predicate(v.Predicate)
}

// ParseFilter reads the parameters rule, process, status, certainty and likely.
// Only violations have a certainty, so asking for one hides other verdicts
// unless status names them.
func ParseFilter(q url.Values) (Filter, error) {
	statuses, err := parseKinds(q, "status", statusKinds, "violated, uncertain, clear or all")
	if err != nil {
		return Filter{}, err
	}
	certainties, err := parseKinds(q, "certainty", certaintyKinds, "proven or possible")
	if err != nil {
		return Filter{}, err
	}
	switch {
	case statuses == 0 && certainties == 0:
		statuses = kindAll &^ kindClear
	case statuses == 0:
		statuses = certainties
	case certainties != 0:
		statuses &= certainties | kindClear | kindUncertain
	}
	options := query{Values: q}
	if options.flag("likely") {
		statuses &^= kindUnlikely
	}
	return Filter{Rules: names(q["rule"]), Processes: names(q["process"]), Hidden: kindAll &^ statuses}, options.err
}

func parseKinds(q url.Values, key string, known map[string]kind, choices string) (kind, error) {
	var set kind
	for _, word := range strings.FieldsFunc(strings.Join(q[key], ","), func(r rune) bool { return r == ',' || r == ' ' }) {
		if known[word] == 0 {
			return 0, &Error{Code: CodeBadInput, Message: fmt.Sprintf("%s is %q; use %s", key, word, choices)}
		}
		set |= known[word]
	}
	return set, nil
}

// names sorts the values, and drops empty ones. It does not split at commas, which names may hold.
func names(values []string) []string {
	return slices.DeleteFunc(slices.Sorted(slices.Values(values)), func(s string) bool { return s == "" })
}
