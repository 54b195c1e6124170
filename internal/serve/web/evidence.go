package web

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// A doubt shows in the status at once, but its first span may take spanWait to be published.
const spanWait = 2 * time.Second

// serveEvidence gives the cursor of the verdict behind the worst that holds now among
// some processes, under one rule if that is given. If all is well there, it gives their newest trouble.
func (m *monitor) serveEvidence(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	found, err := m.findEvidence(r.Context(), m.currentView(r.Context()).whole, query["rule"], query["process"])
	switch {
	case err != nil:
		return err
	case len(found.Verdicts) > 0:
		api.WriteJSON(w, map[string]string{"cursor": found.Verdicts[0].Cursor})
		return nil
	case found.Cut:
		return api.Errorf(api.CodeNotFound, "These processes have no recent violation or uncertainty. For older ones, use skewmon watch --process.")
	default:
		return api.Errorf(api.CodeNotFound, "No violation or uncertainty of these processes is in the history that is kept.")
	}
}

func (m *monitor) findEvidence(ctx context.Context, status *api.Status, rules, among []string) (api.Found, error) {
	search := api.Search{Filter: api.Filter{Rules: rules}.WithoutClear(), Among: among, Limit: 1}
	for _, p := range slices.Concat(status.Violated, status.LastViolated, status.Uncertain) {
		absent := func(name string) bool { return !slices.Contains(p.Processes, name) }
		if !search.Filter.Predicate(&verdict.Predicate{Rule: p.Rule}) || slices.ContainsFunc(among, absent) {
			continue
		}
		violated, ofRule := p.Grade() != api.GradeUncertain, api.Filter{Rules: []string{p.Rule}}
		if !violated {
			m.awaitDoubt(ctx, api.Search{Filter: ofRule.WithoutQuiet(), Among: among, Limit: 1})
		}
		search.Filter = ofRule.OnlyGrades(func(g api.Grade) bool { return (g != api.GradeUncertain) == violated })
		break
	}
	return m.search(ctx, search)
}

// awaitDoubt waits until the newest verdict is uncertain. Before that, the newest doubt is an earlier incident.
func (m *monitor) awaitDoubt(ctx context.Context, search api.Search) {
	ctx, cancel := context.WithTimeout(ctx, spanWait)
	defer cancel()
	for {
		found, err := m.search(ctx, search)
		if err != nil || len(found.Verdicts) > 0 && found.Verdicts[0].Status == verdict.Uncertain || !ctxtime.Sleep(ctx, readEvery) {
			return
		}
	}
}
