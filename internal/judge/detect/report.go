package detect

import (
	"cmp"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// noticeableWait is the silence from which a wait is reported.
// Where little happens, heartbeats may be slow, and quietWait counts instead.
const noticeableWait, quietWait = 250 * time.Millisecond, 2 * time.Second

// longSilence is the silence of a process after which its predicates' conditions are no longer taken for the present.
const longSilence = 5 * time.Second

// Report is a snapshot of a detector for people to read.
type Report struct {
	// Violated counts the predicates that are violated now, of which Proven are
	// proven, and Stalled those that wait for a process in Waits.
	Predicates, Violated, Proven, Uncertain, Stalled int
	// Likely counts the violated ones that are likely and not proven.
	Likely int
	// Lapsed counts those that were violated when last known, and are not among Violated.
	Lapsed int
	// Troubled lists predicates that are violated, lapsed or uncertain. The limit holds
	// for each status, certainty and likelihood, so that many of one hide none of another.
	Troubled []Standing
	listed   map[Standing]int
	// Grouped names the `all` rules that have a group to judge. One may do so for long before its first verdict.
	Grouped []string
	// BrieflyClear has, for such a rule, the start of the newest clear time that got no verdict because its set of members was brief.
	BrieflyClear map[string]int64
	// Waits lists the processes that are waited for, longest first.
	Waits []Wait
	// Clocks lists the newest bounds of each running process that has any.
	Clocks []ClockBounds
	// SlowClocks lists the running processes whose clocks may be slow by over epsilon.
	SlowClocks []SlowClock
	// Running counts those of Processes that have not ended, and are not copies.
	Processes, Running int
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
	// Silence is the longest of its processes', if that is at least longSilence. A violation has
	// then lapsed, and is known to have held up to Until.
	Silence time.Duration
	Until   int64
}

// Wait says that predicates need more events from a process.
type Wait struct {
	Process    string
	Silence    time.Duration
	Predicates int
	// Doubtful is how many counts go on without it. They are not among Predicates.
	Doubtful int
	// Unseen says that the process has never saved an event, and Closed that its
	// last incarnation has ended.
	Unseen, Closed bool
	// Stuck says that it does send, but that its events have got no further in time for as long as Silence.
	// Sending says that it has done so just now.
	Stuck, Sending bool
}

// ClockBounds limits a process's clock minus the time in which verdicts are given.
type ClockBounds struct {
	Process string
	event.Range
}

// SlowClock is one that nothing measures, and whose events have never arrived sooner than By after their readings.
type SlowClock struct {
	Process string
	By      int64
}

// Report describes the detector, with a limit on Troubled and on
// Waits. Its cost grows with the number of predicates.
func (d *Detector) Report(limit int) Report {
	r := Report{Processes: len(d.store.Saving()), listed: map[Standing]int{}, BrieflyClear: map[string]int64{}}
	waiting, doubtful := make([]int, len(d.store.Tracks)), map[*track.Track]int{}
	for p := range d.live {
		if d.lingers(p) {
			continue
		}
		silent := d.silentAmong(p)
		for _, t := range silent {
			waiting[t.Index]++
		}
		if p.belated() || p.parked {
			continue
		}
		if p.rule.over == rules.All && !d.outlived(p.lastVersion()) {
			r.addGroup(p)
		}
		d.countDoubtful(p, doubtful)
		if r.Predicates++; len(silent) > 0 {
			r.Stalled++
		}
		d.count(&r, p, limit)
	}
	for j := range d.joins {
		if j.until == forever || !slices.ContainsFunc(d.rules, func(later *rule) bool { return later.name == j.rule.name }) {
			j.report(&r, waiting)
			d.reportTrouble(&r, j, limit)
		}
	}
	for i, t := range d.store.Tracks {
		_, begun := t.Info()
		if waiting[i]+doubtful[t] > 0 {
			r.Waits = append(r.Waits, Wait{t.Name, t.Standstill(), waiting[i], doubtful[t], !begun, t.Closed(), t.Stuck(), t.Silence() < noticeableWait})
		}
		if !begun || t.Closed() {
			continue
		}
		if !d.copied(t) {
			r.Running++
		}
		if bounds, ok := t.LatestBounds(); ok {
			r.Clocks = append(r.Clocks, ClockBounds{t.Name, bounds})
		}
		if by := t.MayBeSlow(); by != 0 {
			r.SlowClocks = append(r.SlowClocks, SlowClock{t.Name, by})
		}
	}
	slices.SortStableFunc(r.Waits, func(a, b Wait) int { return cmp.Compare(b.Silence, a.Silence) })
	r.Waits = r.Waits[:min(len(r.Waits), limit)]
	return r
}

func (r *Report) addGroup(p *predicate) {
	r.Grouped = append(r.Grouped, p.rule.name)
	if w, all := p.body.(*wide); all && w.roster != nil && w.roster.brieflyClear > r.BrieflyClear[p.rule.name] {
		r.BrieflyClear[p.rule.name] = w.roster.brieflyClear
	}
}

// silentAmong lists the processes whose silence holds p up. An `all` rule waits for its slowest member, and will then wait for the next.
func (d *Detector) silentAmong(p *predicate) (silent []*track.Track) {
	for t := range p.awaited {
		if d.misses(p, t) && !p.goesOnWithout(t) {
			silent = append(silent, t)
		}
	}
	w, all := p.body.(*wide)
	if !all || len(silent) == 0 || p.relay != nil {
		return silent
	}
	for _, m := range w.members {
		if t := m.track; !m.left() && !m.passed && !t.Silenced() && t.Standstill() >= quietWait && (!m.begun || m.label < p.until) && !p.waitsFor(t) {
			silent = append(silent, t)
		}
	}
	return silent
}

// countDoubtful adds one for each process that a count goes on without.
func (d *Detector) countDoubtful(p *predicate, doubtful map[*track.Track]int) {
	for t := range p.passedMembers {
		if d.misses(p, t) {
			doubtful[t]++
		}
	}
}

// misses reports whether a process that p lacks has been silent for long enough to say so, and is not given up on.
func (d *Detector) misses(p *predicate, t *track.Track) bool {
	// No gap takes the place of the wait for a process that has never begun.
	return (!t.Silenced() || unseen(t) && !d.outlived(p)) && t.Standstill() >= noticeableWait && (!p.dozing || t.Standstill() >= quietWait)
}

// lingers reports whether p's rule has ended, and it is kept only in case a process that has ended returns with events of its time.
// One that has made way for a count is kept so for a silent process, and its name is no longer its own.
func (d *Detector) lingers(p *predicate) bool {
	if p.madeWay() {
		return true
	}
	running := func(t *track.Track) bool { return !t.Closed() && (absent(t) || t.Reached() < p.until) }
	return p.successor == nil && p.term != forever && p.awaitsRestart() && d.outlived(p) && !slices.ContainsFunc(p.body.tracks(), running)
}

// outlived reports whether the time is known to be past p's end, which it may never reach for want of a process.
func (d *Detector) outlived(p *predicate) bool {
	if p.until == forever {
		return false
	}
	return p.until <= d.front || slices.ContainsFunc(p.body.tracks(), func(t *track.Track) bool {
		return t.After(0) > 0 && t.Reckoned() >= p.until
	})
}

// lastVersion is p, or the last of those that wait to follow it.
func (p *predicate) lastVersion() *predicate {
	for p.successor != nil {
		p = p.successor
	}
	return p
}

// standing is p's condition at the end of its decided time.
func (p *predicate) standing() condition {
	if p.following() {
		return p.stretches.standing()
	}
	c := p.current
	// A count keeps only its witnesses in current.
	if w, ok := p.body.(*wide); ok && w.count != nil && c.status == verdict.Clear && p.span == crossed {
		c = crossed
	}
	switch {
	case p.fold != nil && (p.fold.Likelihood() != verdict.Unlikely || c.status != verdict.Violated):
		return condition{status: verdict.Violated, proven: p.fold.Proven, estimate: estimate{overlap: p.fold.Overlap, estimated: p.fold.Estimated}}
	case c == crossed && p.rule.duration.set:
		return condition{}
	case c == crossed:
		// The condition holds, and no clock is at fault.
		return condition{status: verdict.Violated}
	case p.span.status == verdict.Uncertain && p.span != crossed && (c.status == verdict.Clear || slices.ContainsFunc(p.body.tracks(), (*track.Track).Silenced)):
		return p.span
	}
	return p.current
}

// silence is the longest of p's processes', or 0 if that is short. Over says that one has ended its last state.
func (p *predicate) silence() (longest time.Duration, over bool) {
	w, _ := p.body.(*wide)
	for i, t := range p.body.tracks() {
		if w != nil && w.members[i].optional && t.Closed() {
			// The group goes on without it.
			continue
		}
		if p.counts() && (len(w.count.standing) > 0 || w.members[i].passed && w.hearsSome()) && !w.count.cites(t) {
			continue
		}
		if t.Standstill() >= longSilence {
			longest = max(longest, t.Standstill())
		}
		over = over || t.Closed() && !t.Silenced()
	}
	return longest, over
}

func (d *Detector) count(r *Report, p *predicate, limit int) {
	c := p.standing()
	if c.status == verdict.Clear {
		return
	}
	silence, over := p.silence()
	switch {
	case over && c.status == verdict.Violated, silence > 0 && d.outlived(p.lastVersion()):
		return
	case c.status == verdict.Uncertain:
		r.Uncertain++
	case silence > 0:
		r.Lapsed++
	default:
		if r.Violated++; c.proven {
			r.Proven++
		} else if c.likelihood() == verdict.Likely {
			r.Likely++
		}
	}
	kind := Standing{Status: c.status, Proven: c.proven, Likelihood: c.likelihood(), Silence: min(silence, longSilence)}
	if r.listed[kind] < limit {
		r.listed[kind]++
		r.Troubled = append(r.Troubled, Standing{p.name, c.status, c.reason, c.proven, kind.Likelihood, c.message, p.violatedSince(), silence, p.at})
	}
}
