package web

import (
	"context"
	"net/http"
	"slices"

	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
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
	rows := make([]row, len(found.Verdicts))
	for i, v := range found.Verdicts {
		rows[i] = newRow(api.GradeOf(&v.Verdict), v.Rule, v.Cited(), len(v.Processes))
		rows[i].Cursor, rows[i].From, rows[i].Note = v.Cursor, api.Time(v.From), note(&v.Verdict)
	}
	api.WriteJSON(w, map[string]any{"rows": rows, "cursor": found.Cursor, "cut": found.Cut})
	return nil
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
		return jsonl.Basis(v.Measured)
	}
}
