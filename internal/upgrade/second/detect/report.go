package detect

import (
	"cmp"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// noticeableWait is the silence from which a wait is reported.
// Where little happens, heartbeats may be slow, and quietWait counts instead.
const noticeableWait, quietWait = 250 * time.Millisecond, 2 * time.Second

// Report is a snapshot of a detector for people to read.
type Report struct {
	// Violated counts the predicates that are violated now, of which Proven are
	// proven, and Stalled those that wait for a process in Waits.
	Predicates, Violated, Proven, Uncertain, Stalled int
	// Likely counts the violated ones that are likely and not proven.
	Likely int
	// Troubled lists predicates that are violated or uncertain now. The limit holds
	// for each status, certainty and likelihood, so that many of one hide none of another.
	Troubled []Standing
	listed   map[Standing]int
	// Waits lists the processes that are waited for, longest first.
	Waits []Wait
	// Clocks lists the newest bounds of each process that has any.
	Clocks    []ClockBounds
	Processes int
}

// Standing is a predicate's condition at the end of its decided time.
type Standing struct {
	*verdict.Predicate
	Status     verdict.Status
	Reason     verdict.Reason
	Proven     bool
	Likelihood verdict.Likelihood
	Message    string
	// Since is when a violation began.
	Since int64
}

// Wait says that predicates need more events from a process.
type Wait struct {
	Process    string
	Silence    time.Duration
	Predicates int
	// Unseen says that the process has never saved an event, and Closed that its
	// last incarnation has ended.
	Unseen, Closed bool
}

// ClockBounds limits a process's clock minus the time in which verdicts are given.
type ClockBounds struct {
	Process string
	event.Range
}

// Report describes the detector, with a limit on Troubled and on
// Waits. Its cost grows with the number of predicates.
func (d *Detector) Report(limit int) Report {
	r := Report{Processes: len(d.store.Saving()), listed: map[Standing]int{}}
	waiting := make([]int, len(d.store.Tracks))
	for p := range d.live {
		stalled := false
		for t := range p.awaited {
			if !t.Silenced() && t.Silence() >= noticeableWait && (!p.dozing || t.Silence() >= quietWait) {
				waiting[t.Index]++
				stalled = true
			}
		}
		if p.belated() || p.parked {
			continue
		}
		if r.Predicates++; stalled {
			r.Stalled++
		}
		r.count(p, limit)
	}
	for j := range d.joins {
		if j.until == forever || !slices.ContainsFunc(d.rules, func(later *rule) bool { return later.name == j.rule.name }) {
			j.report(&r, waiting)
		}
	}
	for i, t := range d.store.Tracks {
		if _, begun := t.Info(); waiting[i] > 0 {
			r.Waits = append(r.Waits, Wait{t.Name, t.Silence(), waiting[i], !begun, t.Closed()})
		}
		if bounds, ok := t.LatestBounds(); ok {
			r.Clocks = append(r.Clocks, ClockBounds{t.Name, bounds})
		}
	}
	slices.SortStableFunc(r.Waits, func(a, b Wait) int { return cmp.Compare(b.Silence, a.Silence) })
	r.Waits = r.Waits[:min(len(r.Waits), limit)]
	return r
}

func (r *Report) count(p *predicate, limit int) {
	c := p.current
	switch {
	case p.fold != nil && (p.fold.Likelihood() != verdict.Unlikely || c.status != verdict.Violated):
		c = condition{status: verdict.Violated, proven: p.fold.Proven, estimate: estimate{p.fold.Overlap, p.fold.Estimated}}
	case c.status == verdict.Clear && p.span.status == verdict.Uncertain:
		c = p.span
	}
	switch c.status {
	case verdict.Clear:
		return
	case verdict.Uncertain:
		r.Uncertain++
	case verdict.Violated:
		if r.Violated++; c.proven {
			r.Proven++
		} else if c.likelihood() == verdict.Likely {
			r.Likely++
		}
	}
	kind := Standing{Status: c.status, Proven: c.proven, Likelihood: c.likelihood()}
	if r.listed[kind] < limit {
		r.listed[kind]++
		r.Troubled = append(r.Troubled, Standing{p.name, c.status, c.reason, c.proven, kind.Likelihood, c.message, p.lastFrom})
	}
}
