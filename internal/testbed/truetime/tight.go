package truetime

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// Times in a tight story are in nanoseconds from t0.
const (
	tightLength = 120 * ms
	// No clock is further from true time than mostError, so epsilon holds.
	mostError = 2400_000
)

// Tight is a story of a group whose changes, joinings and leavings lie closer together than its clocks can tell.
type Tight struct {
	*rand.Rand
	stage
	Seed uint64
	// need is 0 if the rule needs every member. lasts is -1 if it has no `for`.
	need, lasts         int64
	sum, pattern, sized bool
	// A file is judged once it is whole. A large group is searched as one of over 64 is.
	file, large bool
	members     []*actor
	// blur is the most by which the evidence can misplace one event against another.
	blur int64
	// moments has all the events, in true order.
	moments []*moment
}

type actor struct {
	name  string
	gauge gauge
	// ahead is its clock's error, and width the most that its bounds are wide.
	ahead, width int64
	moments      []*moment
}

// moment is an event, and what was truly so.
type moment struct {
	*actor
	*event.Event
	at int64
	// weight is the member's from then on, or -1 if it has left.
	weight int64
	// label is the event's date, unless its bounds are wide or only its arrival tells of its clock.
	label int64
}

// DrawTight makes up such a story.
func DrawTight(seed uint64) *Tight {
	s := &Tight{Seed: seed, Rand: rand.New(rand.NewPCG(seed, 9)), sum: seed%3 == 2, pattern: seed/3%3 > 0, sized: seed/3%3 == 2}
	s.Events, s.file, s.large = map[string][]*event.Event{}, s.IntN(2) == 0, s.IntN(4) == 0
	s.lasts = []int64{-1, -1, 0, 8 * ms, 20 * ms}[s.IntN(5)]
	gauges := [][]gauge{{unmeasured}, {fineOffsets}, {fineBounds}, {fineBounds}, {fineBounds, coarseBounds}, {unmeasured, fineOffsets, fineBounds}}[s.IntN(6)]
	width := []int64{ms / 10, ms, 4 * ms}[s.IntN(3)]
	for i := range 2 + s.IntN(4) {
		a := &actor{name: fmt.Sprint("w", i), gauge: gauges[s.IntN(len(gauges))], ahead: s.Int64N(2*mostError) - mostError, width: width}
		if a.gauge == coarseBounds {
			a.width = 12 * ms
		}
		s.members, s.blur = append(s.members, a), max(s.blur, 2*a.width)
		if a.gauge == unmeasured || a.gauge != s.members[0].gauge {
			s.blur = max(s.blur, 5*ms+2*a.width)
		}
		s.drawLife(a)
	}
	if size := int64(len(s.members)); s.sum {
		s.need = 2 + s.Int64N(3*size)
	} else if seed%3 == 1 {
		s.need = 1 + s.Int64N(size)
	}
	slices.SortFunc(s.moments, func(a, b *moment) int { return cmp.Compare(a.at, b.at) })
	talksEvery := []int{3, 20, 1000}[s.IntN(3)]
	for i, m := range s.moments {
		var parts []func(*event.Event)
		if i > 0 && s.IntN(talksEvery) == 0 {
			if sent := s.moments[i-1-s.IntN(min(i, 3))]; sent.actor != m.actor {
				parts = append(parts, heard(sent.Event))
			}
		}
		s.happen(m, parts)
	}
	return s
}

// drawLife gives a member one or two runs. Most begin and end together with the others'.
func (s *Tight) drawLife(a *actor) {
	first, last, pace := s.Int64N(3*ms), tightLength+s.Int64N(3*ms), []int64{2 * ms, 8 * ms, 30 * ms}[s.IntN(3)]
	runs := []event.Range{{Lo: first, Hi: last}}
	middle := tightLength/2 + s.Int64N(8*ms)
	switch s.IntN(8) {
	case 0:
		runs[0].Lo = middle
	case 1:
		runs[0].Hi = middle
	case 2:
		runs = []event.Range{{Lo: first, Hi: middle}, {Lo: middle + ms/2 + a.width + s.Int64N(12*ms), Hi: last}}
	}
	for _, run := range runs {
		for at, weight := run.Lo, int64(-1); at < run.Hi; at += 1 + s.Int64N(pace) {
			if weight < 0 || s.IntN(3) == 0 {
				weight = max(s.Int64N(7)-1, 0)
			}
			s.moments = append(s.moments, &moment{actor: a, at: at, weight: weight})
		}
		s.moments = append(s.moments, &moment{actor: a, at: run.Hi, weight: -1})
	}
}

// happen makes a moment's event.
func (s *Tight) happen(m *moment, parts []func(*event.Event)) {
	before := &moment{weight: -1, label: -tightLength}
	if len(m.moments) > 0 {
		before = m.moments[len(m.moments)-1]
	}
	switch {
	case m.weight < 0:
		parts = append(parts, ends)
	case before.weight < 0 && before.Event != nil:
		parts = append(parts, restarted, ch(m.weight))
	case m.weight != before.weight || s.IntN(2) == 0:
		parts = append(parts, ch(m.weight))
	}
	m.Event = s.next(m.name, 0, append(parts, func(ev *event.Event) { ev.Time += m.at + m.ahead })...)
	m.moments = append(m.moments, m)
	if !s.file {
		m.Measured.Arrived = t0 + m.at + 3*ms
	}
	within := event.Range{Lo: m.ahead - s.Int64N(m.width/2), Hi: m.ahead + s.Int64N(m.width/2)}
	if m.gauge != coarseBounds {
		within = event.Range{Lo: max(within.Lo, -mostError), Hi: min(within.Hi, mostError)}
	}
	switch m.gauge {
	case unmeasured:
		within = event.Range{}
	case fineOffsets:
		m.HasOffset, m.Offset = true, within
	default:
		m.Measured.N, m.Measured.Acked, m.Measured.Bounds[0] = 1, m.Seq-1, event.Bound{Ref: 7, Range: within}
	}
	m.label = max(before.label, m.Time-t0-within.Mid())
}

func (s *Tight) rules() string {
	form := "processes: ['w*']"
	if !s.pattern {
		var names []string
		for _, a := range s.members {
			names = append(names, a.name)
		}
		form = "processes: [" + strings.Join(names, ", ") + "]"
	}
	if s.sized {
		form += fmt.Sprint(", size: ", len(s.members))
	}
	if s.sum {
		form += fmt.Sprint(", sum: p.ch, above: ", s.need-1)
	} else if s.need > 0 {
		form += fmt.Sprint(", at_least: ", s.need)
	}
	if s.lasts >= 0 {
		form += fmt.Sprint(", for: ", time.Duration(s.lasts))
	}
	return fmt.Sprintf("epsilon: 5ms\nfold: false\nrules: [{name: r, over: all, %s, when: %s}]", form, playWhen)
}

// Perform gives the story to a judge, in bursts of one member's events.
func (s *Tight) Perform(tb testing.TB) *Tight {
	tb.Helper()
	config := core.Config{PageEvents: 1 + s.IntN(16)}
	if s.large {
		config.LargeGroup = 1
	}
	j := coretest.NewRig(tb, s.rules(), config)
	burst := []int{1, 4, 100}[s.IntN(3)]
	for unsent := slices.Clone(s.moments); len(unsent) > 0; {
		a, n := unsent[s.IntN(min(len(unsent), burst))].actor, 1+s.IntN(burst)
		unsent = slices.DeleteFunc(unsent, func(m *moment) bool {
			if m.actor != a || n == 0 {
				return false
			}
			j.Put(coretest.FrameOf(m.Event))
			n--
			return true
		})
		if !s.file {
			j.Settle()
		}
	}
	for i := 0; !s.file && i < 12; i++ {
		j.Tick(time.Second)
		j.Settle()
	}
	for _, v := range j.Finish() {
		s.Verdicts = append(s.Verdicts, &v)
	}
	return s
}

// String tells the story and the verdicts.
func (s *Tight) String() string {
	show := func(at int64) string { return fmt.Sprintf("%.3f", float64(at)/float64(ms)) }
	text := fmt.Appendf(nil, "%s\nfile: %t, large: %t, blur: %s\n", s.rules(), s.file, s.large, show(s.blur))
	for _, m := range s.moments {
		text = fmt.Appendf(text, "%s/%d at %s, label %s, gauge %d, weight %d, sets %t", m.name, m.Seq, show(m.at), show(m.label), m.gauge, m.weight, m.HasState)
		for _, stamp := range m.Received {
			text = fmt.Appendf(text, ", hears %s/%d", stamp.Process, stamp.Seq)
		}
		text = append(text, '\n')
	}
	for _, v := range s.Verdicts {
		text = fmt.Appendf(text, "%s %v %v %v proven=%t from %s", v.Rule, v.Processes, v.Status, v.Reason, v.Proven, show(v.From-t0))
		if v.To != 0 {
			text = fmt.Appendf(text, " to %s", show(v.To-t0))
		}
		for _, in := range v.Intervals {
			text = fmt.Appendf(text, " %s/%d", in.Process, in.Seq)
		}
		text = append(text, '\n')
	}
	return string(text)
}
