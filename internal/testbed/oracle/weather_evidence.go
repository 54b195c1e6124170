package oracle

import (
	"math"
	"slices"
	"sort"

	"github.com/skewmon/skewmon/internal/model/event"
)

// exposure is a stretch of true time in which two clocks are over epsilon apart, and what is saved cannot all hold otherwise.
type exposure struct {
	event.Range
	by string
	// misdated are the events with which either process next restarts, if nothing can show that their dates are wrong.
	misdated []*Event
}

// proves reports whether it is more than one sign of skew. That hides no violation, and leaves time clear by measured bounds.
func (x exposure) proves() bool { return x.by == "bounds" || x.by == "offsets" }

// evidence is one kind of constraint on how far e's clock is ahead of that of f, which was the other's newest event.
type evidence struct {
	name string
	// ahead is the least that it allows.
	ahead func(d *Day, e, f *Event) int64
	// upset lists the mishaps, besides a move of either clock, after which agreeing clocks might have left the same events.
	upset []MishapKind
}

const (
	nothing = math.MinInt64
	// keepingPace is how long frames that are no longer early take to end a doubt.
	keepingPace = 750 * ms
)

var (
	ofPaths = []MishapKind{PathUp, PathDown, Stall, Crash, Close}
	ofNodes = []MishapKind{NodeDrift, NodeStep}
	kinds   = []evidence{
		{"bounds", byBounds, nil},
		{"offsets", byOffsets, []MishapKind{Crash, Close}},
		{"an arrival", byArrival, slices.Concat(ofPaths, ofNodes)},
		{"steps", bySteps, slices.Concat(ofPaths, ofNodes)},
		{"a message", byMessage, nil},
	}
)

// proper returns an event's bound, if that has both its ends.
func (e *Event) proper() (event.Bound, bool) {
	bounds := e.Measured.Proper()
	if len(bounds) == 0 || bounds[0].Hi >= event.MaxTime/2 {
		return event.Bound{}, false
	}
	return bounds[0], true
}

// apart bounds e's clock less f's, if one reference measured both.
func apart(e, f *Event) (event.Range, bool) {
	a, ok := e.proper()
	b, also := f.proper()
	return event.Range{Lo: a.Lo - b.Hi, Hi: a.Hi - b.Lo}, ok && also && a.Ref == b.Ref
}

func byBounds(_ *Day, e, f *Event) int64 {
	if r, ok := apart(e, f); ok {
		return r.Lo
	}
	return nothing
}

// byOffsets takes a clock that reports none to be right, as the rules do.
func byOffsets(_ *Day, e, f *Event) int64 {
	if e.manner.Lies || f.manner.Lies || !e.HasOffset && e.Measured.N > 0 || !f.HasOffset && f.Measured.N > 0 {
		return nothing
	}
	return e.Offset.Lo - f.Offset.Hi
}

func byArrival(d *Day, e, f *Event) int64 {
	if b, ok := f.proper(); ok {
		// Both are against the cluster's time, which may have slewed in between.
		return e.Time - e.Measured.Arrived - (b.Hi - f.Measured.Wall) - d.slewed(f.True, e.arrives)
	}
	return nothing
}

// bySteps counts a step that parts two clocks which agreed. One that undoes an error may be told from it.
func bySteps(d *Day, e, f *Event) int64 {
	ahead := int64(nothing)
	for _, stepper := range [][2]*Event{{e, f}, {f, e}} {
		own, other := stepper[0], stepper[1]
		var sum int64
		for _, earlier := range d.lives[d.index(own)] {
			if earlier.Stream == own.Stream && earlier.Seq <= own.Seq {
				sum += earlier.Step
			}
		}
		if own.Step != 0 && abs(own.skew()-sum-other.skew()) < Epsilon/2 && abs(other.skew()) < Epsilon/2 {
			ahead = e.skew() - f.skew()
		}
	}
	return ahead
}

func byMessage(_ *Day, e, f *Event) int64 {
	if slices.Contains(f.heard, e) {
		return e.Time - f.Time
	}
	return nothing
}

func (d *Day) index(e *Event) int { return int(e.Process[1] - '0') }

// newest returns an actor's last event by a true time, if it has one.
func (d *Day) newest(p int, t int64) *Event {
	events := d.lives[p]
	if i := sort.Search(len(events), func(i int) bool { return events[i].True > t }); i > 0 {
		return events[i-1]
	}
	return nil
}

// steadyUntil returns the first true time from t on at which a mishap of the kinds is under way for one of two actors, or for a node.
func (d *Day) steadyUntil(t int64, a, b int, kinds ...MishapKind) int64 {
	until := origin + dusk
	for _, m := range d.Mishaps {
		lasts := map[MishapKind]int64{Slew: slewTakes, Freeze: -m.Size, NodeDrift: dusk}[m.Kind]
		if slices.Contains(kinds, m.Kind) && (m.Who == a || m.Who == b || slices.Contains(ofNodes, m.Kind)) && origin+m.At+lasts >= t {
			until = min(until, origin+m.At)
		}
	}
	return until
}

// exposures lists the times in which a's clock is shown to be ahead of b's. Each lasts until evidence could end it.
func (d *Day) exposures(a, b int) (list []exposure) {
	for _, kind := range kinds {
		reached := int64(0)
		for _, now := range d.Events {
			e, f := d.newest(a, now.True), d.newest(b, now.True)
			if e == nil || f == nil || now != e && now != f || now.True <= reached || e.skew()-f.skew() <= 2*Epsilon {
				continue
			}
			until := d.steadyUntil(min(e.True, f.True), a, b, append([]MishapKind{Step, Slew, Freeze}, kind.upset...)...)
			if until > now.True && kind.ahead(d, e, f) > 2*Epsilon {
				reached = d.acquittal(kind, e, f, until)
				list = append(list, exposure{event.Range{Lo: now.True, Hi: reached}, kind.name, d.nextMisdated(e, f)})
			}
		}
	}
	return list
}

// nextMisdated returns the first event of the incarnation after each event's, if it has a false offset or an unmeasured clock that is slow.
func (d *Day) nextMisdated(events ...*Event) (firsts []*Event) {
	for _, e := range events {
		life := d.lives[d.index(e)]
		i := slices.IndexFunc(life, func(next *Event) bool { return next.True > e.True && next.Seq == 1 })
		if i >= 0 && (life[i].believedLie() || life[i].Measured.N == 0 && !life[i].HasOffset && life[i].skew() < -Epsilon) {
			firsts = append(firsts, life[i])
		}
	}
	return firsts
}

// placedBeside reports whether a clock that reports no offset is measured to be where another's offset puts that one.
func placedBeside(e, other *Event) bool {
	b, measured := e.proper()
	middle := b.Mid() - e.Measured.Wall
	return measured && b.Width() <= Epsilon && !e.HasOffset && other.HasOffset && max(other.Offset.Hi-middle, middle-other.Offset.Lo) <= Epsilon
}

// vouchesAnew reports whether a clock that gave no offset at the time of an event now gives one, beside a false one.
// The lie dates the other's events, so it may still be in force after that one's restart.
func (d *Day) vouchesAnew(then, now, other *Event) bool {
	beside := d.newest(d.index(other), now.True-max(other.skew(), 0))
	return !then.HasOffset && now.HasOffset && beside != nil && beside.believedLie()
}

// acquittal returns the true time, up to a limit, before the first later event that would end a doubt.
func (d *Day) acquittal(kind evidence, e, f *Event, until int64) int64 {
	reached := max(e.True, f.True)
	for _, now := range d.Events {
		if now.True <= reached || now.Process != e.Process && now.Process != f.Process {
			continue
		}
		a, b := d.newest(d.index(e), now.True), d.newest(d.index(f), now.True)
		r, measured := apart(a, b)
		switch {
		case now.True >= until, now.manner.Lies && now.Stream != e.Stream && now.Stream != f.Stream,
			kind.name == "an arrival" && now.arrives > e.arrives+keepingPace,
			kind.name == "bounds" && (!measured || r.Lo <= Epsilon),
			kind.name == "offsets" && (placedBeside(a, b) || placedBeside(b, a)),
			// Only the receiver's incarnation remembers an early message.
			kind.name == "a message" && b.Stream != f.Stream,
			kind.name == "a message" && (d.vouchesAnew(e, a, f) || d.vouchesAnew(f, b, e)),
			kind.name == "a message" && slices.ContainsFunc(now.heard, func(sent *Event) bool { return sent.Time-now.Time <= Epsilon && now.Process == f.Process }):
			return reached
		}
		reached = now.True
	}
	return reached
}
