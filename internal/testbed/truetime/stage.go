package truetime

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

const (
	ms = int64(time.Millisecond)
	t0 = 1_790_000_000_000 * ms
)

// stage is a judge, with all that went in and came out.
type stage struct {
	// Core, if it is set before the story is performed, says how to run the judge.
	Core     *Core
	Verdicts []*verdict.Verdict
	// Events has each process's, in order.
	Events map[string][]*event.Event

	tb    testing.TB
	judge *shard
	sets  []*rules.Set
}

func (s *stage) open(tb testing.TB, source string) {
	tb.Helper()
	s.tb, s.Events = tb, map[string][]*event.Event{}
	s.parse(source)
	s.judge = newShard(tb, source, cmp.Or(s.Core, new(Core)))
}

// parse makes the next version of the rules.
func (s *stage) parse(source string) { s.sets = append(s.sets, coretest.Parse(s.tb, source)) }

// reword has another version of the rules apply from a time in milliseconds.
func (s *stage) reword(source string, from int64) {
	s.parse(source)
	s.judge.SetRules(source, t0+from*ms)
}

// pass judges what is saved, and lets a beat go by.
func (s *stage) pass() {
	s.Verdicts = append(s.Verdicts, s.judge.settle()...)
	s.judge.tick(playBeat * time.Millisecond)
	s.Verdicts = append(s.Verdicts, s.judge.settle()...)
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
