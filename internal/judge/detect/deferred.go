package detect

import (
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/judge/viaqueue"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// act is a call to a timeline that is put off, since an earlier one cannot be made yet.
type act struct {
	kind actKind
	condition
	measured bool
	label    int64
	// cited belongs to a citing, and postponed to a postponing, whose message names the relay.
	cited     *description
	postponed *viaqueue.Match
}

type actKind uint8

const (
	covering actKind = iota
	citing
	postponing
)

// progress is the part of a timeline that its predicate goes by.
type progress struct {
	// The time up to at is decided. The part of it that starts at from is unpublished.
	from, at int64
	fold     *verdict.Verdict
}

// putOff adds an act to those of the newest candidate, and moves on to label to as if it were done.
func (t *timeline) putOff(a act, to int64) {
	k := t.held
	if k.ruling != nil {
		k.ruling.acts = append(k.ruling.acts, a)
		return
	}
	t.at = max(t.at, to)
	t.from, t.advanced = t.at, true
	sequel := &k.candidates[len(k.candidates)-1].sequel
	// Acts are joined only so far that spans stay short.
	const grain = longestSpan / 4
	if n := len(*sequel); n > 0 && a.kind == covering {
		if last := &(*sequel)[n-1]; last.kind == covering && last.condition == a.condition && last.measured == a.measured && last.label/grain == a.label/grain {
			last.label = max(last.label, a.label)
			return
		}
	}
	*sequel, k.size = append(*sequel, a), k.size+1
}

// asPublished lets work use the timeline where it stands for its readers.
func (t *timeline) asPublished(work func()) {
	k, judged := t.held, t.progress
	t.held, t.progress = nil, k.published
	work()
	t.held, t.progress, k.published = k, judged, t.progress
}

// perform makes the calls. current is what an undecided condition has come to.
func (p *predicate) perform(h *worker, acts []act, current *condition) {
	h.work += len(acts)
	for i := range acts {
		switch a := &acts[i]; a.kind {
		case covering:
			if a.condition == undecided {
				a.condition = *current
			}
			p.cover(h, &a.condition, a.measured, a.label)
		case citing:
			p.cite(h, &a.condition, a.measured, a.label, evidence{kept: a.cited})
		case postponing:
			h.postpone(p, a.message, *a.postponed)
		}
	}
}

func (a *act) visit(c *serial.Codec) {
	serial.Ints(c, &a.kind)
	a.condition.visit(c)
	c.Bools(&a.measured)
	serial.Ints(c, &a.label)
	if c.Reading() && a.kind == citing {
		a.cited = new(description)
	} else if c.Reading() && a.kind == postponing {
		a.postponed = new(viaqueue.Match)
	}
	if a.cited != nil {
		serial.Ints(c, &a.cited.error)
		serial.Slice(c, &a.cited.intervals, func(i *verdict.Interval) { visitInterval(c, i) })
	}
	if a.postponed != nil {
		a.postponed.Visit(c)
	}
}

// evidence is the intervals that a verdict cites: as they are in memory, or else as they were kept.
type evidence struct {
	cites []cite
	kept  *description
	// teems is as in finding.
	teems bool
}

// description is evidence that outlives the chunks that it was read from.
type description struct {
	intervals []verdict.Interval
	error     int64
}

func (e evidence) keep(h *worker) *description {
	return &description{detach(e.intervals(h)), e.error()}
}

func (e evidence) size() int {
	if e.kept != nil {
		return len(e.kept.intervals)
	}
	return len(e.cites)
}

// intervals last at least until the verdicts are out.
func (e evidence) intervals(h *worker) []verdict.Interval {
	if e.kept != nil {
		return e.kept.intervals
	}
	return h.intervalsOf(e.cites)
}

// error is about the most that the estimate of their overlap is out.
func (e evidence) error() int64 {
	if e.kept != nil {
		return e.kept.error
	}
	return track.EstimateError(e.cites[0].start) + track.EstimateError(e.cites[len(e.cites)-1].start)
}
