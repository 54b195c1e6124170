package detect_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// post saves an event, and judges nothing yet.
func (r *rig) post(process string, at int64, parts ...func(*event.Event)) *event.Event {
	ev := r.draft(process, at, parts...)
	r.offer(frameOf(ev))
	return ev
}

// burstOfTwo has two members of a count take turns at one reading. If they talk, only the first two turns can overlap.
func burstOfTwo(t *testing.T, turns int, talking bool) *rig {
	r := newRig(t, "epsilon: 5ms\nrules: [{name: r, over: all, processes: [a, b], at_least: 2, when: p.ch == 1}]")
	r.post("a", 0, ch(0))
	last := r.post("b", 0, ch(0))
	for i := range turns {
		process, parts := "ab"[i%2:][:1], []func(*event.Event){ch(1)}
		if talking && i > 1 {
			parts = append(parts, heard(last))
		}
		r.post(process, 100, parts...)
		last = r.post(process, 100, ch(0))
	}
	r.post("a", 200)
	r.post("b", 200)
	return r
}

// stepsToWitness restores the detector after each.
func (r *rig) stepsToWitness() (steps int) {
	for more := true; !strings.Contains(r.transcript(), "possible"); steps++ {
		if !more {
			r.Fatal("no witness")
		}
		more, _ = r.Step()
		r.restore()
	}
	return steps
}

func TestOneMomentsSearchOfACountIsSplitBetweenTurns(t *testing.T) {
	r := burstOfTwo(t, 600, true)
	if r.stepsToWitness() == 1 {
		t.Error("one Step tried every opener")
	}
	r.finish()
	r.expect("r clear 0-100", "r possible 100 a/2 b/2", "r clear 100-200")
}

func TestStatesOfNoLengthAreNotSearchedForAProof(t *testing.T) {
	if steps := burstOfTwo(t, 4000, false).stepsToWitness(); steps > 2 {
		t.Errorf("it took %d Steps", steps)
	}
}

func TestACrowdThatJoinsAViolationIsNotCitedAtEachJoining(t *testing.T) {
	const members = 200
	large, _ := event.NewState(event.Field{Name: "ch", Value: event.Value{Kind: event.Int, Bits: 1}},
		event.Field{Name: "text", Value: event.Value{Kind: event.String, Text: strings.Repeat("x", 4000)}})
	for _, form := range []string{"", "size: 200, ", "size: 2, ", "for: 0s, ", "at_least: 50, ", "at_least: 50, for: 10ms, "} {
		r := newRig(t, "epsilon: 5ms\nrules: [{name: r, over: all, processes: ['w*'], "+form+"when: p.ch == 1}]")
		for i := range int64(members) {
			r.post(fmt.Sprint("w", i), i, func(ev *event.Event) { ev.HasState, ev.State = true, large })
		}
		for at := int64(300); at < 9000; at += 1000 {
			for i := range members {
				r.post(fmt.Sprint("w", i), at)
			}
			r.pass(time.Second)
		}
		cited := 0
		for _, v := range r.verdicts {
			if cited += len(v.Intervals); v.Status == verdict.Clear && v.To > max(v.From, t0+50*ms) {
				t.Errorf("%s: clear at %d", form, (v.From-t0)/ms)
			}
		}
		last := r.verdicts[len(r.verdicts)-1]
		if cited > 3*members || last.Status != verdict.Violated || len(last.Processes) != members {
			t.Errorf("%s: %d states are cited, and the last verdict is %v, for %d members", form, cited, last.Status, len(last.Processes))
		}
	}
}
