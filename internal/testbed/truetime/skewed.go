package truetime

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

// A skewed story has four members. A wrong clock is out by a multiple of clockFault, which no message's delay hides.
// From settledBeat on, no clock moves.
const (
	skewedBeats, settledBeat = 90, 60
	clockFault               = 400
	skewedFor                = 325
)

var skewedNames = []string{"w0", "w1", "w2", "w3"}

// gauge is what tells the monitor of a member's clock, beside the steps that it reports.
type gauge int

const (
	unmeasured gauge = iota
	fineOffsets
	fineBounds
	narrowBounds
	coarseBounds
	// uselessBounds allow any fault of the story.
	uselessBounds
)

type clocked struct {
	name  string
	gauge gauge
	// first is the beat at which it begins.
	first int
	// A clock that slews reports no steps.
	slews bool
	ahead [skewedBeats]int64
	holds [skewedBeats]bool
}

// confirms reports whether its bounds can confirm epsilon.
func (m *clocked) confirms() bool { return m.gauge == fineBounds || m.gauge == narrowBounds }

// Skewed is a story of a group whose clocks go wrong. Each fault shows by itself, but for one that only messages do.
type Skewed struct {
	*rand.Rand
	stage
	Seed    uint64
	members []*clocked
	// hidden has been wrong from the start, if it is set. shown has the time of its first early message with each right clock.
	hidden *clocked
	shown  map[string]int64
	// need is how many of a predicate's members make a violation, or 0 for all.
	form    string
	pattern bool
	need    int
	lasts   int64
	// reworded is the beat from which another version of the rule applies, or 0.
	reworded int
	// With arrivals, frames say when they came. One event in talksEvery has a message, which may be relayed.
	arrivals, relayed bool
	talksEvery        int
	// happened has the true time of each event.
	happened map[*event.Event]int64
}

// DrawSkewed makes up such a story.
func DrawSkewed(seed uint64) *Skewed {
	s := &Skewed{Seed: seed, Rand: rand.New(rand.NewPCG(seed, 6)), shown: map[string]int64{}, happened: map[*event.Event]int64{}}
	s.form = []string{"over: all, at_least: 2", "over: all, sum: p.ch, above: 1", "over: all", "over: pairs"}[seed%4]
	s.need, s.lasts = []int{2, 2, 0, 0}[seed%4], int64(seed/4%2)*skewedFor
	s.arrivals, s.relayed, s.talksEvery = s.IntN(2) == 0, s.IntN(4) == 0, []int{2, 8, 30}[s.IntN(3)]
	for i := range playBeat / playSlot {
		s.members = append(s.members, s.drawMember(i))
	}
	if s.IntN(2) == 0 {
		s.form += ", processes: [w0, w1, w2, w3]"
	} else {
		s.form, s.pattern = s.form+", processes: ['w*']", true
		s.members[3].first = s.IntN(2) * s.IntN(settledBeat)
	}
	if s.IntN(4) == 0 {
		s.reworded = 10 + s.IntN(settledBeat)
	}
	wrong := s.Perm(3)
	if s.IntN(4) > 0 {
		s.hide(s.members[wrong[0]])
	}
	for _, i := range wrong[1 : 2+s.IntN(4)/3] {
		s.disturb(s.members[i])
	}
	return s
}

func (s *Skewed) drawMember(i int) *clocked {
	m, holds, staysOn := &clocked{name: fmt.Sprint("w", i), gauge: gauge(s.IntN(int(uselessBounds)))}, false, 4
	if s.form == "over: all" {
		staysOn = 20
	}
	for beat := range settledBeat + 25 {
		holds = holds && s.IntN(staysOn) > 0 || !holds && s.IntN(6) == 0
		m.holds[beat] = holds
	}
	return m
}

func (s *Skewed) anyFault() int64 { return clockFault * (2*s.Int64N(2) - 1) }

// hide makes a clock wrong from the start, with nothing of its own to show it. It may be stepped right.
func (s *Skewed) hide(m *clocked) {
	s.hidden, m.gauge = m, []gauge{unmeasured, unmeasured, uselessBounds}[s.IntN(3)]
	by, until := s.anyFault(), skewedBeats
	if s.IntN(3) == 0 {
		until = 20 + s.IntN(settledBeat-20)
	}
	for beat := range until {
		m.ahead[beat] = by
	}
}

// disturb makes a clock go wrong in plain sight, and mostly come back.
func (s *Skewed) disturb(m *clocked) {
	m.slews = m.gauge != unmeasured && s.IntN(2) == 0
	by, from, until := s.anyFault(), 8+s.IntN(25), skewedBeats
	if s.IntN(3) > 0 {
		until = from + 5 + s.IntN(18)
	}
	for beat := from; beat < skewedBeats; beat++ {
		if beat == until {
			by = 0
		}
		if m.ahead[beat] = by; m.slews {
			m.ahead[beat] = min(max(by, m.ahead[beat-1]-clockFault/4), m.ahead[beat-1]+clockFault/4)
		}
	}
}

func (s *Skewed) rules(more string) string {
	form, when := s.form, playWhen
	if s.pairs() {
		when = "a.ch > 0 && b.ch > 0"
	}
	if s.lasts > 0 {
		form += fmt.Sprintf(", for: %dms", s.lasts)
	}
	return fmt.Sprintf("epsilon: 5ms\nrules: [{name: r, %s, when: %s}]", form, when+more)
}

func (s *Skewed) pairs() bool { return s.Seed%4 == 3 }

// Perform gives the story to a judge, which it restores from a checkpoint now and then.
func (s *Skewed) Perform(tb testing.TB) *Skewed {
	tb.Helper()
	s.open(tb, s.rules(""))
	for beat := range skewedBeats + 40 {
		var unsent []*event.Event
		for i, m := range s.members {
			if m.first <= beat && beat < skewedBeats {
				unsent = s.act(unsent, m, beat, int64(beat*playBeat+i*playSlot))
			}
		}
		// A receipt may be saved before its sending.
		for _, i := range s.Perm(len(unsent)) {
			s.judge.save(unsent[i])
		}
		if beat+6 == s.reworded {
			s.reword(s.rules(" && true"), int64(s.reworded)*playBeat)
		}
		s.pass()
		if s.IntN(20) == 0 {
			s.judge.restore()
		}
	}
	return s
}

// act appends a member's event, and that of the relay by which a message came to it.
func (s *Skewed) act(unsent []*event.Event, m *clocked, beat int, at int64) []*event.Event {
	var parts []func(*event.Event)
	if beat == m.first || m.holds[beat] != m.holds[beat-1] {
		parts = append(parts, ch(map[bool]int64{true: 1}[m.holds[beat]]))
	}
	if from := s.members[s.IntN(len(s.members))]; from != m && beat > from.first && s.IntN(s.talksEvery) == 0 {
		sent := s.Events[from.name][len(s.Events[from.name])-1]
		s.noteMessage(from, m, sent, at, m.ahead[beat])
		if s.relayed {
			sent = s.next("from-"+from.name+"-to-"+m.name, at-1, ch(0), heard(sent))
			unsent = append(unsent, sent)
		}
		parts = append(parts, heard(sent))
	}
	ev := s.next(m.name, at+m.ahead[beat], parts...)
	if s.happened[ev] = at; s.arrivals {
		ev.Measured.Arrived = t0 + (at+1)*ms
	}
	m.gaugeClock(ev, beat)
	return append(unsent, ev)
}

func (s *Skewed) noteMessage(from, to *clocked, sent *event.Event, at, receiverAhead int64) {
	partner, senderAhead := "", (sent.Time-t0)/ms-s.happened[sent]
	if to == s.hidden && receiverAhead < 0 && senderAhead == 0 {
		partner = from.name
	} else if from == s.hidden && senderAhead > 0 && receiverAhead == 0 {
		partner = to.name
	}
	if partner != "" && s.shown[partner] == 0 {
		s.shown[partner] = at
	}
}

func (m *clocked) gaugeClock(ev *event.Event, beat int) {
	if beat > m.first && !m.slews {
		ev.Step = (m.ahead[beat] - m.ahead[beat-1]) * ms
	}
	margin := [...]int64{fineOffsets: ms / 10, fineBounds: ms / 10, narrowBounds: 3 * ms / 2, coarseBounds: 20 * ms, uselessBounds: 3 * clockFault / 2 * ms}[m.gauge]
	within := event.Range{Lo: m.ahead[beat]*ms - margin, Hi: m.ahead[beat]*ms + margin}
	if m.gauge == fineOffsets {
		ev.HasOffset, ev.Offset = true, within
	} else if m.gauge != unmeasured {
		ev.Measured.N, ev.Measured.Acked, ev.Measured.Bounds[0] = 1, ev.Seq-1, event.Bound{Ref: 7, Range: within}
	}
}
