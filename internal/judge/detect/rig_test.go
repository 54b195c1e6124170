package detect_test

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/cases"
)

const (
	ms = int64(time.Millisecond)
	t0 = 1_790_000_000_000 * ms

	clash = "epsilon: 5ms\ntopology: [[a, b]]\nrules:\n  - {name: clash, over: neighbours, when: a.ch == b.ch}\n"
)

// rig feeds a detector one event at a time, and restores it from a checkpoint
// after each, so that every scenario also tests checkpoints.
type rig struct {
	testing.TB
	*detect.Detector
	config   detect.Config
	history  track.MemoryHistory
	verdicts []*verdict.Verdict
	streams  map[string]event.Stamp
	// earlier has the extensions that give a pair's violation its start. Followers do not get those.
	earlier []*verdict.Verdict
}

func parse(t testing.TB, source string) *rules.Set {
	t.Helper()
	set, err := rules.Parse([]byte(source), "")
	if err != nil {
		t.Fatal(err)
	}
	return set
}

func newRig(t testing.TB, source string) *rig {
	r := &rig{TB: t, streams: map[string]event.Stamp{}}
	r.config = detect.Config{Rules: parse(t, source), History: &r.history, Emit: func(v *verdict.Verdict) {
		kept := *v
		kept.Intervals = slices.Clone(v.Intervals)
		for i := range kept.Intervals {
			kept.Intervals[i].State = kept.Intervals[i].State.Clone()
		}
		if v.Message == verdict.BeganEarlier && !slices.ContainsFunc(r.config.Rules.Rules, func(rule rules.Rule) bool { return rule.Over == rules.All }) {
			r.earlier = append(r.earlier, &kept)
			return
		}
		r.verdicts = append(r.verdicts, &kept)
	}}
	r.Detector = detect.New(r.config)
	return r
}

func (r *rig) offer(f event.Frame) track.Result {
	result := r.Add(&f)
	r.history.Record(f, result)
	return result
}

func (r *rig) offerAll(offers []track.Offer) {
	r.AddAll(offers, func(i int) { r.history.Record(*offers[i].Frame, offers[i].Result) })
}

func (r *rig) settle() {
	r.Helper()
	for more := true; more; {
		var err error
		if more, err = r.Step(); err != nil {
			r.Fatal(err)
		}
	}
}

func (r *rig) restore() {
	r.Helper()
	var err error
	if r.Detector, err = detect.Restore(r.config, r.Checkpoint(nil)); err != nil {
		r.Fatal(err)
	}
}

func nothingIsEnough(uint32) uint64 { return math.MaxUint64 }

func frameOf(ev *event.Event) event.Frame {
	var e event.Encoder
	e.Add(ev)
	f := e.Cut(nil)
	f.Measured = ev.Measured
	return f
}

func (r *rig) save(ev *event.Event) {
	r.Helper()
	if result := r.offer(frameOf(ev)); result.Status != track.Saved {
		r.Fatalf("%s/%d: %v %v", ev.Process, ev.Seq, result.Status, result.Err)
	}
	r.settle()
	r.restore()
}

// draft makes a process's next event, at a time in milliseconds.
func (r *rig) draft(process string, at int64, parts ...func(*event.Event)) *event.Event {
	last := r.streams[process]
	ev := &event.Event{Stream: event.Stream{Process: process, Incarnation: max(last.Incarnation, 1)}, Seq: last.Seq + 1, Time: t0 + at*ms}
	for _, part := range parts {
		part(ev)
	}
	ev.HLC = event.HLC{L: ev.Time}
	for _, s := range append(slices.Clone(ev.Received), last) {
		if !s.HLC.Less(ev.HLC) {
			ev.HLC = event.HLC{L: s.HLC.L, C: s.HLC.C + 1}
		}
	}
	r.streams[process] = stampOf(ev)
	return ev
}

func (r *rig) send(process string, at int64, parts ...func(*event.Event)) *event.Event {
	r.Helper()
	ev := r.draft(process, at, parts...)
	r.save(ev)
	return ev
}

// beat sends a heartbeat from each process.
func (r *rig) beat(at int64, processes ...string) {
	r.Helper()
	for _, process := range processes {
		r.send(process, at)
	}
}

// endChunkAfter sends heartbeats at time 0 from a process that has sent one event,
// until its first chunk has room for only so many more frames.
func (r *rig) endChunkAfter(frames int, process string) {
	for range event.KeyFrames - 1 - frames {
		r.send(process, 0)
	}
}

func (r *rig) pass(d time.Duration) {
	r.Helper()
	for ; d > 0; d -= 50 * time.Millisecond {
		r.Tick(50 * time.Millisecond)
		r.settle()
	}
	r.restore()
}

func (r *rig) finish() {
	r.Helper()
	if err := r.Finish(); err != nil {
		r.Fatal(err)
	}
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

// stepped reports a step of the clock, in milliseconds.
func stepped(by int64) func(*event.Event) {
	return func(ev *event.Event) { ev.Step = by * ms }
}

// measured gives bounds in microseconds, from a process that had all its earlier
// events acknowledged.
func measured(lo, hi int64) func(*event.Event) {
	return func(ev *event.Event) {
		ev.Measured = event.Measurement{N: 1, Acked: ev.Seq - 1}
		ev.Measured.Bounds[0] = event.Bound{Ref: 7, Range: event.Range{Lo: lo * 1000, Hi: hi * 1000}}
	}
}

// samePredicate goes by names where a pair of a large group has no ID of its own.
func samePredicate(a, b *verdict.Predicate) bool {
	if a.Quiet || b.Quiet {
		return a.Rule == b.Rule && a.Epsilon == b.Epsilon && slices.Equal(a.Processes, b.Processes)
	}
	return a.ID == b.ID
}

// transcript renders the verdicts in milliseconds, joining spans that touch.
func (r *rig) transcript() string {
	var joined []verdict.Verdict
	for _, v := range r.verdicts {
		if n := len(joined) - 1; n >= 0 && v.Status != verdict.Violated && samePredicate(joined[n].Predicate, v.Predicate) &&
			joined[n].Status == v.Status && joined[n].Reason == v.Reason && joined[n].To == v.From {
			joined[n].To = v.To
		} else {
			joined = append(joined, *v)
		}
	}
	var lines []string
	for _, v := range joined {
		line := fmt.Sprintf("%s %s%s %d-%d", v.Rule, v.Status, strings.TrimRight(" "+v.Reason.String(), " "), (v.From-t0)/ms, (v.To-t0)/ms)
		if v.Status == verdict.Violated {
			line = fmt.Sprintf("%s %s %d", v.Rule, jsonl.Certainty(v.Proven), (v.From-t0)/ms)
		}
		for _, i := range v.Intervals {
			line += fmt.Sprintf(" %s/%d", i.Process, i.Seq)
		}
		lines = append(lines, line)
	}
	return strings.Join(lines, "\n")
}

func (r *rig) expect(lines ...string) {
	r.Helper()
	if got, want := r.transcript(), strings.Join(lines, "\n"); got != want {
		r.Fatalf("verdicts:\n%s\nwant:\n%s", got, want)
	}
}

func TestKnownCases(t *testing.T) {
	cases.Each(t, func(t *testing.T, c cases.Case) {
		if strings.HasSuffix(t.Name(), "/hour-long-step") {
			// This judge clears a bystander that a fast clock has dragged.
			c = c.AnsweredBy(t, "testdata/hour-long-step.json")
		}
		source, err := os.ReadFile(c.Rules)
		trace, err2 := os.ReadFile(c.Events)
		if err = errors.Join(err, err2); err != nil {
			t.Fatal(err)
		}
		r, reader := newRig(t, string(source)), jsonl.NewReader(strings.NewReader(string(trace)))
		for {
			var ev event.Event
			if err := reader.Next(&ev); errors.Is(err, io.EOF) {
				break
			} else if err != nil {
				t.Fatal(err)
			}
			r.save(&ev)
		}
		r.finish()
		if err := c.Judge(r.verdicts); err != nil {
			t.Fatalf("%v\n%s", err, r.transcript())
		}
	})
}
