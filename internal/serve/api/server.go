package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/model/clusterid"
	"github.com/skewmon/skewmon/internal/model/grant"
)

const (
	defaultStatusLimit = 100
	maxStatusLimit     = 100_000
	readyPoll          = 5 * time.Millisecond
	// electionWait is how long a request waits for the node to become ready.
	electionWait = 2 * time.Second
	// discardWait is how long the body of a refused request is read.
	discardWait = 5 * time.Second
	// statusWait is how long a status waits for recent writes to be applied.
	statusWait = 250 * time.Millisecond
)

// Options configure the handler. The zero value suits a loopback node.
type Options struct {
	// Credentials, if not nil, make every route demand a token for its role.
	Credentials *secure.Node
	// Grants returns what a team's token allows, or nil if it is none. It fails if it cannot tell.
	Grants func(token string) (*grant.Grant, error)
	// AnyHost accepts any Host header. Set it if the node listens beyond loopback.
	AnyHost bool
	// Cluster returns the node's cluster, or 0 while it has none.
	Cluster func() clusterid.ID
	// Registry is served at /metrics, and gains the handler's own metrics.
	Registry *prometheus.Registry
	// Routes are served beside the built-in ones, behind the same guards.
	Routes []Route
}

// Route is one kind of request.
type Route struct {
	// Pattern is as for http.ServeMux, such as "GET /v1/explain".
	Pattern string
	Role    secure.Role
	// Handle returns an error only if it has written nothing. The error is then
	// answered as by WriteError.
	Handle func(http.ResponseWriter, *http.Request) error
	// Parameters are all that it takes in the query, if its path is under /v1/.
	Parameters []string
}

type server struct {
	backend Backend
	options Options
	mux     *http.ServeMux
	uploads uploads
	// streams counts the answers of events or verdicts in progress.
	streams atomic.Int64

	exports, chunkAnswers atomic.Int64
	feeds                 *feeds
	stalls                stalls
	repeats               repeats

	refusals                  *prometheus.CounterVec
	savedEvents, sentVerdicts prometheus.Counter
	uploadBytes               prometheus.Gauge
	// parsing is held while rules are parsed or merged.
	parsing sync.Mutex
}

// New returns the handler of all HTTP requests.
func New(backend Backend, options Options) http.Handler {
	if options.Registry == nil {
		options.Registry = prometheus.NewRegistry()
	}
	if options.Grants == nil {
		options.Grants = func(string) (none *grant.Grant, _ error) { return none, nil }
	}
	if options.Cluster == nil {
		options.Cluster = func() clusterid.ID { return 0 }
	}
	s := &server{backend: backend, options: options, mux: http.NewServeMux(), uploads: uploads{byTeam: map[*grant.Grant]int64{}}}
	s.feeds = newFeeds(backend)
	s.registerMetrics(promauto.With(options.Registry))
	metrics := promhttp.HandlerFor(options.Registry, promhttp.HandlerOpts{})
	for _, route := range slices.Concat([]Route{
		{"POST /v1/events", secure.Send, s.postEvents, []string{HistoryParameter}},
		{"GET /v1/events", secure.Read, s.getEvents, []string{"process", "from", "to", "incarnation", "seq", "retained"}},
		{"GET /v1/verdicts", secure.Read, s.getVerdicts, []string{"follow", "after", "from", "to", "rule", "process", "status", "certainty", "likely", "progress", "waited", "shard"}},
		{"GET /v1/status", secure.Read, s.getStatus, []string{"limit"}},
		{"GET /v1/rules", secure.Read, s.getRules, []string{"set", "version"}},
		{"GET /v1/rules/status", secure.Read, s.getRuleStatus, []string{"limit"}},
		{"PUT /v1/rules", secure.Apply, s.putRules, []string{"from", "if_version", "without_shard", "set", "dry_run"}},
		{"GET /healthz", secure.Public, getHealth, nil},
		{"GET /readyz", secure.Public, s.getReady, nil},
		{"GET /metrics", secure.Read, func(w http.ResponseWriter, r *http.Request) error {
			metrics.ServeHTTP(w, r)
			return nil
		}, nil},
		{"/", secure.Public, s.noRoute, nil},
	}, s.historyRoutes(), options.Routes) {
		s.mux.HandleFunc(route.Pattern, func(w http.ResponseWriter, r *http.Request) { s.serve(route, w, r) })
	}
	return s.mux
}

func (s *server) registerMetrics(auto promauto.Factory) {
	s.refusals = auto.NewCounterVec(prometheus.CounterOpts{Name: "skewmon_http_errors_total", Help: "HTTP requests answered with an error."}, []string{"code"})
	s.savedEvents = auto.NewCounter(prometheus.CounterOpts{Name: "skewmon_http_events_total", Help: "Events acknowledged over HTTP."})
	s.sentVerdicts = auto.NewCounter(prometheus.CounterOpts{Name: "skewmon_http_verdicts_total", Help: "Verdicts written to HTTP readers."})
	s.uploadBytes = auto.NewGauge(prometheus.GaugeOpts{Name: "skewmon_http_upload_bytes", Help: "Bytes of request bodies in progress."})
	auto.NewGaugeFunc(prometheus.GaugeOpts{Name: "skewmon_http_streams", Help: "Answers of events or verdicts in progress."},
		func() float64 { return float64(s.streams.Load()) })
}

func (s *server) serve(route Route, w http.ResponseWriter, r *http.Request) {
	w.Header().Set(VersionHeader, "1")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	if r.ContentLength != 0 {
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(uploadTimeout)) // Not every writer has deadlines.
	}
	own := s.nameCluster(w)
	r, err := s.guard(route.Role, r)
	if err == nil && strings.Contains(route.Pattern, " /v1/") {
		err = checkParameters(r, route.Parameters)
	}
	if err == nil {
		err = s.checkCluster(own, w, r)
	}
	if err == nil {
		err = route.Handle(w, r)
	}
	if err != nil {
		s.refusals.WithLabelValues(string(classify(err).Code)).Inc()
		refuse(w, r, err)
	}
}

// refuse answers at once, and then discards the rest of the body for a while.
// Many clients read nothing until they have sent everything, and would otherwise
// see a broken connection in place of the reason.
func refuse(w http.ResponseWriter, r *http.Request, err error) {
	control := http.NewResponseController(w)
	if r.ContentLength == 0 || control.EnableFullDuplex() != nil {
		WriteError(w, err)
		return
	}
	w.Header().Set("Connection", "close")
	WriteError(w, err)
	if errors.Join(control.Flush(), control.SetReadDeadline(time.Now().Add(discardWait))) == nil {
		_, _ = io.Copy(io.Discard, r.Body)
	}
}

// noRoute tells a wrong method from a wrong path, in JSON like every error.
func (s *server) noRoute(w http.ResponseWriter, r *http.Request) error {
	var allowed []string
	for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodPut} {
		if _, pattern := s.mux.Handler(&http.Request{Method: method, URL: r.URL}); pattern != "/" {
			allowed = append(allowed, method)
		}
	}
	if len(allowed) == 0 {
		return Errorf(CodeNotFound, "there is nothing at %q", r.URL.Path)
	}
	w.Header().Set("Allow", strings.Join(allowed, ", "))
	return Errorf(CodeBadMethod, "%q takes %s", r.URL.Path, strings.Join(allowed, " or "))
}

// getHealth asks nothing of the backend, since a restart cures neither a lost quorum nor a backlog.
func getHealth(w http.ResponseWriter, _ *http.Request) error {
	_, _ = io.WriteString(w, "alive\n")
	return nil
}

func (s *server) getReady(w http.ResponseWriter, _ *http.Request) error {
	if err := s.backend.Ready(); err != nil {
		// Probes know only 503, whatever the cause.
		w.Header().Set("Retry-After", "1")
		writeJSON(w, http.StatusServiceUnavailable, notReady(err))
		return nil
	}
	_, _ = io.WriteString(w, "ready\n")
	return nil
}

// notReady gives a code to a reason that has none.
func notReady(reason error) *Error {
	e := classify(reason)
	if e.Code == CodeInternal {
		e.Code = CodeNoQuorum
	}
	return e
}

// Impaired is why a node that still takes requests is not ready.
type Impaired struct{ Reason error }

func (e Impaired) Error() string { return e.Reason.Error() }
func (e Impaired) Unwrap() error { return e.Reason }

// Starting is why a node is not ready whose replicas have yet to catch up, and so to learn where their verdicts end.
type Starting struct{ Reason error }

func (e Starting) Error() string { return e.Reason.Error() }
func (e Starting) Unwrap() error { return e.Reason }

// readable returns nil if the node is in touch with the cluster, even if it
// cannot save more.
func (s *server) readable() error {
	if err := s.backend.Ready(); err != nil && !errors.As(err, new(Impaired)) && notReady(err).Code == CodeNoQuorum {
		return notReady(err)
	}
	return nil
}

// awaitReadable rides out an election.
func (s *server) awaitReadable(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, electionWait)
	defer cancel()
	for {
		if err := s.readable(); err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(readyPoll)
	}
}

// sync makes a read see every write that was acknowledged before it.
func (s *server) sync(ctx context.Context) error {
	if err := s.awaitReadable(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, QuorumTimeout)
	defer cancel()
	return s.backend.Sync(ctx)
}

func (s *server) getStatus(w http.ResponseWriter, r *http.Request) error {
	q := parseQuery(r)
	limit := q.number("limit", defaultStatusLimit)
	if q.err != nil {
		return q.err
	}
	WriteJSON(w, s.status(r.Context(), limit).WithEmptyLists())
	return nil
}

func (s *server) status(asked context.Context, limit uint64) Status {
	ctx, cancel := context.WithTimeout(asked, statusWait)
	defer cancel()
	if s.readable() == nil {
		_ = s.backend.Sync(ctx) // A stale status is better than none.
	}
	ctx, cancel = context.WithTimeout(asked, QuorumTimeout)
	defer cancel()
	return s.backend.Status(ctx, int(min(limit, maxStatusLimit)))
}
