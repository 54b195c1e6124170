package scenario

import (
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
)

// draft is an event whose words are being read.
type draft struct {
	event.Event
	numbers
	script *Script
	// shift is added to each reading on the line.
	shift                  int64
	ownHLC, untimed, joins bool
}

func (s *Script) event(process string, words []string, state string, shift int64) (err error) {
	previous := s.newest(process)
	d := draft{script: s, shift: Origin + shift}
	d.Stream = event.Stream{Process: process, Incarnation: max(previous.Incarnation, 1)}
	d.Seq = previous.Seq + 1
	d.Time = d.reading(words[0])
	for _, word := range words[1:] {
		d.take(word)
	}
	if d.HasState = state != ""; d.HasState {
		if d.State, err = jsonl.ParseState([]byte(state)); err != nil {
			return err
		}
	}
	if !d.ownHLC {
		d.HLC = NextHLC(&d.Event, previous)
	}
	for i := 0; d.untimed && i < len(d.Received); i++ {
		d.Received[i] = event.Stamp{Stream: d.Received[i].Stream, Seq: d.Received[i].Seq}
	}
	if d.Measured.N == 0 && d.Measured.Arrived == 0 {
		d.Measured.History = true
	}
	s.tell(&d)
	return d.err
}

// NextHLC returns that of an event with full stamps, given its process's previous one.
func NextHLC(ev *event.Event, previous event.Stamp) event.HLC {
	hlc := event.HLC{L: ev.Time}
	for _, s := range append(slices.Clip(ev.Received), previous) {
		if !s.HLC.Less(hlc) {
			hlc = event.HLC{L: s.HLC.L, C: s.HLC.C + 1}
		}
	}
	return hlc
}

func (s *Script) newest(process string) event.Stamp {
	if told := s.told[process]; len(told) > 0 {
		return told[len(told)-1]
	}
	return event.Stamp{}
}

func (s *Script) tell(d *draft) {
	if s.told == nil {
		s.told = map[string][]event.Stamp{}
	}
	s.told[d.Process] = append(s.told[d.Process], event.Stamp{Stream: d.Stream, Seq: d.Seq, Full: true, Time: d.Time, HLC: d.HLC})
	s.open = append(s.open, d.Event)
	if !d.joins {
		s.steps = append(s.steps, Step{Events: s.open})
		s.open = nil
	}
}

func (d *draft) reading(text string) int64 { return d.shift + d.millis(text) }

func (d *draft) take(word string) {
	name, value, _ := strings.Cut(word, "=")
	switch name {
	case "gap":
		d.Gap = true
	case "last":
		d.Last = true
	case "step":
		d.Step = d.millis(value)
	case "offset":
		d.HasOffset, d.Offset = true, d.span(value)
	case "run":
		d.Incarnation, d.Seq = d.whole(value), 1
	case "seq":
		d.Seq = d.whole(value)
	case "hlc":
		d.ownHLC, d.HLC = true, d.hlc(value)
	case "heard":
		d.Received = append(d.Received, d.stamp(value))
	case "untimed":
		d.untimed = true
	case "more":
		d.joins = true
	default:
		d.measure(name, value)
	}
}

func (d *draft) measure(name, value string) {
	m := &d.Measured
	switch {
	case name == "bounds" && m.N < event.MaxBounds:
		span, ref, named := strings.Cut(value, "@")
		m.Bounds[m.N] = event.Bound{Ref: 1, Range: d.span(span)}
		if named {
			m.Bounds[m.N].Ref = d.whole(ref)
		}
		m.N++
	case name == "estimate":
		m.Estimated, m.Estimate = true, d.millis(value)
	case name == "wall":
		m.Wall = d.millis(value)
	case name == "delay":
		m.Arrived = d.Time + d.millis(value)
	case name == "history":
		m.History = true
	default:
		d.fail("an event takes no %q", name)
	}
}

func (d *draft) hlc(text string) event.HLC {
	if text == "none" {
		return event.HLC{}
	}
	l, c, _ := strings.Cut(text, ":")
	return event.HLC{L: d.reading(l), C: d.whole(c)}
}

func (d *draft) stamp(text string) event.Stamp {
	if parts := strings.SplitN(text, ":", 5); len(parts) == 5 {
		stream := event.Stream{Process: parts[0], Incarnation: d.whole(parts[1])}
		return event.Stamp{Stream: stream, Seq: d.whole(parts[2]), Full: true, Time: d.reading(parts[3]), HLC: d.hlc(parts[4])}
	}
	process, seq, earlier := strings.Cut(text, "/")
	for _, told := range slices.Backward(d.script.told[process]) {
		if !earlier || told.Seq == d.whole(seq) {
			return told
		}
	}
	d.fail("%s has not been told", text)
	return event.Stamp{}
}
