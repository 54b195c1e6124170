package web

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

const (
	// readEvery paces the reading of verdicts, and readFor bounds one turn of it.
	// What does not fit is skipped: the page must never slow a node down.
	readEvery = 100 * time.Millisecond
	readFor   = 30 * time.Millisecond
	// idleAfter is how long verdicts are followed after the last request.
	idleAfter = 30 * time.Second
	// One view serves every open page for viewShare times as long as it took to
	// make, within these limits. A status holds up the detector, and a large
	// network's takes tens of milliseconds.
	viewShare       = 25
	shortestViewUse = 400 * time.Millisecond
	longestViewUse  = 3 * time.Second

	// statusLimit bounds the predicates that are painted as violated or uncertain now.
	statusLimit = 5000
	shownWait   = 2 * time.Second
	listedWaits = 20
	plottedSkew = 150
)

// monitor summarises the verdict stream while a page is open.
type monitor struct {
	backend api.Backend

	// building lets one request at a time make a view. It is taken before mu.
	building sync.Mutex
	view     *view
	expires  time.Time

	mu           sync.Mutex
	subscription api.Subscription
	asked, faded time.Time
	// skipped is when verdicts were last passed over, if ever.
	skipped time.Time
	rules   uint64
	network *network
	tally   tally
}

// view is all that the page shows at one moment.
type view struct {
	Status api.Status `json:"status"`
	// Taken is when the status was, in Unix milliseconds.
	Taken int64 `json:"taken_ms"`
	// Network changes when the graph does, and Edges paints it.
	Network string `json:"network"`
	Edges   []byte `json:"edges"`
	Chart   chart  `json:"chart"`
	Recent  []row  `json:"recent"`
	// CountedSince is set if the chart lacks verdicts published before it.
	CountedSince api.Time `json:"counted_since,omitempty"`
	Clocks       []clock  `json:"clocks"`
	// EpsilonNanos is Status.Epsilon as a number.
	EpsilonNanos int64 `json:"epsilon_ns"`
}

// clock is an api.Skew in nanoseconds.
type clock struct {
	Process  string `json:"process"`
	Lo       int64  `json:"lo"`
	Hi       int64  `json:"hi"`
	Exceeded bool   `json:"exceeded"`
}

func (m *monitor) serveView(w http.ResponseWriter, r *http.Request) error {
	api.WriteJSON(w, m.currentView(r.Context()))
	return nil
}

func (m *monitor) currentView(ctx context.Context) *view {
	m.building.Lock()
	defer m.building.Unlock()
	start := time.Now()
	if start.Before(m.expires) {
		return m.view
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	status := m.backend.Status(ctx, statusLimit)
	m.expires = time.Now().Add(min(max(viewShare*time.Since(start), shortestViewUse), longestViewUse))
	dropShortWaits(&status)

	m.mu.Lock()
	defer m.mu.Unlock()
	m.wake()
	v := &view{Edges: m.network.paint(&status), Chart: m.tally.chart(time.Now()), Recent: m.tally.rows(),
		Clocks: sampleClocks(status.Skew), EpsilonNanos: int64(status.Epsilon), Taken: start.UnixMilli()}
	if !m.skipped.IsZero() {
		v.CountedSince = api.Time(m.skipped.UnixNano())
	}
	status.Violated, status.Uncertain, status.Skew = nil, nil, nil
	status.Waiting = status.Waiting[:min(len(status.Waiting), listedWaits)]
	v.Status, v.Network = status.WithEmptyLists(), m.networkVersion()
	m.view = v
	return v
}

// dropShortWaits keeps the gaps between heartbeats from colouring a whole network.
func dropShortWaits(status *api.Status) {
	var long []api.Wait
	heldBack := 0
	for _, wait := range status.Waiting {
		if wait.NeverSeen || time.Duration(wait.For) >= shownWait {
			long, heldBack = append(long, wait), heldBack+wait.Predicates
		}
	}
	if len(long) < len(status.Waiting) {
		status.Waiting, status.Counts.Waiting = long, min(heldBack, status.Counts.Waiting)
	}
}

// sampleClocks orders the clocks, and thins them but for the ends and a few at fault.
func sampleClocks(skews []api.Skew) []clock {
	skews = slices.SortedFunc(slices.Values(skews), func(a, b api.Skew) int { return cmp.Compare(a.Lo/2+a.Hi/2, b.Lo/2+b.Hi/2) })
	clocks, stride := []clock{}, len(skews)/plottedSkew+1
	for i, s := range skews {
		if i%stride == 0 || i == len(skews)-1 || s.Exceeded && len(clocks) < plottedSkew {
			clocks = append(clocks, clock{s.Process, int64(s.Lo), int64(s.Hi), s.Exceeded})
		}
	}
	return clocks
}

func (m *monitor) networkVersion() string { return fmt.Sprintf("%d.%d", m.rules, len(m.network.edges)) }

func (m *monitor) serveNetwork(w http.ResponseWriter, _ *http.Request) error {
	var answer struct {
		Version string   `json:"version"`
		Names   []string `json:"names"`
		// Ends holds two indexes of Names for each edge.
		Ends      []int32 `json:"ends"`
		Truncated bool    `json:"truncated"`
	}
	m.mu.Lock()
	m.wake()
	n := m.network
	answer.Version, answer.Names, answer.Truncated, answer.Ends = m.networkVersion(), n.names, n.truncated, make([]int32, 0, 2*len(n.edges))
	for i := range n.edges {
		answer.Ends = append(answer.Ends, n.edges[i].ends[:]...)
	}
	m.mu.Unlock()
	api.WriteJSON(w, answer)
	return nil
}

// serveEdge gives the cursor of an edge's newest verdict.
func (m *monitor) serveEdge(w http.ResponseWriter, r *http.Request) error {
	a, b, cursor := r.FormValue("a"), r.FormValue("b"), ""
	m.mu.Lock()
	m.wake()
	if e := m.network.find(a, b); e != nil {
		cursor = e.cursor
	}
	m.mu.Unlock()
	if cursor == "" {
		return api.Errorf(api.CodeNotFound, "no violation or uncertainty between %s and %s has been seen since this page was opened", a, b)
	}
	api.WriteJSON(w, map[string]string{"cursor": cursor})
	return nil
}

// wake makes sure that the summary is being kept. The caller holds mu.
func (m *monitor) wake() {
	m.asked = time.Now()
	if set, version := m.backend.Rules(); m.network == nil || version.Version != m.rules {
		if m.network == nil {
			m.faded = m.asked
			go m.follow()
		}
		m.network, m.rules = newNetwork(set), version.Version
	}
	m.read()
	m.network.fade(time.Since(m.faded))
	m.faded = time.Now()
}

// follow reads verdicts until no page is open, and then frees the summary.
func (m *monitor) follow() {
	for idle := false; !idle; {
		time.Sleep(readEvery)
		m.mu.Lock()
		if idle = time.Since(m.asked) > idleAfter; idle {
			m.unsubscribe()
			m.network, m.tally, m.skipped = nil, tally{}, time.Time{}
		} else {
			m.read()
		}
		m.mu.Unlock()
	}
}

// read takes in new verdicts. It starts with the oldest, so that a small history
// is shown whole, and jumps to the end whenever it cannot keep up.
func (m *monitor) read() {
	if m.subscription == nil && !m.subscribe() {
		return
	}
	for start := time.Now(); time.Since(start) < readFor; {
		more, err := m.subscription.Read(m.add)
		if err != nil {
			break
		}
		if !more {
			return
		}
	}
	if m.skipped.IsZero() {
		// What was read is the oldest part of a long history, not the newest.
		m.tally = tally{}
		m.network.fade(time.Hour)
	}
	m.unsubscribe()
	m.skipped = time.Now()
	m.subscribe()
}

func (m *monitor) subscribe() bool {
	after := api.Now
	if m.skipped.IsZero() {
		after = ""
	}
	if subscription, err := m.backend.Subscribe(after, api.Filter{}.WithoutClear()); err == nil {
		m.subscription = subscription
	}
	return m.subscription != nil
}

func (m *monitor) unsubscribe() {
	if m.subscription != nil {
		m.subscription.Close()
		m.subscription = nil
	}
}

func (m *monitor) add(v *verdict.Verdict) {
	cursor, k := m.subscription.Cursor(), kindOf(v)
	m.tally.add(v, cursor)
	m.network.ring(v.Processes, func(e *edge) {
		e.heat[k]++
		e.cursor = cursor
	})
}
