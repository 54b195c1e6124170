package detect

import (
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/storm"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A count is an `all` rule that part of its group can violate. No one member then rules out any time, so
// the search cannot leap. It sweeps a short time of all members, and examines the moments at which the total may suffice.

// count is what such a search knows beyond any other over a group.
type count struct {
	// standing lists the published witnesses whose intervals were all open at the last moment, the weightiest last.
	standing []standingWitness
	// spansFrom is the label before which the members were still beginning, and only witnesses are published.
	spansFrom int64
	// busyTo is the label up to which sweeps are expected to follow messages.
	busyTo  int64
	subsets storm.Subsets
	// teems says that those began the open fold, if there is one.
	teems bool
	// relievedTo is the label up to which messages show a handover to have had no break, though labels do.
	relievedTo int64
	// standbyFrom is the earliest label at which a witness that takes over from the standing one can have begun.
	standbyFrom int64
	// spared is the newest time of blind frames that is clear whatever their members' states were.
	spared event.Range
	// tried is how far the search of the moment has come, if a turn ended in it.
	tried tried
}

// tried counts the openers that are done with, for witnesses and for doubts. fittest is the number, from 1, of the one with the best witness.
type tried struct{ known, fittest, doubted int }

type standingWitness struct {
	condition
	intervals []intervalID
	// folded says that a fold has swallowed it, so that it must be published if it outlasts that.
	folded bool
}

// intervalID is the index of a track, and the position of an interval's opening in it. A start that is clipped moves as history expires.
type intervalID struct {
	track int
	start uint64
}

func idOf(start track.At) intervalID { return intervalID{start.Track().Index, start.Opening().Pos()} }

// weigh returns what the state after e adds to the total.
func (r *rule) weigh(e track.At) int64 {
	if e.Class(&r.matcher) < holds {
		return 0
	}
	if r.summer == nil {
		return 1
	}
	// A state on which it fails has another class.
	weight, _ := r.summer.Weight(e.State())
	return weight
}

// searchCount is search for a count.
func (w *wide) searchCount(h *worker, doubt *condition, end, covered int64) bool {
	defer w.notePassed(h, w.moment)
	if w.window && !doubt.isWindow() {
		w.clip(h)
	} else if w.afresh || w.resumed {
		w.recall(h)
	}
	if w.window && w.span.status == verdict.Uncertain {
		// A violation that outlasts a doubt is reported anew.
		w.count.standing, w.current = nil, condition{}
	}
	w.window, w.afresh, w.resumed = false, false, false
	if to := min(w.moment, covered); w.at < to && w.sized() {
		// The search went on for the last intervals of members that had all left. What holds now says nothing of that time.
		w.leaveOut(h, min(to, w.count.spansFrom))
		w.coverCount(h, new(w.conditionOf(doubtGap)), false, to)
	}
	if w.fold != nil && w.moment < w.fold.To {
		end = min(end, w.fold.To)
	}
	s := &h.sweep
	if !s.take(h, w, end, doubt.isWindow()) {
		w.window = true
		w.decide(h, doubt, false, s.to, covered)
		s.moveFloors()
		return true
	}
	s.noteSpared(h)
	defer s.moveFloors()
	defer w.noteStandby(s)
	// A short turn must not spend most of its time on sweeping.
	const sweepsWorth = 16
	stopAt := max(h.share, h.work+sweepsWorth*s.work)
	for fold, spansFrom := w.fold, w.count.spansFrom; w.moment < s.to && h.work <= stopAt && w.fold == fold && w.count.spansFrom == spansFrom; {
		k := choice{wide: w, worker: h, stopAt: stopAt}
		next, c, ok := w.examineCount(&k, covered)
		if k.stopped {
			h.turn.more = true
			return false
		}
		if w.count.tried = (tried{}); !ok {
			return false
		}
		if w.fold != nil && w.moment < w.fold.To {
			next = min(next, w.fold.To)
		}
		if w.count.spansFrom != spansFrom {
			// The sweep lacks the doubts of the members that have yet to begin.
			next = w.moment + 1
		}
		if c.status == verdict.Clear && w.rule.duration.set && w.moment >= covered {
			c = s.doubtOfRunning(w.moment)
		}
		w.decide(h, &c, s.measured, next, covered)
	}
	return true
}

// doubtOfRunning returns the condition at the label of the last census, without the members whose traces have ended.
func (s *countSweep) doubtOfRunning(t int64) condition {
	total, doubt := 0.0, int64(noDoubt)
	for _, p := range s.near {
		if ended := p.doubt == doubtGap && !p.event.OK(); p.end > t && !ended {
			total, doubt = total+p.most, max(doubt, int64(p.doubt))
		}
	}
	if !s.suffices(total) {
		return condition{}
	}
	return s.wide.conditionOf(doubt)
}

// doubtsAt reports whether some member is doubtful at the label of the last census.
func (s *countSweep) doubtsAt(t int64) bool {
	return s.missing > 0 || slices.ContainsFunc(s.near, func(p *part) bool { return p.doubt != noDoubt && p.end >= t })
}

// inBatches lowers label known while sweeps are dear, and more events are about to come.
// Each sweep reads back by a reach, so several short ones would read the same events again.
func (w *wide) inBatches(h *worker, known int64) int64 {
	const batch = int64(30 * time.Millisecond)
	slowest := w.waits[0]
	if w.moment >= w.count.busyTo || h.finished || slowest == nil || slowest.Standstill() >= idleAfter {
		return known
	}
	return min(known, max(known-known%batch, w.moment))
}

// decide moves the moment on to a label, and covers the time between as far as it is to have verdicts.
func (w *wide) decide(h *worker, c *condition, measured bool, to, covered int64) {
	if c.status == verdict.Uncertain && w.rule.duration.set && h.finished && to > covered {
		// The members that outlast a trace's first end still make stretches, which a doubt may lengthen.
		if w.moment > covered {
			w.leaveOut(h, w.moment)
		}
		covered = to
	}
	w.moment = to
	violated := c.status == verdict.Violated
	if violated && !w.rule.duration.set {
		w.cover(h, c, measured, to)
		return
	}
	// Under `for`, violated time may yet become a span.
	w.leaveOut(h, min(to, w.count.spansFrom))
	w.coverCount(h, c, measured, min(to, covered))
	if violated {
		w.leaveOut(h, to)
	}
}

// leaveOut gives the time up to a label no verdict.
func (w *wide) leaveOut(h *worker, to int64) {
	if w.at < to && w.stretches != nil {
		w.skipStretches(h, to)
	} else if w.at < to {
		w.publish(h)
		w.from, w.at = to, to
	}
}

// cites reports whether a process has a part in the weightiest standing witness.
func (k *count) cites(t *track.Track) bool {
	n := len(k.standing)
	return n > 0 && slices.ContainsFunc(k.standing[n-1].intervals, func(id intervalID) bool { return id.track == t.Index })
}

func newCount(r *rule) *count {
	if !r.count.Counts() {
		return nil
	}
	return &count{spansFrom: math.MinInt64, busyTo: math.MinInt64}
}

func visitCount(c *serial.Codec, count *rules.Count) {
	if c.Since(21) {
		above := math.Float64bits(count.Above)
		serial.Ints(c, &count.AtLeast)
		c.String(&count.Sum)
		serial.Ints(c, &above)
		count.Above = math.Float64frombits(above)
	}
}

func (w *wide) visitCount(c *serial.Codec) {
	if !c.Since(21) {
		return
	}
	serial.Optional(c, &w.count, func(k *count) {
		k.visit(c)
		if !c.Since(22) && w.begun && w.lastFrom == math.MinInt64 {
			// That judge kept them through a change of members, though it had published none for the new ones.
			k.standing = nil
		}
		for m := range w.everyone {
			c.Bools(&m.passed)
			m.disputed.Visit(c)
		}
	})
	if c.Since(22) {
		serial.Ints(c, &w.violatedFrom)
	}
	if w.roster != nil && c.Since(22) {
		c.Bools(&w.roster.deserted)
		serial.Optional(c, &w.bulky, func(b *bulky) { b.visit(c) })
	}
}

func (k *count) visit(c *serial.Codec) {
	serial.Ints(c, &k.spansFrom, &k.busyTo)
	k.subsets.Visit(c)
	c.Bools(&k.teems)
	if c.Since(22) {
		serial.Ints(c, &k.tried.known, &k.tried.fittest, &k.tried.doubted)
		serial.Ints(c, &k.relievedTo, &k.standbyFrom, &k.spared.Lo, &k.spared.Hi)
	}
	serial.Slice(c, &k.standing, func(s *standingWitness) {
		s.visit(c)
		c.Bools(&s.folded)
		serial.Slice(c, &s.intervals, func(id *intervalID) {
			serial.Ints(c, &id.track)
			serial.Ints(c, &id.start)
		})
	})
}
