package web

import (
	"context"
	"net/http"
	"slices"

	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/explain"
)

const (
	listedNow, listedWaits, listedVerdicts = 50, 50, 25
	rowProcesses                           = 3
	// searchesAtOnce keeps many open pages from starving the node.
	searchesAtOnce = 2
)

// row is one predicate or verdict in a list.
type row struct {
	Cursor    string   `json:"cursor,omitempty"`
	Kind      string   `json:"kind"`
	Rule      string   `json:"rule"`
	Processes []string `json:"processes"`
	// Others counts the processes at fault that are left out, and Members all of the predicate's.
	Others  int      `json:"others"`
	Members int      `json:"members"`
	From    api.Time `json:"from,omitempty"`
	// Until is when a violation was last known to hold, if that is long ago.
	Until api.Time `json:"until,omitempty"`
	Note  string   `json:"note"`
	// Total is a sum's, as text since it may be infinite.
	Total string `json:"total,omitempty"`
}

// newRow names the processes at fault, out of a predicate's members.
func newRow(grade api.Grade, rule string, atFault []string, members int) row {
	shown := min(len(atFault), rowProcesses)
	return row{Kind: grade.String(), Rule: rule, Processes: atFault[:shown], Others: len(atFault) - shown, Members: members}
}

// list is the start of a longer one.
type list[T any] struct {
	Items []T `json:"items"`
	More  int `json:"more"`
	// Partial says that it was drawn from a list that was itself cut short.
	Partial bool `json:"partial"`
}

func firstOf[T any](all []T, limit int, partial bool) list[T] {
	shown := min(len(all), limit)
	return list[T]{append([]T{}, all[:shown]...), len(all) - shown, partial}
}

// choice is what a page has been asked to show. Empty fields choose all.
type choice struct{ process, certainty string }

func readChoice(r *http.Request) choice {
	return choice{r.FormValue("process"), r.FormValue("certainty")}
}

func (c choice) includes(processes ...string) bool {
	return c.process == "" || slices.Contains(processes, c.process)
}

func (c choice) shows(grade api.Grade) bool {
	return c.certainty == "" || c.certainty == grade.String()
}

func (c choice) filter() api.Filter {
	filter := api.Filter{}.OnlyGrades(c.shows)
	if c.process != "" {
		filter.Processes = []string{c.process}
	}
	return filter
}

// troubled lists the predicates that are violated or uncertain now, worst first.
func troubled(status *api.Status) []api.PredicateStatus {
	return slices.Concat(status.Violated, status.Uncertain)
}

func (c choice) now(v *view) list[row] {
	return c.rows(troubled(v.whole), v.whole.Counts.Violated+v.whole.Counts.Uncertain, v.witnesses)
}

func (c choice) last(v *view) list[row] {
	return c.rows(v.whole.LastViolated, v.whole.Counts.LastViolated, v.witnesses)
}

// rows chooses among some predicates, which are listed out of a total.
func (c choice) rows(listed []api.PredicateStatus, total int, cited witnesses) list[row] {
	var rows []row
	for _, p := range listed {
		if c.includes(p.Processes...) && c.shows(p.Grade()) {
			r := newRow(p.Grade(), p.Rule, cited.atFault(p), len(p.Processes))
			r.From, r.Until, r.Note = p.Since, p.KnownUntil, p.Reason
			r.Total = totalText(cited[p.Rule].total)
			rows = append(rows, r)
		}
	}
	return firstOf(rows, listedNow, len(listed) < total)
}

func (c choice) waits(status *api.Status) list[api.Wait] {
	waits := slices.DeleteFunc(slices.Clone(status.Waiting), func(w api.Wait) bool { return !c.includes(w.Process) })
	return firstOf(waits, listedWaits, len(status.Waiting) == statusLimit)
}

func (m *monitor) search(ctx context.Context, search api.Search) (api.Found, error) {
	if err := m.searching.Acquire(ctx, 1); err != nil {
		return api.Found{}, err
	}
	defer m.searching.Release(1)
	return m.backend.Newest(ctx, search)
}

// newest finds a list's worth of verdicts. If uncertain spans helped to fill it, the violations
// that they pushed out follow, since the page merges such spans into a few rows.
func (m *monitor) newest(ctx context.Context, c choice, after string) (api.Found, error) {
	search := api.Search{Filter: c.filter(), After: after, Limit: listedVerdicts}
	found, err := m.search(ctx, search)
	uncertain := func(v api.FoundVerdict) bool { return v.Status == verdict.Uncertain }
	if err != nil || c.certainty != "" || len(found.Verdicts) < listedVerdicts || !slices.ContainsFunc(found.Verdicts, uncertain) {
		return found, err
	}
	search.Filter = search.Filter.OnlyGrades(func(g api.Grade) bool { return g != api.GradeUncertain })
	violations, err := m.search(ctx, search)
	listed := func(v api.FoundVerdict) bool {
		return slices.ContainsFunc(found.Verdicts, func(f api.FoundVerdict) bool {
			return f.Status == v.Status && f.From == v.From && f.Rule == v.Rule && slices.Equal(f.Processes, v.Processes)
		})
	}
	found.Verdicts = append(found.Verdicts, slices.DeleteFunc(violations.Verdicts, listed)...)
	found.Cut = found.Cut || violations.Cut
	return found, err
}

// serveVerdicts gives the newest chosen verdicts since the page last asked. They come
// from the log, so a flood of other verdicts cannot push them out.
func (m *monitor) serveVerdicts(w http.ResponseWriter, r *http.Request) error {
	found, err := m.newest(r.Context(), readChoice(r), r.FormValue("after"))
	if err != nil {
		return err
	}
	var ranker explain.TermRanker
	inForce, _ := m.backend.RulesInForce()
	rows := make([]row, len(found.Verdicts))
	for i, v := range found.Verdicts {
		rows[i] = verdictRow(&v.Verdict, v.Cursor)
		if explain.Unranked(inForce, &v.Verdict) == nil {
			continue
		}
		// One that has just expired is shown as it was found.
		if ranked, err := m.rankedRow(r.Context(), &ranker, v.Cursor); err == nil {
			rows[i] = ranked
		}
	}
	api.WriteJSON(w, map[string]any{"rows": rows, "cursor": found.Cursor, "cut": found.Cut})
	return nil
}

func verdictRow(v *verdict.Verdict, cursor string) row {
	r := newRow(api.GradeOf(v), v.Rule, v.Cited(), len(v.Processes))
	r.Cursor, r.From, r.Note, r.Total = cursor, api.Time(v.From), note(v), totalText(v.Total)
	return r
}

// rankedRow reads a verdict with its states, so that a sum's can lead with its largest terms.
func (m *monitor) rankedRow(ctx context.Context, ranker *explain.TermRanker, cursor string) (row, error) {
	var v *verdict.Verdict
	if err := m.backend.Verdict(ctx, cursor, func(found *verdict.Verdict) { v = found.Clone() }); err != nil {
		return row{}, err
	}
	then, err := m.backend.RulesAt(ctx, cursor, v.From)
	return verdictRow(ranker.Rank(then, v), cursor), err
}

func (m *monitor) serveRow(w http.ResponseWriter, r *http.Request) error {
	ranked, err := m.rankedRow(r.Context(), new(explain.TermRanker), r.FormValue("cursor"))
	if err == nil {
		api.WriteJSON(w, ranked)
	}
	return err
}

func totalText(total float64) string {
	if total == 0 {
		return ""
	}
	return string(jsonl.AppendSum(nil, total))
}

func note(v *verdict.Verdict) string {
	switch {
	case v.Status == verdict.Uncertain:
		return v.Reason.String()
	case v.Folded:
		return "folded"
	case v.Likelihood() == verdict.Unlikely:
		return "unlikely"
	default:
		return jsonl.BasisOf(v)
	}
}
