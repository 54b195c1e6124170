// Package twinlog draws seeded logs, for tests that give one to several replicas and compare them.
package twinlog

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Log draws what a shard's log may hold: every kind of rule, sender and mishap, in bursts that use up the rules' credit.
type Log struct {
	*rand.Rand
	senders []*sender
	// Now is the true time, and Tick how far each entry takes it.
	Now, Tick int64
	channels  int
	// One event in talk receives a message, and a sender meets with a mishap once in calm ticks.
	talk, calm int
	listLength int
	epsilon    int
	rules      []string
}

type sender struct {
	event.Encoder
	last   event.Stamp
	unsent []event.Frame
	// rate is its changes in a tick. Its clock is offset ahead, and is measured, reported or neither.
	rate              float64
	offset, slack     int64
	measured, reports bool
	// It delivers nothing before cutUntil, and does nothing before idleUntil.
	cutUntil, idleUntil int64
	mishap              func(*event.Event)
}

// OneOf draws one of the choices.
func OneOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

const ms int64 = 1e6

const start = 1_790_000_000_000 * ms

// Ticks is how long a log lasts.
const Ticks = 80

// New returns the log of a seed.
func New(seed uint64) *Log {
	r := rand.New(rand.NewPCG(seed, 45))
	l := &Log{
		Rand: r, Now: start, Tick: OneOf[int64](r, 20, 100, 400) * ms, channels: OneOf(r, 3, 30, 1000, 48_000), talk: OneOf(r, 2, 30, 1<<30),
		calm: OneOf(r, 15, 100, 2000), listLength: OneOf(r, 2, 2, 70), epsilon: OneOf(r, 5, 5, 100),
	}
	n, events, measured := OneOf(r, 3, 6, 18, 24, 40, 70), OneOf(r, 10.0, 60, 400), r.IntN(3)
	for i := range n {
		s := &sender{rate: events / float64(n) * OneOf(r, 0.1, 1, 2), offset: r.Int64N(2*ms) - ms, slack: OneOf(r, ms/20, ms/20, ms)}
		s.last.Stream, s.measured = event.Stream{Process: fmt.Sprintf("p%02d", i), Incarnation: 1}, r.IntN(2) < measured
		s.reports = !s.measured && r.IntN(8) == 0
		if r.IntN(l.calm) < 3 {
			s.idleUntil = start + r.Int64N(Ticks*l.Tick)
		}
		l.senders = append(l.senders, s)
	}
	if r.IntN(3) == 0 {
		l.senders[0].rate = events
	}
	for range 1 + r.IntN(3) {
		l.rules = append(l.rules, l.drawRule())
	}
	return l
}

// Process draws a sender's name.
func (l *Log) Process() string { return OneOf(l.Rand, l.senders...).last.Process }

func (l *Log) drawRule() string {
	var names []string
	for _, s := range l.senders[l.IntN(2):] {
		names = append(names, s.last.Process)
	}
	group := "processes: [" + OneOf(l.Rand, "'p*'", "'p*'", "'p0*', 'p1*'", strings.Join(names, ", ")) + "], "
	ofTwo := "when: '" + OneOf(l.Rand, "a.ch == b.ch", "has(a.ch) && has(b.ch) && a.ch == b.ch", "a.on && b.on && a.ch == b.ch",
		"math.abs(a.ch - b.ch) < 2", "math.abs(a.ch - b.ch) < 2 && a.on == b.on", "sets.intersects(a.keys, b.keys)", "a.ch + b.ch == 1") + "'"
	return OneOf(l.Rand, "over: pairs, "+group+ofTwo, "over: pairs, "+group+ofTwo, "over: neighbours, "+ofTwo, "over: neighbours, "+ofTwo,
		"over: all, "+group+OneOf(l.Rand, "when: p.ch != 1", "when: 'p.keys.all(k, k != 0)'"),
		"over: all, "+group+OneOf(l.Rand, "at_least: 2, when: p.ch < 2", "at_least: 2, when: 'p.keys.exists(k, k % 3 == 0)'", "sum: p.ch % 3, above: 3, when: p.on"),
	) + l.drawLength()
}

func (l *Log) drawLength() string {
	return OneOf(l.Rand, "", "", "", "", ", for: 0s", ", for: 30ms", ", for: 1s")
}

// ChangeRules changes one thing.
func (l *Log) ChangeRules() {
	switch rule := &l.rules[l.IntN(len(l.rules))]; l.IntN(4) {
	case 0:
		l.epsilon = OneOf(l.Rand, 5, 20, 100)
	case 1:
		*rule = l.drawRule()
	case 2:
		*rule = strings.Replace(*rule, "processes: [", fmt.Sprintf("processes: ['q%d*', ", l.Now), 1)
	default:
		*rule, _, _ = strings.Cut(*rule, ", for:")
		*rule += l.drawLength()
	}
}

// Source has the first process for a hub, and the others in a chain round it.
func (l *Log) Source() string {
	var text strings.Builder
	fmt.Fprintf(&text, "epsilon: %dms\nmax_silence: 8s\ntopology: [[p00, p01]", l.epsilon)
	for i := 2; i < len(l.senders); i++ {
		fmt.Fprintf(&text, ", [p00, p%02d], [p%02d, p%02d]", i, i-1, i)
	}
	text.WriteString("]\nrules:\n")
	for i, rule := range l.rules {
		fmt.Fprintf(&text, "  - {name: r%d, %s}\n", i, rule)
	}
	return text.String()
}

// NextFrames lets a tick pass, and returns what has arrived.
func (l *Log) NextFrames() (frames []event.Frame) {
	type change struct {
		at int64
		of *sender
	}
	var changes []change
	outage := l.IntN(25) == 0
	for _, s := range l.senders {
		if l.IntN(l.calm) == 0 {
			l.befall(s)
		}
		if outage && l.IntN(4) > 0 {
			s.cutUntil = l.Now + 12*l.Tick
		}
		for n := max(int(s.rate+l.Float64()), l.IntN(2)); n > 0; n-- {
			changes = append(changes, change{l.Now + l.Int64N(l.Tick), s})
		}
	}
	slices.SortStableFunc(changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	for _, c := range changes {
		if c.at >= c.of.idleUntil {
			l.write(c.of, c.at)
		}
	}
	l.Now += l.Tick
	for _, i := range l.Perm(len(l.senders)) {
		if s := l.senders[i]; l.Now >= s.cutUntil {
			s.cut()
			frames, s.unsent = append(frames, s.unsent...), nil
		}
	}
	for i := range frames {
		frames[i].Measured.Arrived = l.Now
	}
	return frames
}

func (l *Log) befall(s *sender) {
	until := l.Now + l.Int64N(Ticks/2*l.Tick)
	switch step := OneOf[int64](l.Rand, -300, 20, 5000) * ms; l.IntN(8) {
	case 0:
		s.cutUntil = until
	case 1:
		s.idleUntil = until
	case 2:
		s.restart(until)
	case 3:
		s.mishap = func(ev *event.Event) { ev.Last = true }
	case 4:
		s.mishap = func(ev *event.Event) { ev.Gap = true }
	case 5:
		s.offset, s.mishap = s.offset+step, func(ev *event.Event) { ev.Step = step }
	case 6:
		s.offset, s.cutUntil = step, until
	default:
		s.offset = 0
	}
}

func (s *sender) restart(at int64) {
	s.cut()
	s.Encoder, s.idleUntil = event.Encoder{}, at
	s.last = event.Stamp{Stream: event.Stream{Process: s.last.Process, Incarnation: s.last.Incarnation + 1}}
}

func (l *Log) write(s *sender, at int64) {
	ev := &event.Event{Stream: s.last.Stream, Seq: s.last.Seq + 1, Time: at + s.offset, HLC: event.HLC{L: at + s.offset}}
	if ev.Seq == 1 || l.Float64() < 2*s.rate {
		ev.HasState, ev.State = true, l.drawState(ev.Seq)
	}
	if from := OneOf(l.Rand, l.senders...); l.IntN(l.talk) == 0 && from != s && from.last.Seq > 0 {
		ev.Received = []event.Stamp{from.last}
	}
	for _, before := range append([]event.Stamp{s.last}, ev.Received...) {
		if !before.HLC.Less(ev.HLC) {
			ev.HLC = event.HLC{L: before.HLC.L, C: before.HLC.C + 1}
		}
	}
	if s.reports {
		ev.HasOffset, ev.Offset = true, s.bounds()
	}
	if s.mishap != nil && ev.Seq > 1 {
		s.mishap(ev)
	}
	s.last, s.mishap = event.Stamp{Stream: ev.Stream, Seq: ev.Seq, Full: true, Time: ev.Time, HLC: ev.HLC}, nil
	if s.Add(ev); ev.Last {
		s.restart(at + l.Int64N(Ticks*l.Tick))
	} else if s.Full() {
		s.cut()
	}
}

func (l *Log) drawState(seq uint64) event.State {
	number := func(n int) event.Value { return event.Value{Kind: event.Int, Bits: uint64(n)} }
	var keys event.ListBuilder
	for range int(seq) % l.listLength {
		_ = keys.Add(number(l.IntN(l.channels * l.listLength * l.listLength)))
	}
	fields := []event.Field{{Name: "keys", Value: keys.Value()}, {Name: "on", Value: event.Value{Kind: event.Bool, Bits: l.Uint64N(2)}}}
	if l.IntN(10*l.calm) > 0 {
		fields = append(fields, event.Field{Name: "ch", Value: number(l.IntN(l.channels))})
	}
	state, _ := event.NewState(fields...)
	return state
}

func (s *sender) bounds() event.Range {
	return event.Range{Lo: s.offset - s.slack, Hi: s.offset + s.slack}
}

func (s *sender) cut() {
	if s.Len() == 0 {
		return
	}
	f := s.Cut(nil)
	if s.measured {
		f.Measured = event.Measurement{N: 1, Acked: f.Seq - 1}
		f.Measured.Bounds[0] = event.Bound{Ref: 7, Range: s.bounds()}
	}
	s.unsent = append(s.unsent, f)
}
