// Package jsonl holds the JSON Lines forms of events and verdicts. Every 64-bit
// number is read and written exactly.
package jsonl

import (
	"bytes"
	"hash/maphash"
	"math"
	"sync"

	"github.com/skewmon/skewmon/internal/model/event"
)

// parser is a scanner with the memory that lets it read most lines without
// allocating.
type parser struct {
	scanner
	// names is a cache of strings that were seen lately, two for each hash.
	names [4096][2]string
	// processes has short names that were found good, by the bytes in which they were written.
	processes [4096]writtenName
	// fields is the state being read, and columns and shape are the last one's.
	fields  []event.Field
	columns []event.Column
	shape   string
	list    event.ListBuilder
	orders  struct{ event, stamp, measured, bound keyOrder }
	// dated says that the event's time was written as a date, which has no unit to mistake.
	dated bool
	// bare says that one of the event's stamps has no time, and is not marked as saved so.
	bare bool
	// wild describes a value of the event that no sender may write, but that the SDK's port saves and an export may have.
	wild string
}

var (
	parsers  = sync.Pool{New: func() any { return new(parser) }}
	nameSeed = maphash.MakeSeed()
)

func parse(line []byte, read func(*parser)) error {
	p := parsers.Get().(*parser)
	p.b, p.at = line, 0
	read(p)
	p.end()
	err := p.err
	p.b, p.err = nil, nil
	parsers.Put(p)
	return err
}

func (p *parser) intern(b []byte) string {
	if len(b) > event.MaxNameBytes {
		return string(b)
	}
	names := &p.names[maphash.Bytes(nameSeed, b)%uint64(len(p.names))]
	if names[1] == string(b) {
		return names[1]
	}
	if names[0] != string(b) {
		names[0], names[1] = string(b), names[0]
	}
	return names[0]
}

// ParseEvent reads one event, and checks all that can be checked without its
// stream. It reuses the memory of ev.Received and ev.State.Values, so Clone an
// event that must outlive the next call. It keeps no reference to line.
func ParseEvent(line []byte, ev *event.Event) error {
	_, err := parseEvent(line, ev)
	return err
}

func parseEvent(line []byte, ev *event.Event) (dated bool, err error) {
	*ev = event.Event{Received: ev.Received[:0], State: event.State{Values: ev.State.Values[:0]}}
	ev.Incarnation = 1
	err = parse(line, func(p *parser) {
		p.event(ev)
		dated = p.dated
	})
	return dated, err
}

var (
	eventKeys    = newObject("an event", "process seq time hlc state received incarnation offset gap last step measured arrived sequel slewing history steady left contested doubt since", 3)
	stampKeys    = newObject("a stamp", "process seq time hlc incarnation untimed", 2)
	measuredKeys = newObject("measured", "wall acked bounds estimate checked", 0)
	boundKeys    = newObject("a bound", "ref lo hi", 3)
)

const needsTime = `a stamp needs both "time" and "hlc", as the event that it names has them`

// fromCluster reports whether an event has what a cluster adds. Only such an event may have a stamp with no time and
// no mark. Any other could hide that its message was early, since the event that it names may never be saved.
func fromCluster(ev *event.Event) bool {
	return ev.Measured.WithoutSequel() != event.Measurement{History: ev.Measured.History}
}

func (p *parser) event(ev *event.Event) {
	p.bare, p.wild = false, ""
	// As the loop's own variable it would be copied for every key.
	e := entries{object: eventKeys, order: &p.orders.event}
	for p.next(&e) {
		p.eventField(e.key, ev)
	}
	// A sender that has its clock measured knows the unit, and that clock may well be in 1970.
	if ev.Seq == 1 && !p.dated && !ev.HasSteady {
		if err := CheckFirstTime(ev.Time, false); err != nil {
			p.fail("%w", err)
		}
	}
	if len(ev.Received) > 0 && ev.HLC.IsZero() {
		p.fail(`an event with "received" needs an "hlc"`)
	}
	if p.wild != "" && !fromCluster(ev) {
		p.fail("%s", p.wild)
	}
	if p.bare && !fromCluster(ev) {
		p.fail(needsTime)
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
		from := p.at
		ev.Time = p.reading(key)
		p.dated = p.err == nil && bytes.IndexByte(p.b[from:p.at], ':') >= 0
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
		if ev.Step = p.int(key, math.MinInt64, math.MaxInt64); ev.Step < -event.MaxTime || ev.Step > event.MaxTime {
			p.wild = "step must be less than 146 years"
		}
	case "measured":
		p.measured(&ev.Measured)
	case "steady":
		ev.HasSteady, ev.Steady = true, p.steady()
	case "arrived":
		ev.Measured.Arrived = p.reading(key)
	case "sequel":
		ev.Measured.Sequel = p.reading(key)
	case "slewing":
		ev.Measured.Slewing = p.bool()
	case "history":
		ev.Measured.History = p.bool()
	case "left":
		ev.Left = p.reading(key)
	case "contested":
		ev.Contested = p.contested()
	case "since":
		ev.Since = p.reading(key)
	case "doubt":
		ev.Doubt = p.doubt()
	}
}

func (p *parser) doubt() *event.Doubt {
	doubt, n, err := event.ReadDoubt(p.b[p.at:])
	if p.at += n; err != nil {
		p.fail(`"doubt" should be as an export has it: %w`, err)
	}
	return doubt
}

func (p *parser) contested() (r event.Range) {
	p.expect('[', "contested, written [from, to],")
	r.Lo = p.reading("contested's from")
	p.expect(',', "the second half of [from, to]")
	r.Hi = p.reading("contested's to")
	if p.expect(']', "the end of [from, to]"); r.Lo > r.Hi {
		p.fail("contested ends before it begins")
	}
	return r
}

func (p *parser) hlc() (h event.HLC) {
	p.expect('[', "the hlc, written [l, c],")
	if h.L = p.time("the hlc's l"); uint64(h.L) > event.MaxTime {
		p.wild = "the hlc's l must lie between the years 1970 and 2116"
	}
	p.expect(',', "the second half of [l, c]")
	h.C = p.uint("the hlc's c", 0, math.MaxUint64)
	p.expect(']', "the end of [l, c]")
	return h
}

// rangeWords name the parts of a range in error messages.
type rangeWords struct{ open, lo, comma, hi, close string }

var (
	offsetWords = rangeWords{
		"the offset, written [lo, hi],", "the offset's lo, in nanoseconds,", "the second half of [lo, hi]",
		"the offset's hi, in nanoseconds,", "the end of [lo, hi]",
	}
	steadyWords = rangeWords{
		"steady, written [before, after],", "steady's first reading, in nanoseconds,", "the second half of [before, after]",
		"steady's second reading, in nanoseconds,", "the end of [before, after]",
	}
)

func (p *parser) bounds(words *rangeWords) (r event.Range) {
	p.expect('[', words.open)
	r.Lo = p.bound(words.lo)
	p.expect(',', words.comma)
	r.Hi = p.bound(words.hi)
	p.expect(']', words.close)
	return r
}

func (p *parser) offset() event.Range {
	r := p.bounds(&offsetWords)
	if r.Lo > r.Hi {
		p.fail("the offset is [%d, %d], but lo may not exceed hi", r.Lo, r.Hi)
	}
	return r
}

func (p *parser) steady() event.Range {
	r := p.bounds(&steadyWords)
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
	if p.peek() == '"' {
		read, err := event.ParseStampText(string(p.text("a stamp")))
		if err != nil {
			p.fail("%w", err)
		}
		*s = read
		return
	}
	hasHLC, untimed := false, false
	e := entries{object: stampKeys, order: &p.orders.stamp}
	for p.next(&e) {
		switch e.key {
		case "process":
			s.Process = p.process()
		case "incarnation":
			if s.Incarnation = p.uint("a stamp's incarnation", 0, math.MaxUint64); s.Incarnation == 0 {
				p.wild = "a stamp's incarnation must be at least 1"
			}
		case "seq":
			s.Seq = p.uint("a stamp's seq", 1, event.MaxTime)
		case "time":
			s.Full, s.Time = true, p.reading("a stamp's time")
		case "hlc":
			hasHLC, s.HLC = true, p.hlc()
		case "untimed":
			untimed = p.bool()
		}
	}
	if s.Full != hasHLC {
		p.fail(needsTime)
	}
	p.bare = p.bare || !s.Full && !untimed
}

func (p *parser) measured(m *event.Measurement) {
	e := entries{object: measuredKeys, order: &p.orders.measured}
	for p.next(&e) {
		switch key := e.key; key {
		case "wall":
			m.Wall = p.int(key, -event.MaxTime, event.MaxTime)
		case "estimate":
			m.Estimated, m.Estimate = true, p.int(key, -event.MaxTime, event.MaxTime)
		case "checked":
			m.Checked = p.reading(key)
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
	e := entries{object: boundKeys, order: &p.orders.bound}
	for p.next(&e) {
		switch key := e.key; key {
		case "ref":
			b.Ref = p.uint(key, 1, math.MaxUint64)
		case "lo":
			b.Lo = p.int(key, -event.MaxTime, event.MaxTime)
		case "hi":
			b.Hi = p.int(key, -event.MaxTime, event.MaxTime)
		}
	}
	if b.Lo > b.Hi {
		p.fail("a bound's lo may not exceed its hi")
	}
	return b
}
