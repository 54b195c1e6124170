package verify

import (
	"context"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

const (
	// memory is how far behind a predicate's progress its senders' past is kept.
	// It covers the wait for a relay, so that chains of messages can be followed.
	memory = int64(7 * time.Second)
	// patience is how long past its deadline a predicate's past is still kept.
	patience = int64(30 * time.Second)
)

// arrival is one line of the verdict stream.
type arrival struct {
	line []byte
	at   int64
	*verdict.Verdict
}

// checker compares the verdict stream with the record, a round at a time.
type checker struct {
	// mu is held while the record changes or is checked.
	mu sync.Mutex
	*record
	timeline *timeline
	// slack is how far a verdict's label may lie from true time.
	slack int64
	// towers counts the processes that use the SDK. They come first.
	towers     int
	predicates []*predicate
	byKey      map[string]*predicate
	// changes has the time in which the shards took each change of rules. changing says that one more is not yet known.
	changes  []window
	changing bool
	// upgrades says that the first verdicts may be an earlier release's.
	upgrades bool
	// periods and now are fixed for one round.
	periods periods
	now     int64
}

func predicateKey(rule string, processes []string) string {
	rule, _, _ = strings.Cut(rule, "/via/")
	return rule + " " + strings.Join(slices.Sorted(slices.Values(processes)), " ")
}

func newChecker(w *workload, found *findings, t *timeline, slack time.Duration, start int64) *checker {
	c := &checker{record: newRecord(w.names, found), timeline: t, slack: int64(slack), towers: len(w.graph.Names), byKey: map[string]*predicate{}}
	add := func(rule string, t *threshold, members ...int) {
		p := &predicate{
			checker: c, members: members, threshold: t, wide: rule == wideRule, progress: start,
			cursors: make([]int, len(members)), reported: map[citation]int64{}, reportedEarlier: map[citation]int64{}, behindFence: map[citation]bool{}, relayed: map[citation]*relayed{}, viaFrom: map[string]int64{},
		}
		p.key = predicateKey(rule, w.namesOf(members))
		c.predicates, c.byKey[p.key] = append(c.predicates, p), p
	}
	for _, e := range w.edges {
		add(pairRule, nil, e[0], e[1])
	}
	add(wideRule, nil, w.group...)
	for _, r := range w.thresholds {
		r.predicates(func(members []int, t *threshold) { add(r.name, t, members...) })
	}
	return c
}

// lastLabel is how long after a violation's end its verdict may still be dated.
func (c *checker) lastLabel() int64 { return 2*c.slack + coarsest }

// inParallel calls f for each index below n, on all cores.
func inParallel(n int, f func(i int)) {
	var wg sync.WaitGroup
	share := max(n/min(runtime.GOMAXPROCS(0), 8)+1, 64)
	for first := 0; first < n; first += share {
		wg.Go(func() {
			for i := first; i < min(first+share, n); i++ {
				f(i)
			}
		})
	}
	wg.Wait()
}

// round checks the verdicts that arrived before now. The record must hold all
// that happened before now, and the caller must hold the lock.
func (c *checker) round(arrivals []arrival, now int64) {
	c.now, c.periods = now, c.timeline.since(c.oldest()-2*aftermath)
	owners := make([]*predicate, len(arrivals))
	inParallel(len(arrivals), func(i int) { owners[i] = c.parse(&arrivals[i]) })
	for i, p := range owners {
		if p != nil {
			p.inbox = append(p.inbox, &arrivals[i])
		}
	}
	inParallel(len(c.predicates), func(i int) { c.predicates[i].round() })
	c.forget()
}

// parse returns the predicate that a line is about, if it is one of this run's.
func (c *checker) parse(a *arrival) *predicate {
	var err error
	if a.Verdict, _, err = jsonl.ParseVerdict(a.line); err != nil {
		c.findings.broken(P4, "unreadable verdict (%v): %s", err, a.line)
		return nil
	}
	p := c.byKey[predicateKey(a.Rule, a.Processes)]
	if p == nil && slices.ContainsFunc(a.Processes, func(name string) bool { return c.byName[name] != nil }) {
		c.findings.broken(P2, "verdict on a predicate that the rules do not have: %s", a.line)
	}
	return p
}

func (c *checker) oldest() int64 {
	oldest := c.now
	for _, p := range c.predicates {
		oldest = min(oldest, p.needs())
		for _, r := range p.relayed {
			oldest = min(oldest, r.began)
		}
	}
	return oldest
}

// forget drops what no predicate needs any more, and notes what verdicts cited.
func (c *checker) forget() {
	needs := slices.Repeat([]int64{c.now}, len(c.processes))
	for _, p := range c.predicates {
		for _, m := range p.members {
			needs[m] = min(needs[m], p.needs())
		}
		for _, e := range p.cited {
			s := &c.processes[e.process].streams[e.stream]
			s.cited = max(s.cited, e.seq)
		}
		p.cited = p.cited[:0]
	}
	for i, p := range c.processes {
		p.forget(needs[i] - memory)
	}
}

// decidedThrough reports whether every predicate that has not been given up is
// decided up to a true time, and owes no violation from before it.
func (c *checker) decidedThrough(at int64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !slices.ContainsFunc(c.predicates, func(p *predicate) bool { return !p.abandoned && (p.progress < at || p.awaitsRelay(at)) })
}

// Tally counts what a run saw.
type Tally struct {
	Proven   int64 `json:"proven"`
	Possible int64 `json:"possible"`
	// Via counts violations that came after a wait for a relay, and Folded
	// the verdicts that stood for several.
	Via    int64 `json:"via"`
	Folded int64 `json:"folded"`
	// Counted and Lasting count the violations of counts and sums, and of rules with `for`.
	Counted int64 `json:"counted"`
	Lasting int64 `json:"lasting"`
	// Uncertain sums the predicates' uncertain time in seconds, by reason.
	Uncertain map[string]float64 `json:"uncertain_seconds"`
	// Unsaved and InDoubt count true violations that needed no report, since a
	// crash lost their events or they lay in an uncertain or folded span.
	Unsaved int64 `json:"unsaved"`
	InDoubt int64 `json:"in_doubt"`
	// Slowest is the longest that a violation took, in seconds, from when it
	// began or its processes were reachable again.
	Slowest float64 `json:"slowest_seconds"`
}

func (c *checker) tally() Tally {
	c.mu.Lock()
	defer c.mu.Unlock()
	sum := Tally{Uncertain: map[string]float64{}}
	for _, p := range c.predicates {
		t := &p.tally
		sum.Proven, sum.Possible, sum.Via, sum.Folded = sum.Proven+t.Proven, sum.Possible+t.Possible, sum.Via+t.Via, sum.Folded+t.Folded
		sum.Unsaved, sum.InDoubt, sum.Slowest = sum.Unsaved+t.Unsaved, sum.InDoubt+t.InDoubt, max(sum.Slowest, t.Slowest)
		sum.Counted, sum.Lasting = sum.Counted+t.Counted, sum.Lasting+t.Lasting
		for reason, d := range p.uncertain {
			if d > 0 {
				sum.Uncertain[verdict.Reason(reason).String()] += d.Seconds()
			}
		}
	}
	return sum
}

// takeSlowest returns the longest that a violation has taken since the last call.
func (c *checker) takeSlowest() (slowest time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range c.predicates {
		slowest, p.slowestLately = max(slowest, p.slowestLately), 0
	}
	return slowest
}

// checkedThrough is the true time of the last round.
func (c *checker) checkedThrough() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.now
}

// acknowledged counts the events that have been acknowledged.
func (c *checker) acknowledged() (count uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range c.processes {
		for _, s := range p.streams {
			count += uint64(s.acked)
		}
	}
	return count
}

// sentBy waits for the record to reach a true time, and returns each process's newest event.
func (c *checker) sentBy(ctx context.Context, at int64) []eventID {
	waitFor(ctx, recoveryLimit, func() bool { return c.checkedThrough() > at })
	c.mu.Lock()
	defer c.mu.Unlock()
	var newest []eventID
	for _, p := range c.processes {
		if n := len(p.streams) - 1; n >= 0 {
			newest = append(newest, eventID{p.id, uint16(n), p.streams[n].sent})
		}
	}
	return newest
}

// unacknowledged names a process whose event among these is not acknowledged, if any.
func (c *checker) unacknowledged(events []eventID) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, e := range events {
		if p := c.processes[e.process]; p.streams[e.stream].acked < e.seq && !p.ended(e) {
			return p.name
		}
	}
	return ""
}
