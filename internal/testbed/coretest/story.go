package coretest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Stories give times in milliseconds after T0.
const (
	Ms = int64(time.Millisecond)
	T0 = 1_790_000_000_000 * Ms
)

// Story drafts events, and tells what was published since it was last asked.
type Story struct {
	*Rig
	newest map[string]event.Event
}

// NewStory starts one under the rules of a YAML text. Its judge keeps no page in memory, and is restored after each event.
func NewStory(t testing.TB, source string) *Story {
	return &Story{NewRig(t, source, core.Config{PageEvents: 1, Keep: -1}), map[string]event.Event{}}
}

// Draft makes a process's next event, at a time in milliseconds. A channel of 0 is a heartbeat.
func (s *Story) Draft(process string, at, channel int64, heard ...*event.Event) *event.Event {
	last := s.newest[process]
	ev := &event.Event{Stream: event.Stream{Process: process, Incarnation: max(last.Incarnation, 1)}, Seq: last.Seq + 1, Time: T0 + at*Ms}
	ev.HLC.L, ev.HasState = ev.Time, channel != 0
	ev.State, _ = event.NewState(event.Field{Name: "ch", Value: event.Value{Kind: event.Int, Bits: uint64(channel)}})
	for _, sent := range append(heard, &last) {
		if !sent.HLC.Less(ev.HLC) {
			ev.HLC = event.HLC{L: sent.HLC.L, C: sent.HLC.C + 1}
		}
		if sent != &last {
			ev.Received = append(ev.Received, event.Stamp{Stream: sent.Stream, Seq: sent.Seq})
		}
	}
	s.newest[process] = *ev
	return ev
}

// Send saves the event that Draft makes.
func (s *Story) Send(process string, at, channel int64, heard ...*event.Event) {
	s.Helper()
	ev := s.Draft(process, at, channel, heard...)
	s.Save(FrameOf(ev))
	s.Restore()
}

// Restart has a process's next event begin a new incarnation.
func (s *Story) Restart(process string) {
	last := s.newest[process]
	last.Incarnation, last.Seq = max(last.Incarnation, 1)+1, 0
	s.newest[process] = last
}

// Close saves a process's last event. Its next one begins a new incarnation.
func (s *Story) Close(process string, at int64) {
	s.Helper()
	ev := s.Draft(process, at, 0)
	ev.Last = true
	s.Restart(process)
	s.Save(FrameOf(ev))
	s.Restore()
}

// Tell writes what a verdict says, like "clear 0-100", "clear 0-100 ended" or "proven 100".
func Tell(v verdict.Verdict) string {
	if v.Status == verdict.Violated {
		return fmt.Sprintf("%s %d", jsonl.Certainty(v.Proven), (v.From-T0)/Ms)
	}
	text := fmt.Sprintf("%s %d-%d", strings.TrimSpace(v.Status.String()+" "+v.Reason.String()), (v.From-T0)/Ms, (v.To-T0)/Ms)
	if v.Ended {
		text += " ended"
	}
	return text
}

// Pass lets time go by.
func (s *Story) Pass(d time.Duration) {
	s.Tick(d)
	s.Settle()
	s.Restore()
}

// Expect fails unless these are the verdicts since it was last called, each like "RULE ab clear 0-100" or "RULE ab proven 100".
func (s *Story) Expect(lines ...string) {
	s.Helper()
	var got []string
	for _, v := range s.Verdicts {
		what := strings.TrimSuffix(Tell(v), " ended")
		got = append(got, fmt.Sprintf("%s %s %s", v.Rule, strings.Join(v.Processes, ""), what))
	}
	s.Verdicts = nil
	if !slices.Equal(got, lines) {
		s.Fatalf("verdicts:\n%s\nwant:\n%s", strings.Join(got, "\n"), strings.Join(lines, "\n"))
	}
}
