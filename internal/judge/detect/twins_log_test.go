package detect_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/model/event"
)

// twinLog draws what a shard's log may hold: every kind of rule, sender and mishap, in bursts that use up the rules' credit.
type twinLog struct {
	*rand.Rand
	senders []*twinSender
	// now is the true time, and tick how far each entry takes it.
	now, tick int64
	channels  int
	// One event in talk receives a message, and a sender meets with a mishap once in calm ticks.
	talk, calm int
	listLength int
	epsilon    int
	rules      []string
}

type twinSender struct {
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

func oneOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

const twinTicks = 80

func newTwinLog(seed uint64) *twinLog {
	r := rand.New(rand.NewPCG(seed, 45))
	l := &twinLog{
		Rand: r, now: t0, tick: oneOf[int64](r, 20, 100, 400) * ms, channels: oneOf(r, 3, 30, 1000, 48_000), talk: oneOf(r, 2, 30, 1<<30),
		calm: oneOf(r, 15, 100, 2000), listLength: oneOf(r, 2, 2, 70), epsilon: oneOf(r, 5, 5, 100),
	}
	n, events, measured := oneOf(r, 3, 6, 18, 24, 40, 70), oneOf(r, 10.0, 60, 400), r.IntN(3)
	for i := range n {
		s := &twinSender{rate: events / float64(n) * oneOf(r, 0.1, 1, 2), offset: r.Int64N(2*ms) - ms, slack: oneOf(r, ms/20, ms/20, ms)}
		s.last.Stream, s.measured = event.Stream{Process: fmt.Sprintf("p%02d", i), Incarnation: 1}, r.IntN(2) < measured
		s.reports = !s.measured && r.IntN(8) == 0
		if r.IntN(l.calm) < 3 {
			s.idleUntil = t0 + r.Int64N(twinTicks*l.tick)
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

func (l *twinLog) drawRule() string {
	var names []string
	for _, s := range l.senders[l.IntN(2):] {
		names = append(names, s.last.Process)
	}
	group := "processes: [" + oneOf(l.Rand, "'p*'", "'p*'", "'p0*', 'p1*'", strings.Join(names, ", ")) + "], "
	ofTwo := "when: '" + oneOf(l.Rand, "a.ch == b.ch", "has(a.ch) && has(b.ch) && a.ch == b.ch", "a.on && b.on && a.ch == b.ch",
		"math.abs(a.ch - b.ch) < 2", "math.abs(a.ch - b.ch) < 2 && a.on == b.on", "sets.intersects(a.keys, b.keys)", "a.ch + b.ch == 1") + "'"
	return oneOf(l.Rand, "over: pairs, "+group+ofTwo, "over: pairs, "+group+ofTwo, "over: neighbours, "+ofTwo, "over: neighbours, "+ofTwo,
		"over: all, "+group+oneOf(l.Rand, "when: p.ch != 1", "when: 'p.keys.all(k, k != 0)'"),
		"over: all, "+group+oneOf(l.Rand, "at_least: 2, when: p.ch < 2", "at_least: 2, when: 'p.keys.exists(k, k % 3 == 0)'", "sum: p.ch % 3, above: 3, when: p.on"),
	) + l.drawLength()
}

func (l *twinLog) drawLength() string {
	return oneOf(l.Rand, "", "", "", "", ", for: 0s", ", for: 30ms", ", for: 1s")
}

// changeRules changes one thing.
func (l *twinLog) changeRules() {
	switch rule := &l.rules[l.IntN(len(l.rules))]; l.IntN(4) {
	case 0:
		l.epsilon = oneOf(l.Rand, 5, 20, 100)
	case 1:
		*rule = l.drawRule()
	case 2:
		*rule = strings.Replace(*rule, "processes: [", fmt.Sprintf("processes: ['q%d*', ", l.now), 1)
	default:
		*rule, _, _ = strings.Cut(*rule, ", for:")
		*rule += l.drawLength()
	}
}

// source has the first process for a hub, and the others in a chain round it.
func (l *twinLog) source() string {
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

// nextFrames lets a tick pass, and returns what has arrived.
func (l *twinLog) nextFrames() (frames []event.Frame) {
	type change struct {
		at int64
		of *twinSender
	}
	var changes []change
	outage := l.IntN(25) == 0
	for _, s := range l.senders {
		if l.IntN(l.calm) == 0 {
			l.befall(s)
		}
		if outage && l.IntN(4) > 0 {
			s.cutUntil = l.now + 12*l.tick
		}
		for n := max(int(s.rate+l.Float64()), l.IntN(2)); n > 0; n-- {
			changes = append(changes, change{l.now + l.Int64N(l.tick), s})
		}
	}
	slices.SortStableFunc(changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	for _, c := range changes {
		if c.at >= c.of.idleUntil {
			l.write(c.of, c.at)
		}
	}
	l.now += l.tick
	for _, i := range l.Perm(len(l.senders)) {
		if s := l.senders[i]; l.now >= s.cutUntil {
			s.cut()
			frames, s.unsent = append(frames, s.unsent...), nil
		}
	}
	for i := range frames {
		frames[i].Measured.Arrived = l.now
	}
	return frames
}

func (l *twinLog) befall(s *twinSender) {
	until := l.now + l.Int64N(twinTicks/2*l.tick)
	switch step := oneOf[int64](l.Rand, -300, 20, 5000) * ms; l.IntN(8) {
	case 0:
		s.cutUntil = until
	case 1:
		s.idleUntil = until
	case 2:
		s.restart(until)
	case 3:
		s.mishap = ends
	case 4:
		s.mishap = func(ev *event.Event) { ev.Gap = true }
	case 5:
		s.offset, s.mishap = s.offset+step, stepped(step/ms)
	case 6:
		s.offset, s.cutUntil = step, until
	default:
		s.offset = 0
	}
}

func (s *twinSender) restart(at int64) {
	s.cut()
	s.Encoder, s.idleUntil = event.Encoder{}, at
	s.last = event.Stamp{Stream: event.Stream{Process: s.last.Process, Incarnation: s.last.Incarnation + 1}}
}

func (l *twinLog) write(s *twinSender, at int64) {
	ev := &event.Event{Stream: s.last.Stream, Seq: s.last.Seq + 1, Time: at + s.offset, HLC: event.HLC{L: at + s.offset}}
	if ev.Seq == 1 || l.Float64() < 2*s.rate {
		ev.HasState, ev.State = true, l.drawState(ev.Seq)
	}
	if from := oneOf(l.Rand, l.senders...); l.IntN(l.talk) == 0 && from != s && from.last.Seq > 0 {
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
	s.last, s.mishap = stampOf(ev), nil
	if s.Add(ev); ev.Last {
		s.restart(at + l.Int64N(twinTicks*l.tick))
	} else if s.Full() {
		s.cut()
	}
}

func (l *twinLog) drawState(seq uint64) event.State {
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

func (s *twinSender) bounds() event.Range {
	return event.Range{Lo: s.offset - s.slack, Hi: s.offset + s.slack}
}

func (s *twinSender) cut() {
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
