// Package web serves the live page.
//
// The browser never sees the verdict stream. While a page is open, the node
// follows the stream itself and keeps a summary whose size depends on the
// network and not on the load; the page polls that summary.
package web

import (
	"context"
	"embed"
	"io/fs"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

//go:embed assets
var assets embed.FS

// policy lets the page load only this node's files, and lets no site frame it.
const policy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// Backend is what the page needs from a node.
type Backend interface {
	api.Backend
	// RulesInForce is Rules, but passes over a version whose time has yet to come.
	RulesInForce() (*rules.Set, api.RulesVersion)
	// Verdict and RulesAt are those of explain.Source.
	Verdict(ctx context.Context, cursor string, look func(*verdict.Verdict)) error
	RulesAt(ctx context.Context, cursor string, time int64) (*rules.Set, error)
	// Retention is how long history is kept at most.
	Retention() time.Duration
	// Running lists, in order, the processes that have saved events and have not left.
	Running(ctx context.Context) ([]string, error)
}

// Routes returns the page and the requests behind it. The page's files hold no
// data and are public; it asks for a token when a request is refused.
func Routes(backend Backend) []api.Route {
	m := &monitor{backend: backend, searching: semaphore.NewWeighted(searchesAtOnce)}
	return []api.Route{
		{Pattern: "GET /{$}", Role: secure.Public, Handle: servePage("index.html")},
		{Pattern: "GET /history", Role: secure.Public, Handle: servePage("history.html")},
		{Pattern: "GET /assets/{name}", Role: secure.Public, Handle: serveAsset},
		{Pattern: "GET /page/view", Role: secure.Read, Handle: m.serveView},
		{Pattern: "GET /page/network", Role: secure.Read, Handle: m.serveNetwork},
		{Pattern: "GET /page/verdicts", Role: secure.Read, Handle: m.serveVerdicts},
		{Pattern: "GET /page/row", Role: secure.Read, Handle: m.serveRow},
		{Pattern: "GET /page/evidence", Role: secure.Read, Handle: m.serveEvidence},
	}
}

func servePage(name string) func(http.ResponseWriter, *http.Request) error {
	return func(w http.ResponseWriter, r *http.Request) error {
		r.SetPathValue("name", name)
		return serveAsset(w, r)
	}
}

func serveAsset(w http.ResponseWriter, r *http.Request) error {
	path := "assets/" + r.PathValue("name")
	if _, err := fs.Stat(assets, path); err != nil {
		return api.Errorf(api.CodeNotFound, "there is nothing at %q", r.URL.Path)
	}
	w.Header().Set("Content-Security-Policy", policy)
	http.ServeFileFS(w, r, assets, path)
	return nil
}
