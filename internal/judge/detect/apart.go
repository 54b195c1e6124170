package detect

import (
	"math"
	"time"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// While the cluster's time is fast, measured events are dated by it, and all others by their own clocks, far earlier.
// A predicate with both kinds would wait until the ones reached the others. But a clock that is measured to be
// far out cannot be judged against one that nothing measures, so that time is published as uncertain at once.

// leastSetback is how far a predicate's verdicts must be ahead of it, to be overtaken.
const leastSetback = longestSpan / 2

// overtaken reports whether the verdicts so far are dated well after a label. Only the third release
// left them so, if the nodes' clocks were set back. Each verdict then takes the next nanosecond.
func (t *timeline) overtaken(label int64) bool {
	return t.lastFrom != math.MinInt64 && t.lastFrom-leastSetback > label
}

// ClusterTime returns a time that the saved events show the cluster to have reached. The third release let that
// fall when the nodes' clocks were set right, so only the processes that were heard in the last second of saving count.
func (d *Detector) ClusterTime() (reached int64) {
	// A failure of History is kept, and Step reports it.
	_ = d.store.Guard(func() {
		quiet := d.store.Now()
		for _, t := range d.store.Saving() {
			quiet = min(quiet, t.Silence())
		}
		for _, t := range d.store.Saving() {
			if t.Silence() <= quiet+time.Second {
				reached = max(reached, t.ClusterTime())
			}
		}
	})
	return reached
}

// lastFarBehind follows a process's events from one label up to another, for as long as its clock
// is far behind the cluster's time. It returns the last of them, if any.
func lastFarBehind(h *worker, t *track.Track, from, to int64) (last track.At) {
	for e := t.Ready(t.Seek(0, from+1)); e.OK() && e.Label() <= to && e.Clock().FarBehind() && (!last.OK() || h.work < h.share); e = e.Next() {
		last = e
		h.work++
	}
	return last
}

// doubtApart covers the time for which the pair would wait for an unmeasured side, while the other is far out.
func (p *pair) doubtApart(h *worker) {
	if p.begun && !p.window && p.span.reason != verdict.Skew || h.turn.retires || p.task != none || p.held != nil || p.belated() {
		return
	}
	for s, t := range p.track {
		other := p.track[1-s]
		if p.waits[s] != t || !other.IsReady(p.next[1-s]) || !other.At(p.next[1-s]).Clock().FarBehind() {
			continue
		}
		trails := t.Trails()
		if trails == 0 || p.gone(h.watchers, s) {
			continue
		}
		from := p.at
		if !p.begun {
			from = max(p.mute, keptFrom(other), h.watchers[other.Index].since)
		}
		last := lastFarBehind(h, other, from, min(newestLabel(t)+trails, p.until))
		if !last.OK() {
			continue
		}
		if !p.begun {
			p.begin(from)
		}
		p.coverInDoubt(h, verdict.Skew, last.Label())
		p.mute, p.redo, p.current = max(p.mute, p.at), afresh, condition{}
		// The messages that are skipped are heard by looking back.
		p.next[1-s], p.recalled, p.followed = max(p.next[1-s], last.Pos()+1), false, false
	}
}

// doubtApart raises doubt before each member that is dated to begin later than the unmeasured
// members' clocks would have it. It returns the label at which the last listed member began by those, if they differ.
func (w *wide) doubtApart(h *worker) (began int64) {
	var trails int64
	var last *member
	for _, m := range w.members {
		if by := m.track.Trails(); by > trails {
			trails, last = by, m
		}
	}
	if trails == 0 || w.belated() {
		return forever
	}
	if label := newestLabel(last.track); w.begun && !last.left() && label < w.moment-longestSpan {
		w.coverApart(h, label+trails)
	}
	began = math.MinInt64
	for m := range w.everyone {
		at := m.began
		if !w.begun || max(m.began, m.since) > w.moment {
			if first := m.track.Ready(m.first); first.OK() && first.Clock().FarBehind() {
				at = first.Label() - min(trails, -first.Clock().Spread.Lo)
				w.doubts.Raise(at, first.Label(), doubtSkew)
			}
		}
		if !m.optional {
			began = max(began, at)
		}
	}
	return began
}

// coverApart goes on up to a label without a member whose own have fallen far behind, while another's clock is far out.
func (w *wide) coverApart(h *worker, to int64) {
	for _, m := range w.members {
		if last := lastFarBehind(h, m.track, w.moment, min(to, w.nextChange())); last.OK() {
			w.window, w.moment, w.current = true, last.Label(), condition{}
			w.coverInDoubt(h, verdict.Skew, w.moment)
			w.forget(w.moment)
			return
		}
	}
}
