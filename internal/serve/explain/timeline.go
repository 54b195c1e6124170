package explain

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// These keep a timeline small enough to draw. The trace has the rest.
const (
	maxLanes      = 16
	maxLaneEvents = 200
)

// draw fills in the lanes and messages.
func (t *trace) draw(e *Explanation) {
	for lane := range t.excerpts[:min(len(t.excerpts), maxLanes)] {
		e.Lanes = append(e.Lanes, t.lane(lane))
	}
	for lane := range e.Lanes {
		for i := range e.Lanes[lane].Events {
			for _, s := range t.excerpts[lane].events[i].Received {
				if from, ok := t.sender(s); ok && from.Lane < maxLanes && from.Event < maxLaneEvents {
					e.Messages = append(e.Messages, Message{from, End{lane, i}})
				}
			}
		}
	}
}

func (t *trace) lane(lane int) Lane {
	x := t.excerpts[lane]
	x.events = x.events[:min(len(x.events), maxLaneEvents)]
	l := Lane{Process: x.process, Relay: !slices.Contains(t.verdict.Processes, x.process), Events: []Point{}, Intervals: []Bar{}}
	opening, cited := t.opening(lane)
	for i := range x.events {
		l.Events = append(l.Events, t.point(lane, i))
		if x.events[i].HasState {
			end, closed := x.closing(i)
			l.Intervals = append(l.Intervals, Bar{i, end, !closed, cited && i == opening, jsonl.AppendState(nil, x.events[i].State)})
		}
	}
	return l
}

func (t *trace) point(lane, i int) Point {
	ev := t.sighting(lane, i)
	clock, origin := ev.at.Clock, t.verdict.From
	p := Point{Incarnation: ev.Incarnation, Seq: ev.Seq, Time: api.Time(ev.Time), At: Offset(ev.Time - clock.Shift - origin)}
	if clock.Sure() && !unbounded(clock.Span) {
		p.Bounds = &[2]Offset{Offset(ev.Time - clock.Span.Hi - origin), Offset(ev.Time - clock.Span.Lo - origin)}
	}
	switch {
	case ev.previous != nil && ev.previous.Incarnation != ev.Incarnation:
		p.Note = "restart"
	case ev.Gap:
		p.Note = "gap"
	case ev.Step != 0 || t.jumps(ev) && !skips(ev.previous, ev.Event):
		p.Note = "clock step"
	}
	return p
}
