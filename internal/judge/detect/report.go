package detect

import (
	"cmp"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/standing"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// noticeableWait is the silence from which a wait is reported.
// Where little happens, heartbeats may be slow, and quietWait counts instead.
const noticeableWait, quietWait = 250 * time.Millisecond, 2 * time.Second

const longSilence = standing.LongSilence

// Report is package standing's.
type Report = standing.Report

// Standing is package standing's.
type Standing = standing.Predicate

// Wait is package standing's.
type Wait = standing.Wait

// ClockBounds is package standing's.
type ClockBounds = standing.ClockBounds

// SlowClock is package standing's.
type SlowClock = standing.SlowClock

// Report describes the detector, with a limit on Troubled and on
// Waits. Its cost grows with the number of predicates.
func (d *Detector) Report(limit int) Report {
	r := Report{Processes: len(d.store.Saving()), BrieflyClear: map[string]int64{}}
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
			addGroup(&r, p)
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
			r.Waits = append(r.Waits, Wait{
				Process: t.Name, Silence: t.Standstill(), Predicates: waiting[i], Doubtful: doubtful[t],
				Unseen: !begun, Closed: t.Closed(), Stuck: t.Stuck(), Sending: t.Silence() < noticeableWait,
			})
		}
		if !begun || t.Closed() {
			continue
		}
		if !d.copied(t) {
			r.Running++
		}
		if bounds, ok := t.LatestBounds(); ok {
			r.Clocks = append(r.Clocks, ClockBounds{Process: t.Name, Range: bounds})
		}
		if by := t.MayBeSlow(); by != 0 {
			r.SlowClocks = append(r.SlowClocks, SlowClock{Process: t.Name, By: by})
		}
	}
	slices.SortStableFunc(r.Waits, func(a, b Wait) int { return cmp.Compare(b.Silence, a.Silence) })
	r.Waits = r.Waits[:min(len(r.Waits), limit)]
	return r
}

func addGroup(r *Report, p *predicate) {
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
	if over && c.status == verdict.Violated || silence > 0 && d.outlived(p.lastVersion()) {
		return
	}
	now := standing.Condition{Status: c.status, Reason: c.reason, Proven: c.proven, Likelihood: c.likelihood(), Message: c.message, Since: p.violatedSince()}
	troubled := Standing{Predicate: p.name, Condition: now, Silence: silence, Until: p.at}
	r.Count(&troubled)
	r.List(troubled, limit)
}
