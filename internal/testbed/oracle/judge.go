package oracle

import (
	"math"
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/model/event"
)

// interval is the events from an opening event to its closing event.
type interval []*Event

func (v interval) open() *Event  { return v[0] }
func (v interval) close() *Event { return v[len(v)-1] }
func (v interval) start() int64  { return v[0].Time }

func (v interval) end() int64 {
	end := v.start()
	for _, e := range v {
		end = max(end, e.Time)
	}
	return end
}

// saved lists a process's saved events.
func (x *Execution) saved(process string) []*Event {
	return slices.DeleteFunc(slices.Clone(x.Events), func(e *Event) bool { return !e.Saved || e.Process != process })
}

// intervals cuts a process's saved events into intervals.
func (x *Execution) intervals(process string) []interval {
	var list []interval
	open := false
	for _, e := range x.saved(process) {
		if open = open && !e.Gap && e.Seq > 1; open {
			list[len(list)-1] = append(list[len(list)-1], e)
		}
		if e.HasState {
			list, open = append(list, interval{e}), true
		}
	}
	return list
}

// answer is what the definitions say. They leave a few cases open: a tie
// between two bounds, and which of an interval's events bounds its end when the
// clock ran backwards. Either is allowed in such a case.
type answer uint8

const (
	no answer = iota
	either
	yes
)

func answerOf(must, may bool) answer {
	switch {
	case must:
		return yes
	case may:
		return either
	default:
		return no
	}
}

// candidate is one interval of each process, whose states satisfy the rule and
// which overlap within epsilon.
type candidate struct {
	intervals []interval
	// violation and proven are what the monitor is to say.
	violation, proven answer
	// relayed says that consistency may hinge on events that were not saved.
	relayed bool
	// latestStart and earliestEnd are readings, and trueFrom and trueTo true times.
	latestStart, earliestEnd, trueFrom, trueTo int64
}

func (c *candidate) happened() bool { return c.trueFrom <= c.trueTo }

func (c *candidate) key() string {
	var names []string
	for _, v := range c.intervals {
		names = append(names, label(v.open().Stream, v.open().Seq))
	}
	return violationKey(names)
}

func violationKey(names []string) string {
	slices.Sort(names)
	return strings.Join(names, " ")
}

// candidates tries every combination of the predicate's intervals.
func (x *Execution) candidates(p predicate) []*candidate {
	var columns [][]interval
	for _, process := range p.processes {
		columns = append(columns, slices.DeleteFunc(x.intervals(process), func(v interval) bool { return !p.allows(v.open().channel) }))
	}
	var found []*candidate
	var extend func(chosen []interval, channels []int, latestStart, earliestEnd int64)
	extend = func(chosen []interval, channels []int, latestStart, earliestEnd int64) {
		if len(chosen) == len(columns) {
			if p.holds(channels) {
				found = append(found, x.judge(slices.Clone(chosen)))
			}
			return
		}
		for _, v := range columns[len(chosen)] {
			if from, to := max(latestStart, v.start()), min(earliestEnd, v.end()); from-to <= x.epsilon {
				extend(append(chosen, v), append(channels, v.open().channel), from, to)
			}
		}
	}
	extend(make([]interval, 0, len(columns)), make([]int, 0, len(columns)), 0, math.MaxInt64)
	return found
}

func (x *Execution) judge(intervals []interval) *candidate {
	c := &candidate{intervals: intervals, violation: yes, proven: yes, earliestEnd: math.MaxInt64, trueTo: math.MaxInt64}
	for i, a := range intervals {
		c.latestStart, c.earliestEnd = max(c.latestStart, a.start()), min(c.earliestEnd, a.end())
		c.trueFrom, c.trueTo = max(c.trueFrom, a.open().True), min(c.trueTo, a.close().True)
		for j, b := range intervals {
			if i == j {
				continue
			}
			follows := x.endFollowsStart(a, b.open())
			c.proven = min(c.proven, follows)
			if b.open().whole.includes(a.close()) {
				c.violation = no
			}
			if !x.NoRefute {
				c.violation = min(c.violation, yes-x.endedBefore(a, b.open()))
			}
			if follows != yes && mayHinge(a.close(), b.open()) {
				c.relayed, c.violation = true, min(c.violation, either)
			}
		}
	}
	return c
}

// mayHinge reports whether an unsaved event before start could follow end.
func mayHinge(end, start *Event) bool {
	for _, ceiling := range start.unsaved {
		if end.HLC.Less(ceiling) && end.HLC.Less(start.HLC) {
			return true
		}
	}
	return false
}

// endedBefore says whether bounds show that v ended before start.
func (x *Execution) endedBefore(v interval, start *Event) answer {
	var must, may bool
	for ref, begin := range start.windows {
		if end, ok := v.close().windows[ref]; ok {
			may = may || end.Hi <= begin.Lo
			must = must || end.Hi+v.end()-v.close().Time < begin.Lo && (ref != trueTime || x.offsetsStand(v.close(), start))
		}
	}
	return answerOf(must, may)
}

// endFollowsStart says whether the evidence guarantees that v lasted until start.
func (x *Execution) endFollowsStart(v interval, start *Event) answer {
	must, may := v.close().known.includes(start), v.close().whole.includes(start)
	bounded := false
	for ref, begin := range start.windows {
		if end, ok := v.close().windows[ref]; ok {
			bounded = true
			must = must || end.Lo > begin.Hi && (ref != trueTime || x.offsetsStand(start, v.close()) && x.offsetsProve(start, v.close()))
		}
		for _, e := range v {
			window, ok := e.windows[ref]
			may = may || ok && window.Lo >= begin.Hi
		}
	}
	spare := v.end() - start.Time - x.epsilon
	return answerOf(must || spare > 0 && !bounded && !x.mayBeLive(), may || spare > 0 && !start.live() && slices.ContainsFunc(v, notLive))
}

// offsetsStand reports whether two events' offsets allow every early message that their processes had exchanged.
// A clock that has wandered since then cannot be told from one whose offset is false.
func (x *Execution) offsetsStand(a, b *Event) bool {
	shown := func(receiver, sender *Event) bool {
		allowed := sender.Time - sender.windows[trueTime].Lo
		return slices.ContainsFunc(x.Events, func(e *Event) bool {
			return e.Stream == receiver.Stream && e.Seq <= receiver.Seq && slices.ContainsFunc(e.Received, func(s event.Stamp) bool {
				return s.Full && s.Process == sender.Process && s.Time > e.Time && s.Time-e.windows[trueTime].Hi > allowed
			})
		})
	}
	return !shown(a, b) && !shown(b, a)
}

// offsetsProve reports whether the order that two events' offsets give must be believed. It need not within epsilon,
// if the first one's process has heard of a reading that was later than they allow the second's to be.
func (x *Execution) offsetsProve(first, second *Event) bool {
	lead := second.Time - first.Time
	allowed := max(lead-second.windows[trueTime].Lo+first.windows[trueTime].Hi, 0)
	return lead > x.epsilon || !slices.ContainsFunc(x.Events, func(e *Event) bool {
		return e.Stream == first.Stream && e.Seq <= first.Seq && e.HLC.L-e.Time > allowed
	})
}

// live reports whether an event was sent as it happened. Epsilon proves only in a history.
func (e *Event) live() bool { return e.Measured.Arrived != 0 && !e.Measured.History }

func notLive(e *Event) bool { return !e.live() }

// mayBeLive reports whether some event is live, or was measured and has lost its arrival.
func (x *Execution) mayBeLive() bool {
	return slices.ContainsFunc(x.Events, func(e *Event) bool { return e.live() || e.Measured.N > 0 })
}

// unknown lists the stretches of true time in which a process's state is not known.
func (x *Execution) unknown(process string) []event.Range {
	var list []event.Range
	events := x.saved(process)
	from := events[0].True
	for _, v := range x.intervals(process) {
		if v.open().True > from {
			list = append(list, event.Range{Lo: from, Hi: v.open().True})
		}
		from = v.close().True
	}
	if last := events[len(events)-1].True; last > from {
		list = append(list, event.Range{Lo: from, Hi: last})
	}
	return list
}
