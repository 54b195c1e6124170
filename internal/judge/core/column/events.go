package column

import (
	"sort"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/model/event"
)

// The judge reads a page by its spells. These are for readers of the past, which go from one event to the next.

// Labels returns that of each of a page's events.
func (p *Page) Labels() []int64 {
	labels, label := make([]int64, len(p.Records)), p.Label
	for row := range labels {
		run := &p.Runs[p.run(row)]
		if run.Is(clock.Adrift) {
			label++
		}
		label = max(label, p.Records[row].Time-run.Shift)
		labels[row] = label
	}
	return labels
}

// Point returns one of a page's events.
func (p *Page) Point(row int) (pt Point) {
	p.point(row, &pt)
	return pt
}

// Opened is a state, with the event that set it and that event's label.
type Opened struct {
	Point
	Start int64
	State event.State
}

// StateAt returns the state in force at one of a page's events, unless that is unknown.
func (p *Page) StateAt(row int) (o Opened, known bool) {
	i := sort.Search(len(p.opens), func(i int) bool { return p.opens[i] > opensState(row) }) - 1
	if p.opens[i].gap() {
		return o, false
	}
	return Opened{p.Point(p.opens[i].row()), p.Starts[i], p.state(i)}, true
}

// EndAt returns the End that an Interval has once it reaches one of a page's events. The event with a seq opened it.
func (p *Page) EndAt(seq uint64, row int) int64 {
	from := rowOfOpener
	if seq >= p.Seq {
		from = int(seq - p.Seq)
	}
	return p.ending(p.peak(from, row), p.Records[row].Time)
}

// ending chooses between an interval's greatest reading and its last.
func (p *Page) ending(peak, last int64) int64 {
	if peak > last && peak-last > p.head.Epsilon {
		// The clock has stepped back since, and a reading from a bad clock is never an endpoint.
		return last
	}
	return peak
}

// Epsilon is that by which the page's clocks were found.
func (p *Page) Epsilon() int64 { return p.head.Epsilon }
