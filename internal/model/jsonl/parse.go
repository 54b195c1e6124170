// Package jsonl holds the JSON Lines forms of events and verdicts. Every 64-bit
// number is read and written exactly.
package jsonl

import (
	"hash/maphash"
	"math"
	"strconv"
	"strings"
	"sync"

	"github.com/skewmon/skewmon/internal/model/event"
)

// parser is a scanner with the memory that lets it read most lines without
// allocating.
type parser struct {
	scanner
	// names is a direct-mapped cache of strings that were seen lately.
	names [4096]string
	// fields is the state being read, and columns and shape are the last one's.
	fields  []event.Field
	columns []event.Column
	shape   string
}

var (
	parsers  = sync.Pool{New: func() any { return new(parser) }}
	nameSeed = maphash.MakeSeed()
)

func parse(line []byte, read func(*parser)) error {
	p := parsers.Get().(*parser)
	p.scanner = scanner{b: line}
	read(p)
	p.end()
	err := p.err
	p.scanner = scanner{}
	parsers.Put(p)
	return err
}

func (p *parser) intern(b []byte) string {
	if len(b) > event.MaxNameBytes {
		return string(b)
	}
	name := &p.names[maphash.Bytes(nameSeed, b)%uint64(len(p.names))]
	if *name != string(b) {
		*name = string(b)
	}
	return *name
}

// ParseEvent reads one event, and checks all that can be checked without its
// stream. It reuses the memory of ev.Received and ev.State.Values, so Clone an
// event that must outlive the next call. It keeps no reference to line.
func ParseEvent(line []byte, ev *event.Event) error {
	*ev = event.Event{Received: ev.Received[:0], State: event.State{Values: ev.State.Values[:0]}}
	ev.Incarnation = 1
	return parse(line, func(p *parser) { p.event(ev) })
}

// object describes the keys of one kind of JSON object.
type object struct {
	name string
	// keys starts with those that are required.
	keys     []string
	required int
}

var (
	eventKeys    = object{"an event", strings.Fields("process seq time hlc state received incarnation offset gap last step measured arrived steady"), 3}
	stampKeys    = object{"a stamp", strings.Fields("process seq time hlc incarnation"), 2}
	measuredKeys = object{"measured", strings.Fields("wall acked bounds estimate"), 0}
	boundKeys    = object{"a bound", strings.Fields("ref lo hi"), 3}
)

// given is a set of an object's keys, by index.
type given uint16

// key returns the known key that text spells, or "" if its value needs no
// reading: it is null, which is the same as absent, or is refused.
func (p *parser) key(o *object, text []byte, seen *given) string {
	for i, key := range o.keys {
		if key != string(text) {
			continue
		}
		if *seen&(1<<i) != 0 {
			p.fail("%q is given twice in %s", key, o.name)
		}
		if p.word("null") {
			return ""
		}
		*seen |= 1 << i
		return key
	}
	p.fail("%s has no field %s; its fields are %s", o.name, excerpt(text), strings.Join(o.keys, ", "))
	return ""
}

func (p *parser) require(o *object, seen given) {
	for i, key := range o.keys[:o.required] {
		if seen&(1<<i) == 0 {
			p.fail("%s needs %q", o.name, key)
		}
	}
}

func (p *parser) event(ev *event.Event) {
	var seen given
	for text := range p.members("an event, which is a JSON object,") {
		p.eventField(p.key(&eventKeys, text, &seen), ev)
	}
	p.require(&eventKeys, seen)
	if ev.Seq == 1 {
		if unit := unitOf(float64(ev.Time)); unit != "" {
			p.wrongUnit("time", strconv.FormatInt(ev.Time, 10), unit)
		}
	}
	if len(ev.Received) > 0 && ev.HLC.IsZero() {
		p.fail(`an event with "received" needs an "hlc"`)
	}
	for i := range ev.Received {
		if s := &ev.Received[i]; s.Full && !s.HLC.Less(ev.HLC) {
			p.fail("hlc [%d,%d] must exceed [%d,%d], the stamp received from %q", ev.HLC.L, ev.HLC.C, s.HLC.L, s.HLC.C, s.Process)
		}
	}
}

func (p *parser) eventField(key string, ev *event.Event) {
	switch key {
	case "process":
		ev.Process = p.process()
	case "incarnation":
		ev.Incarnation = p.uint(key, 1, math.MaxUint64)
	case "seq":
		ev.Seq = p.uint(key, 1, event.MaxTime)
	case "time":
		ev.Time = p.reading(key)
	case "hlc":
		ev.HLC = p.hlc()
	case "state":
		ev.HasState, ev.State = true, p.state(ev.State.Values)
	case "received":
		ev.Received = p.stamps(ev.Received)
	case "offset":
		ev.HasOffset, ev.Offset = true, p.offset()
	case "gap":
		ev.Gap = p.bool()
	case "last":
		ev.Last = p.bool()
	case "step":
		ev.Step = p.int(key, -event.MaxTime, event.MaxTime)
	case "measured":
		p.measured(&ev.Measured)
	case "steady":
		ev.HasSteady, ev.Steady = true, p.steady()
	case "arrived":
		ev.Measured.Arrived = p.reading(key)
	}
}

func (p *parser) process() string {
	name := p.intern(p.text("the process name, in double quotes,"))
	if err := event.CheckName(name); err != nil {
		p.fail("%w", err)
	}
	return name
}

func (p *parser) hlc() (h event.HLC) {
	p.expect('[', "the hlc, written [l, c],")
	h.L = p.reading("the hlc's l")
	p.expect(',', "the second half of [l, c]")
	h.C = p.uint("the hlc's c", 0, math.MaxUint64)
	p.expect(']', "the end of [l, c]")
	return h
}

func (p *parser) offset() (r event.Range) {
	p.expect('[', "the offset, written [lo, hi],")
	r.Lo = p.bound("the offset's lo, in nanoseconds,")
	p.expect(',', "the second half of [lo, hi]")
	r.Hi = p.bound("the offset's hi, in nanoseconds,")
	p.expect(']', "the end of [lo, hi]")
	if r.Lo > r.Hi {
		p.fail("the offset is [%d, %d], but lo may not exceed hi", r.Lo, r.Hi)
	}
	return r
}

func (p *parser) steady() (r event.Range) {
	p.expect('[', "steady, written [before, after],")
	r.Lo = p.bound("steady's first reading, in nanoseconds,")
	p.expect(',', "the second half of [before, after]")
	r.Hi = p.bound("steady's second reading, in nanoseconds,")
	p.expect(']', "the end of [before, after]")
	if r.Lo > r.Hi {
		p.fail("steady is [%d, %d], but that clock never goes back", r.Lo, r.Hi)
	}
	return r
}

func (p *parser) bound(what string) int64 { return p.int(what, -event.MaxTime/2, event.MaxTime/2) }

func (p *parser) stamps(stamps []event.Stamp) []event.Stamp {
	for range p.items("a list of stamps") {
		if len(stamps) == event.MaxStamps {
			p.fail("an event may have received at most %d stamps", event.MaxStamps)
		}
		stamps = append(stamps, event.Stamp{Stream: event.Stream{Incarnation: 1}})
		p.stamp(&stamps[len(stamps)-1])
	}
	return stamps
}

func (p *parser) stamp(s *event.Stamp) {
	var seen given
	hasHLC := false
	for text := range p.members("a stamp, which is a JSON object,") {
		switch p.key(&stampKeys, text, &seen) {
		case "process":
			s.Process = p.process()
		case "incarnation":
			s.Incarnation = p.uint("a stamp's incarnation", 1, math.MaxUint64)
		case "seq":
			s.Seq = p.uint("a stamp's seq", 1, event.MaxTime)
		case "time":
			s.Full, s.Time = true, p.reading("a stamp's time")
		case "hlc":
			hasHLC, s.HLC = true, p.hlc()
		}
	}
	p.require(&stampKeys, seen)
	if s.Full != hasHLC {
		p.fail(`a stamp needs both "time" and "hlc", or neither`)
	}
}

func (p *parser) measured(m *event.Measurement) {
	var seen given
	for text := range p.members("measured, which is a JSON object,") {
		switch key := p.key(&measuredKeys, text, &seen); key {
		case "wall":
			m.Wall = p.int(key, -event.MaxTime, event.MaxTime)
		case "estimate":
			m.Estimated, m.Estimate = true, p.int(key, -event.MaxTime, event.MaxTime)
		case "acked":
			m.Acked = p.uint(key, 0, event.MaxTime)
		case "bounds":
			for range p.items("a list of bounds") {
				if m.N == event.MaxBounds {
					p.fail("measured may hold at most %d bounds", event.MaxBounds)
					return
				}
				m.Bounds[m.N] = p.measuredBound()
				m.N++
			}
		}
	}
}

func (p *parser) measuredBound() (b event.Bound) {
	var seen given
	for text := range p.members("a bound, which is a JSON object,") {
		switch key := p.key(&boundKeys, text, &seen); key {
		case "ref":
			b.Ref = p.uint(key, 1, math.MaxUint64)
		case "lo":
			b.Lo = p.int(key, -event.MaxTime, event.MaxTime)
		case "hi":
			b.Hi = p.int(key, -event.MaxTime, event.MaxTime)
		}
	}
	p.require(&boundKeys, seen)
	if b.Lo > b.Hi {
		p.fail("a bound's lo may not exceed its hi")
	}
	return b
}
