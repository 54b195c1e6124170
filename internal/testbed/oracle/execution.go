package oracle

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Event is an event together with what only an all-seeing observer knows.
type Event struct {
	event.Event
	// True is the true time.
	True int64
	// Saved says that the monitor gets the event.
	Saved   bool
	channel int
	// heldUp says that its bounds were newly widened by a delay or a pause.
	heldUp bool
	// bounds hold its skew, and heard the events that its stamps name.
	bounds event.Range
	heard  []*Event
	// windows holds when the event can have happened, on each reference clock.
	windows map[uint64]event.Range
	// known counts the events of each stream that saved stamps put before this
	// one, and whole those that all stamps do, saved or not.
	known, whole vector
	// unsaved holds the stamps in its known past that name unsaved events, with
	// the greatest HLC that each can have.
	unsaved map[event.Stream]event.HLC
	// In a Day, manner is its incarnation's, and arrives the true time at which it reached a node.
	manner  Manner
	arrives int64
}

// trueTime is the reference of offsets. No measured bound has it.
const trueTime = 0

type vector map[event.Stream]uint64

func (v vector) merge(o vector) {
	for s, n := range o {
		v[s] = max(v[s], n)
	}
}

func (v vector) includes(e *Event) bool { return v[e.Stream] >= e.Seq }

// Execution is everything that happened, in true order.
type Execution struct {
	Features
	// Sealed says that a cluster is told of each process's end, and cannot know that it is final.
	Sealed bool
	// Doubting says that the judge follows the clock model of package core. One sign of skew then keeps time from being
	// clear by epsilon, and the ends of spans are dated only to within the clocks' uncertainty.
	Doubting bool
	Events   []*Event
	// Eras lists the epsilons, of which the first applies from the start.
	Eras []Era
	// epsilon is the one that is being audited.
	epsilon    int64
	edges      [][2]int
	predicates []predicate
}

// process is the state of one process while a script runs.
type process struct {
	last     *Event
	skew     int64
	offset   event.Range
	measured event.Measurement
	delayed  bool
}

func name(process int) string { return fmt.Sprint("p", process) }

// Run plays the script.
func (s Script) Run() *Execution {
	x := &Execution{Features: s.Features, Eras: s.eras, edges: s.edges}
	processes := make([]process, s.Processes)
	byID := map[int]*Event{}
	for i, a := range s.actions {
		p := &processes[a.process]
		if !s.BadClock && a.delay > 0 && !s.measuredAgain(i) {
			// It would look like a freeze for good.
			a.delay = 0
		}
		if s.Ends && a.restart && p.last != nil {
			p.last.Last = true
		}
		e := p.next(a)
		if s.Lists {
			addKeys(e, a.process)
		}
		for _, m := range a.heard {
			if sent := byID[m.from]; sent != nil {
				e.receive(sent, m.full && !s.Untimed || s.Untimed && sent.Time-e.Time > Epsilon)
			}
		}
		if s.Silent {
			e.HLC = event.HLC{}
		}
		p.bound(e, a, s.bounds[a.process])
		p.claim(e, a, s.Fault)
		if e.Measured.N > 0 && s.outage.Lo <= a.at && a.at < s.outage.Hi {
			e.carry(s.outage.Hi)
		}
		p.last, p.skew, byID[a.id] = e, a.skew, e
		x.Events = append(x.Events, e)
	}
	x.predicates = slices.Concat(x.listPredicates(), x.predicatesOnLists(), x.predicatesOnLinks())
	return x
}

// measuredAgain reports whether a saved measurement of the same incarnation follows action i.
func (s Script) measuredAgain(i int) bool {
	for _, a := range s.actions[i+1:] {
		if a.process == s.actions[i].process && (a.restart || a.lost || a.rebound) {
			return !a.restart && !a.lost
		}
	}
	return false
}

func (p *process) next(a action) *Event {
	e := &Event{True: a.at, Saved: true, channel: a.channel, known: vector{}, whole: vector{}, unsaved: map[event.Stream]event.HLC{}}
	e.Stream, e.Seq, e.Time = event.Stream{Process: name(a.process), Incarnation: 1}, 1, a.at+a.skew
	if e.HLC.L = e.Time; a.drag > 0 {
		e.HLC.L = origin + a.drag
	}
	switch last := p.last; {
	case last == nil:
	case a.restart:
		e.Incarnation = last.Incarnation + 1
	default:
		e.Stream, e.Seq, e.Gap, e.Saved = last.Stream, last.Seq+1, a.gap, last.Saved && !a.lost
		e.known, e.whole, e.unsaved = maps.Clone(last.known), maps.Clone(last.whole), maps.Clone(last.unsaved)
		e.exceed(last.HLC)
	}
	e.known[e.Stream], e.whole[e.Stream] = e.Seq, e.Seq
	if e.HasState = a.channel != noState; e.HasState {
		field := event.Field{Name: "channel", Value: event.Value{Kind: event.Int, Bits: uint64(a.channel)}}
		if a.channel == noChannel {
			field.Name = "other"
		}
		e.State, _ = event.NewState(field) // one small field cannot fail
	}
	return e
}

func (e *Event) exceed(h event.HLC) {
	if !h.Less(e.HLC) {
		e.HLC = event.HLC{L: h.L, C: h.C + 1}
	}
}

func (e *Event) receive(sent *Event, full bool) {
	e.exceed(sent.HLC)
	stamp := event.Stamp{Stream: sent.Stream, Seq: sent.Seq, Full: full}
	// Of a compact stamp's HLC one knows only that the receiver's is greater.
	ceiling := event.HLC{L: event.MaxTime}
	if full {
		stamp.Time, stamp.HLC, ceiling = sent.Time, sent.HLC, sent.HLC
	}
	e.Received, e.heard = append(e.Received, stamp), append(e.heard, sent)
	e.whole.merge(sent.whole)
	unsaved := map[event.Stream]event.HLC{sent.Stream: ceiling}
	if sent.Saved {
		e.known.merge(sent.known)
		unsaved = sent.unsaved
	}
	for s, h := range unsaved {
		if e.unsaved[s].Less(h) {
			e.unsaved[s] = h
		}
	}
}

// bound gives e true bounds, keeping the previous ones while they hold.
func (p *process) bound(e *Event, a action, kind Bounds) {
	stale := e.Seq == 1 || a.rebound || a.skew < p.offset.Lo || a.skew > p.offset.Hi
	if kind == Measured && e.Seq > 1 && a.skew != p.skew {
		if stale = true; a.frozen {
			// Until a reply comes, the time lost looks like a delay.
			a.above, e.heldUp = a.above+p.skew-a.skew, true
		} else if !a.slewed {
			e.Step = a.skew - p.skew
		}
	}
	if stale {
		if p.delayed = !p.delayed && a.delay > 0; p.delayed {
			a.below, e.heldUp = a.below+a.delay, true
		}
		p.offset = event.Range{Lo: a.skew - a.below, Hi: a.skew + a.above}
		p.measured = measure(p.offset, a.id, e.Seq-1)
	}
	e.windows, e.bounds = map[uint64]event.Range{}, p.offset
	switch kind {
	case Offsets:
		if e.HasOffset = stale; stale {
			e.Offset = p.offset
		}
		e.windows[trueTime] = event.Range{Lo: e.Time - p.offset.Hi, Hi: e.Time - p.offset.Lo}
	case Measured:
		e.Measured = p.measured
		for _, b := range e.Measured.Bounds[:e.Measured.N] {
			e.windows[b.Ref] = event.Range{Lo: e.Time - b.Hi, Hi: e.Time - b.Lo}
		}
	}
}

// carry leaves e with a carried measurement, and bounds that only put it before the true time back.
func (e *Event) carry(back int64) {
	m := &e.Measured
	m.N = 1 + copy(m.Bounds[1:], m.Bounds[:m.N])
	m.Bounds[0].Ref = event.CarriedRef
	for i := range m.Proper() {
		b := &m.Proper()[i]
		b.Lo, b.Hi = b.Lo-(back-e.True), event.MaxTime/2
		e.windows[b.Ref] = event.Range{Lo: e.Time - b.Hi, Hi: e.Time - b.Lo}
	}
}

// measure bounds a clock against two or three of the three reference clocks,
// so that any two measurements share one. The first bound is the tightest.
func measure(offset event.Range, turn int, acked uint64) event.Measurement {
	m := event.Measurement{N: 2 + turn%2, Acked: acked}
	for i := range m.N {
		ref := uint64(1 + (turn+i)%3)
		boot, extra := origin-int64(ref)*1000*ms, int64(i)*ms/1000
		m.Bounds[i] = event.Bound{Ref: ref, Range: event.Range{Lo: boot + offset.Lo - extra, Hi: boot + offset.Hi + extra}}
		if i == 0 {
			m.Wall = boot
		}
	}
	return m
}

// String lists the events for a person, with times in ms from the origin.
func (x *Execution) String() string {
	var b strings.Builder
	for _, e := range x.Events {
		fmt.Fprintf(&b, "%-9s true=%s time=%s", label(e.Stream, e.Seq), show(e.True), show(e.Time))
		add := func(when bool, format string, args ...any) {
			if when {
				fmt.Fprintf(&b, format, args...)
			}
		}
		add(!e.HLC.IsZero(), " hlc=%s+%d", show(e.HLC.L), e.HLC.C)
		add(e.HasState, " channel=%d", e.channel)
		add(e.Gap, " gap")
		add(e.Last, " last")
		add(e.Step != 0, " step=%d", e.Step)
		add(e.Measured.Arrived != 0, " arrived=%s", show(e.Measured.Arrived))
		add(e.HasOffset, " offset=%v", e.Offset)
		first := e.Measured.Bounds[0]
		add(e.Measured.N > 0, " measured={%d %d} ref=%d n=%d acked=%d",
			first.Lo-e.Measured.Wall, first.Hi-e.Measured.Wall, first.Ref, e.Measured.N, e.Measured.Acked)
		for _, s := range e.Received {
			add(true, " heard=%s", label(s.Stream, s.Seq))
			add(s.Full, "(full)")
		}
		add(!e.Saved, " NEVER SAVED")
		b.WriteByte('\n')
	}
	return b.String()
}

func label(s event.Stream, seq uint64) string {
	return fmt.Sprintf("%s/%d/%d", s.Process, s.Incarnation, seq)
}

func show(t int64) string { return fmt.Sprintf("%.6f", float64(t-origin)/float64(ms)) }
