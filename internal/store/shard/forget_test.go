package shard

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

const podRules = `{epsilon: 5ms, max_silence: 1s, rules: [{name: clash, over: pairs, processes: ['pod-*'], when: a.x == b.x}]}`

// pod is a process that lives for 10 ms, from a time in tenths of a second.
func pod(s event.Stream, at, x int, last bool) *event.Frame {
	var e event.Encoder
	start := 1_790_000_000e9 + int64(at)*1e8
	state, _ := event.NewState(event.Field{Name: "x", Value: event.Value{Kind: event.Int, Bits: uint64(x)}})
	e.Add(&event.Event{Stream: s, Seq: 1, Time: start, HasState: true, State: state})
	e.Add(&event.Event{Stream: s, Seq: 2, Time: start + 1e7, Last: last})
	return new(e.Cut(nil))
}

func (m *member) violationsEver() (n uint64) {
	for _, count := range m.Verdicts().Counts() {
		if count.Status == verdict.Violated {
			n += count.N
		}
	}
	return n
}

func TestNamesThatLeftCostNothingOnceTheirHistoryExpires(t *testing.T) {
	t.Parallel()
	for name, limits := range map[string]entry.Tick{"retain": {Retain: time.Second}, "disk": {Disk: 64 << 10}} {
		t.Run(name, func(t *testing.T) {
			steady, flaky := newMember(t), newMember(t)
			both := func(fill func(*entry.Builder)) {
				steady.propose(fill)
				flaky.propose(fill)
			}
			both(func(b *entry.Builder) { b.Rules(entry.Rules{Version: 1, Source: []byte(podRules)}) })
			limits.Elapsed = 100 * time.Millisecond
			// A name's tombstone and its predicates' last times take traceBytes, until those tables are full.
			const steps, each, traceBytes = 1000, 4, 60
			var halfway, most int
			for step := range steps {
				both(func(b *entry.Builder) {
					for i := range each {
						// Two clash, and now and then one is killed.
						stream := event.Stream{Process: fmt.Sprint("pod-", step, "-", i), Incarnation: 1}
						b.Frame(pod(stream, step, max(i, 1), i > 0 || step%50 > 0), 0, nil)
					}
					b.Tick(limits)
				})
				if step%97 == 0 {
					flaky.checkpoint()
					flaky.restart()
				}
				if most = max(most, len(steady.Processes())); step == steps/2 {
					steady.checkpoint()
					halfway = len(steady.saved.State)
				}
			}
			steady.checkpoint()
			flaky.checkpoint()
			if grown := len(steady.saved.State) - halfway; most > steps*each/4 || grown > steps*each/2*traceBytes {
				t.Errorf("up to %d names were kept, and the checkpoint grew by %d bytes", most, grown)
			}
			if violations := steady.violationsEver(); violations != steps || !bytes.Equal(steady.saved.State, flaky.saved.State) {
				t.Errorf("%d violations, and checkpoints of %d and %d bytes", violations, len(steady.saved.State), len(flaky.saved.State))
			}
		})
	}
}

func TestAHandleThatExpiresUnderWayIsNotAnotherStreams(t *testing.T) {
	m := newMember(t)
	m.propose(func(b *entry.Builder) { b.Rules(entry.Rules{Version: 1, Source: []byte(podRules)}) })
	offer := func(f *event.Frame, handle entry.Handle) admission.Status {
		return m.propose(func(b *entry.Builder) { b.Frame(f, handle, nil) }).Results[0].Status
	}
	old := event.Stream{Process: "pod-old", Incarnation: 1}
	offer(pod(old, 0, 0, true), 0)
	handle := m.Handle(old)
	(&network{limits: entry.Tick{Retain: time.Second}}).tick(10*time.Second, m)
	m.checkpoint()
	m.restart()
	offer(pod(event.Stream{Process: "pod-new", Incarnation: 1}, 50, 0, false), 0)
	if status := offer(pod(old, 0, 0, true), handle); status != admission.Stale {
		t.Errorf("by its old handle, the resend is %v", status)
	}
	if status := offer(pod(old, 0, 0, true), m.Handle(old)); status != admission.Sealed {
		t.Errorf("by its name, the resend is %v", status)
	}
}
