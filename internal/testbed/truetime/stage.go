package truetime

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

const (
	ms = int64(time.Millisecond)
	t0 = 1_790_000_000_000 * ms
)

// stage is a judge, with all that went in and came out.
type stage struct {
	Detector *detect.Detector
	Verdicts []*verdict.Verdict
	// Events has each process's, in order.
	Events map[string][]*event.Event

	tb      testing.TB
	config  detect.Config
	history track.MemoryHistory
	sets    []*rules.Set
}

func (s *stage) open(tb testing.TB, source string) {
	tb.Helper()
	s.tb, s.Events = tb, map[string][]*event.Event{}
	s.config = detect.Config{History: &s.history, Emit: func(v *verdict.Verdict) { s.Verdicts = append(s.Verdicts, v.Clone()) }}
	s.parse(source)
	s.Detector = detect.New(s.config)
}

func (s *stage) must(err error) {
	if err != nil {
		s.tb.Fatal(err)
	}
}

// parse makes the next version of the rules.
func (s *stage) parse(source string) *rules.Set {
	set, err := rules.Parse([]byte(source), "")
	s.must(err)
	s.config.Rules, s.sets = set, append(s.sets, set)
	return set
}

func (s *stage) save(ev *event.Event) {
	var e event.Encoder
	e.Add(ev)
	f := e.Cut(nil)
	f.Measured = ev.Measured
	result := s.Detector.Add(&f)
	if s.history.Record(f, result); result.Status != track.Saved {
		s.tb.Fatal(ev.Process, result)
	}
}

func (s *stage) settle() {
	for more := true; more; {
		var err error
		more, err = s.Detector.Step()
		s.must(err)
	}
}

func (s *stage) restore() {
	var err error
	s.Detector, err = detect.Restore(s.config, s.Detector.Checkpoint(nil))
	s.must(err)
}

// next makes a process's next event, at a time in milliseconds.
func (s *stage) next(process string, at int64, parts ...func(*event.Event)) *event.Event {
	var last event.Stamp
	if before := s.Events[process]; len(before) > 0 {
		last = stampOf(before[len(before)-1])
	}
	ev := &event.Event{Stream: event.Stream{Process: process, Incarnation: max(last.Incarnation, 1)}, Seq: last.Seq + 1, Time: t0 + at*ms}
	for _, part := range parts {
		part(ev)
	}
	ev.HLC = event.HLC{L: ev.Time}
	for _, cause := range append(slices.Clone(ev.Received), last) {
		if !cause.HLC.Less(ev.HLC) {
			ev.HLC = event.HLC{L: cause.HLC.L, C: cause.HLC.C + 1}
		}
	}
	s.Events[process] = append(s.Events[process], ev)
	return ev
}

func stampOf(ev *event.Event) event.Stamp {
	return event.Stamp{Stream: ev.Stream, Seq: ev.Seq, Full: true, Time: ev.Time, HLC: ev.HLC}
}

func ch(n int64) func(*event.Event) {
	state, _ := event.NewState(event.Field{Name: "ch", Value: event.Value{Kind: event.Int, Bits: uint64(n)}})
	return func(ev *event.Event) { ev.HasState, ev.State = true, state }
}

func heard(sent *event.Event) func(*event.Event) {
	return func(ev *event.Event) { ev.Received = append(ev.Received, stampOf(sent)) }
}

func restarted(ev *event.Event) { ev.Incarnation, ev.Seq = ev.Incarnation+1, 1 }

func ends(ev *event.Event) { ev.Last = true }
