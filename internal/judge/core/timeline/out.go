package timeline

import (
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Out collects one task's verdicts. What they cite is valid until pages are next added to or dropped.
type Out struct {
	Verdicts []verdict.Verdict
	// Found lists the violations, whether or not they were folded.
	Found []Found
	// Violated is the label up to which violations were found to last, or 0.
	Violated int64
	// Room is the task's share, and cited how many bytes of that it has used.
	Room      Room
	cited     int64
	intervals []verdict.Interval
	// alike remembers what the task has compared.
	alike map[spellOf]alikeRun

	// The rest is scratch memory.
	parts, later []Part
	links        []link
	changed      []int
	points       []column.Point
	interval     column.Interval
}

// Found is what the rate of violations needs to know of one, or of some that are alike.
type Found struct {
	From     int64
	Count    int32
	Unlikely bool
}

// Reset empties it.
func (o *Out) Reset() {
	o.Verdicts, o.Found, o.intervals = o.Verdicts[:0], o.Found[:0], o.intervals[:0]
	o.Violated, o.cited = 0, 0
	clear(o.alike)
}

func (o *Out) add(p *verdict.Predicate, status verdict.Status, from, to int64) *verdict.Verdict {
	o.Verdicts = append(o.Verdicts, verdict.Verdict{})
	v := &o.Verdicts[len(o.Verdicts)-1]
	v.Predicate, v.Status, v.From, v.To = p, status, from, to
	return v
}

// takeBack removes the newest verdict, and returns a copy that outlasts the pages which it cites.
func (o *Out) takeBack() *verdict.Verdict {
	last := len(o.Verdicts) - 1
	v := o.Verdicts[last].Clone()
	o.Verdicts = o.Verdicts[:last]
	return v
}

// mostBlock is the most cited intervals that are allocated at once.
const mostBlock = 1 << 14

// citationBytes is about what an interval takes in the verdict log, besides its state.
const citationBytes = 24

func (o *Out) cite(v *verdict.Verdict, intervals []*column.Interval) {
	// Earlier verdicts keep the old block alive, so it is not copied.
	if need := len(o.intervals) + len(intervals); need > cap(o.intervals) {
		o.intervals = make([]verdict.Interval, 0, max(min(2*need, mostBlock), len(intervals)))
	}
	first := len(o.intervals)
	for _, x := range intervals {
		o.intervals = append(o.intervals, verdict.Interval{})
		cited := &o.intervals[len(o.intervals)-1]
		cited.Stream, cited.Seq, cited.Start, cited.Open, cited.State = x.Open.Stream.Stream, x.Seq, x.Open.Time, !x.Closed, x.State
		o.cited += citationBytes + int64(len(x.State.Values))
		if x.Closed {
			cited.End = x.End
		}
	}
	v.Intervals = o.intervals[first:len(o.intervals):len(o.intervals)]
}
