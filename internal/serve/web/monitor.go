package web

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

const (
	// readEvery paces the reading of verdicts, and readFor bounds one turn of it.
	// What turnsBehind turns do not catch up with is skipped: the page must never slow a node down.
	readEvery   = 100 * time.Millisecond
	readFor     = 30 * time.Millisecond
	turnsBehind = 10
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
	plottedSkew = 150
	namedSlow   = 3
)

// monitor summarises the verdict stream while a page is open.
type monitor struct {
	backend   Backend
	searching *semaphore.Weighted

	// building lets one request at a time make a view. It is taken before mu.
	building sync.Mutex
	view     *view
	expires  time.Time
	plan     plan

	mu           sync.Mutex
	subscription api.Subscription
	asked, faded time.Time
	// skipped is when verdicts were last passed over, if ever.
	skipped time.Time
	reading stage
	// resume is the cursor for the next subscription.
	resume string
	// behind counts the turns in a row that have not reached the end.
	behind    int
	network   *network
	tally     tally
	witnesses witnesses
}

// stage is which verdicts a monitor is reading.
type stage uint8

const (
	wholeHistory stage = iota
	chartsMinutes
	news
)

// view is all that the page shows at one moment.
type view struct {
	Status api.Status `json:"status"`
	// whole is Status before its lists were dropped, and taken is when it was asked for.
	whole     *api.Status
	taken     time.Time
	witnesses witnesses
	// Network changes when the graph does. Edges paints it, and Awaited indexes its names.
	Network string  `json:"network"`
	Edges   []byte  `json:"edges"`
	Chart   chart   `json:"chart"`
	Awaited []int32 `json:"awaited"`
	// CountedSince is set if the chart lacks verdicts published before it.
	CountedSince api.Time `json:"counted_since,omitempty"`
	Clocks       []clock  `json:"clocks"`
	// Skewed names the clocks that may be why a predicate is uncertain for skew. They need not be measured.
	Skewed []string `json:"skewed"`
	// Slowest has the first few of the SlowCount clocks that may be slow. Lo says by how much.
	Slowest   []clock `json:"slowest"`
	SlowCount int     `json:"slow_count"`
	// Rules and Unread are those of Status.
	Rules  []api.RuleStatus `json:"rules"`
	Unread api.Unread       `json:"unread"`
	// EpsilonNanos is Status.Epsilon as a number.
	EpsilonNanos int64 `json:"epsilon_ns"`
}

// chosenView adds what differs between the pages that share a view.
type chosenView struct {
	*view
	Age   int64          `json:"age_ms"`
	Now   list[row]      `json:"now"`
	Last  list[row]      `json:"last"`
	Waits list[api.Wait] `json:"waits"`
}

// clock is an api.Skew in nanoseconds.
type clock struct {
	Process  string `json:"process"`
	Lo       int64  `json:"lo"`
	Hi       int64  `json:"hi"`
	Exceeded bool   `json:"exceeded"`
}

func (m *monitor) serveView(w http.ResponseWriter, r *http.Request) error {
	v, chosen := m.currentView(r.Context()), readChoice(r)
	api.WriteJSON(w, chosenView{v, time.Since(v.taken).Milliseconds(), chosen.now(v), chosen.last(v), chosen.waits(v.whole)})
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
	m.plan = m.nextPlan(ctx)
	culprits, skewed := m.culprits(ctx, &status, m.plan.rules), m.skewed(ctx, &status)
	m.expires = time.Now().Add(min(max(viewShare*time.Since(start), shortestViewUse), longestViewUse))
	dropShortWaits(&status)

	m.mu.Lock()
	defer m.mu.Unlock()
	m.wake()
	m.network = m.network.following(m.plan)
	cited := m.witnesses.with(culprits)
	v := &view{
		Status: status, whole: &status, taken: start, witnesses: cited,
		Edges: m.network.paint(&status, cited), Awaited: m.network.awaited(&status),
		Chart: m.tally.chart(time.Now()), Clocks: sampleClocks(status.Skew), Skewed: skewed, EpsilonNanos: int64(status.Epsilon),
		Slowest: slowest(status.SlowClocks), SlowCount: len(status.SlowClocks),
		Rules: append([]api.RuleStatus{}, status.ByRule...), Unread: api.Unread{Count: status.Unread.Count, Processes: firstFew(status.Unread.Processes)},
	}
	if !m.skipped.IsZero() {
		v.CountedSince = api.Time(m.skipped.UnixNano())
	}
	v.Status.Violated, v.Status.LastViolated, v.Status.Uncertain, v.Status.Skew, v.Status.Waiting = nil, nil, nil, nil, nil
	v.Status.SlowClocks, v.Status.Doubted = nil, firstFew(status.Doubted)
	v.Status, v.Network = v.Status.WithEmptyLists(), m.network.version()
	m.view = v
	return v
}

// nextPlan keeps the members that it knew while some shard cannot list its own.
func (m *monitor) nextPlan(ctx context.Context) plan {
	set, _ := m.backend.RulesInForce()
	if !hasPatterns(set) {
		return plan{rules: set}
	}
	members, err := m.backend.Running(ctx)
	if err != nil {
		members = slices.Compact(slices.Sorted(slices.Values(slices.Concat(members, m.plan.members))))
	}
	return plan{set, members}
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

func firstFew[T any](list []T) []T { return append([]T{}, list[:min(len(list), namedSlow)]...) }

func slowest(slow []api.SlowClock) []clock {
	clocks := []clock{}
	for _, s := range firstFew(slow) {
		clocks = append(clocks, clock{Process: s.Process, Lo: -int64(s.By)})
	}
	return clocks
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

func (m *monitor) serveNetwork(w http.ResponseWriter, r *http.Request) error {
	m.currentView(r.Context())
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
	answer.Version, answer.Names, answer.Truncated, answer.Ends = n.version(), n.names, n.truncated, make([]int32, 0, 2*len(n.edges))
	for i := range n.edges {
		answer.Ends = append(answer.Ends, n.edges[i].ends[:]...)
	}
	m.mu.Unlock()
	api.WriteJSON(w, answer)
	return nil
}

// wake makes sure that the summary is being kept. The caller holds mu.
func (m *monitor) wake() {
	m.asked = time.Now()
	if m.network == nil {
		m.network, m.faded, m.witnesses = newNetwork(plan{}), m.asked, witnesses{}
		go m.follow()
	}
	m.read()
}

// follow reads verdicts until no page is open, and then frees the summary.
func (m *monitor) follow() {
	for idle := false; !idle; {
		time.Sleep(readEvery)
		m.mu.Lock()
		if idle = time.Since(m.asked) > idleAfter; idle {
			m.unsubscribe()
			m.network, m.tally, m.witnesses = nil, tally{}, nil
			m.skipped, m.reading, m.resume = time.Time{}, wholeHistory, ""
		} else {
			m.read()
		}
		m.mu.Unlock()
	}
}

// read takes in new verdicts. It starts with the oldest, so that a small history is shown whole. Of a longer
// one it reads the chart's minutes, and it jumps to the end whenever it cannot keep up.
func (m *monitor) read() {
	if elapsed := time.Since(m.faded); elapsed >= shortestViewUse {
		m.network.fade(elapsed)
		m.faded = m.faded.Add(elapsed)
	}
	if m.subscription == nil && !m.subscribe() {
		return
	}
	for start := time.Now(); time.Since(start) < readFor; {
		more, err := m.subscription.Read(m.add)
		if err != nil {
			m.behind = turnsBehind
			break
		}
		if !more {
			if m.reading == chartsMinutes {
				// What comes next may be about any time.
				m.resume = m.subscription.Cursor()
				m.unsubscribe()
			}
			m.reading, m.behind = news, 0
			return
		}
	}
	if m.behind++; m.reading != wholeHistory && m.behind < turnsBehind {
		return
	}
	m.unsubscribe()
	if m.behind = 0; m.reading == wholeHistory {
		// What was read is the oldest part of a long history, not the newest.
		m.reading, m.tally, m.witnesses = chartsMinutes, tally{}, witnesses{}
	} else {
		m.skip()
	}
	m.subscribe()
}

func (m *monitor) skip() { m.reading, m.resume, m.skipped = news, api.Now, time.Now() }

func (m *monitor) subscribe() bool {
	filter := api.Filter{}.WithoutClear()
	if m.reading == chartsMinutes {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		window, _, err := m.backend.Window(ctx, filter, past.Between(m.asked.Add(-chartSeconds*time.Second).UnixNano(), past.Latest))
		if err == nil {
			filter.Window = window
		} else {
			m.skip()
		}
	}
	if subscription, err := m.backend.Subscribe(m.resume, filter); err == nil {
		m.subscription = subscription
	} else if m.reading != wholeHistory {
		m.skip()
	}
	return m.subscription != nil
}

func (m *monitor) unsubscribe() {
	if m.subscription != nil {
		m.subscription.Close()
		m.subscription = nil
	}
}

// add takes a new verdict to be news whatever time it is about, as in a replayed trace. One that
// was kept arrived in its own time, unless that is too long ago for it to be kept.
func (m *monitor) add(v *verdict.Verdict) {
	var age time.Duration
	arrived := m.asked
	if m.reading != news {
		age = m.asked.Sub(time.Unix(0, max(v.From, v.To))).Abs()
		if age/2 < m.backend.Retention() {
			arrived = time.Unix(0, v.From)
		}
	}
	m.tally.add(v, arrived)
	m.network.warm(v, age)
	m.witnesses.note(v)
}
