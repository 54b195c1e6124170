package detect_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

func countOn2(least int, group string) string {
	return fmt.Sprintf("epsilon: 5ms\nrules:\n  - {name: some, over: all, at_least: %d, when: p.ch == 2, processes: %s}\n", least, group)
}

// counting returns a rig in which each process has begun on channel 1.
func counting(t *testing.T, source string, processes ...string) *rig {
	t.Helper()
	t.Parallel()
	r := newRig(t, source)
	for _, process := range processes {
		r.send(process, 0, ch(1))
	}
	return r
}

func TestACountCitesTheNextWitnessOnlyWhenTheLastHasEnded(t *testing.T) {
	r := counting(t, countOn2(2, "[a, b, c, d]"), "a", "b", "c", "d")
	r.send("b", 100, ch(2))
	r.send("d", 200, ch(2))
	r.send("a", 300, ch(2))
	r.send("c", 350, ch(2))
	r.send("c", 380, ch(1))
	r.send("b", 400, ch(1))
	r.send("a", 500, ch(1))
	r.beat(900, "a", "b", "c", "d")
	r.finish()
	r.expect("some clear 0-200", "some proven 200 b/2 d/2", "some proven 300 a/2 d/2", "some clear 500-900")
}

func TestACountPrefersAWitnessThatMessagesDoNotPart(t *testing.T) {
	r := counting(t, countOn2(2, "[a, b, c]"), "a", "b", "c")
	r.send("a", 100, ch(2))
	r.send("b", 199, ch(2), heard(r.send("a", 200, ch(1))))
	r.send("b", 300, ch(1))
	r.send("c", 302, ch(2))
	r.beat(900, "a", "b", "c")
	r.finish()
	r.expect("some clear 0-302", "some possible 302 b/2 c/2", "some clear 302-900")
}

func TestASilentMemberHidesNoViolationOfACount(t *testing.T) {
	r := counting(t, countOn2(2, "[a, b, c]"), "a", "b", "c")
	r.send("a", 100, ch(2))
	r.send("b", 200, ch(2))
	r.send("a", 300, ch(1))
	r.send("b", 400, ch(1))
	r.beat(2000, "a", "b")
	r.pass(4 * time.Second)
	r.expect()
	r.pass(2 * time.Second)
	without := []string{"some clear 0-100", "some uncertain gap 100-200", "some proven 200 a/2 b/2", "some uncertain gap 300-410", "some clear 410-2000"}
	r.expect(without...)
	r.send("c", 320, ch(2))
	r.send("c", 380, ch(1))
	r.beat(2000, "c")
	r.pass(6 * time.Second)
	r.expect(append(without, "some/via/c proven 320 b/2 c/2")...)
}

func TestACountWaitsForMembersThatFallSilentTogether(t *testing.T) {
	r := counting(t, countOn2(1, "[a, b]"), "a", "b")
	r.beat(500, "a")
	r.pass(10 * time.Second)
	r.beat(10_000, "a")
	r.pass(time.Second)
	r.beat(10_000, "b")
	r.finish()
	r.expect("some clear 0-10000")
}

func TestAMemberThatBeginsLateHidesNoViolationOfACount(t *testing.T) {
	for _, group := range []string{"[a, b, c]", "['?'], size: 3", "['?']", "[c, '?']"} {
		t.Run(group, func(t *testing.T) {
			r := counting(t, countOn2(2, group), "a", "b")
			r.send("a", 100, ch(2))
			r.send("b", 200, ch(2))
			r.send("b", 300, ch(1))
			r.send("a", 600, ch(1))
			r.config.Rules = parse(t, countOn2(3, group))
			r.SetRules(r.config.Rules, t0+1000*ms)
			r.beat(2000, "a", "b")
			r.pass(6 * time.Second)
			r.send("c", 400, ch(2))
			r.beat(2000, "c")
			r.pass(12 * time.Second)
			if got, want := fmt.Sprint(citedByName(r)), "[some proven 200 a/2 b/2 some/via/c proven 400 a/2 c/1]"; got != want {
				t.Errorf("got %s, want %s", got, want)
			}
		})
	}
}

func TestAMemberThatHasJustLeftStillCounts(t *testing.T) {
	r := counting(t, countOn2(2, "['?']"), "a", "b")
	r.send("a", 100, ch(2))
	r.send("a", 200, ends)
	r.send("b", 203, ch(2))
	r.beat(900, "b")
	r.finish()
	r.expect("some clear 0-203", "some possible 203 a/2 b/2", "some clear 203-220", "some clear 220-900")
}

func TestASkewedMemberHidesNoViolationOfACount(t *testing.T) {
	offset := func(by int64) func(*event.Event) {
		return func(ev *event.Event) {
			ev.HasOffset, ev.Offset = true, event.Range{Lo: (by - 1) * ms, Hi: (by + 1) * ms}
		}
	}
	r := counting(t, countOn2(2, "[a, b, c]"))
	r.send("a", 0, ch(1), offset(0))
	r.send("b", 0, ch(1), offset(0))
	r.send("c", 50, ch(2), offset(50))
	r.send("a", 100, ch(2))
	r.send("b", 200, ch(2))
	r.send("a", 300, ch(1))
	r.send("b", 400, ch(1))
	r.beat(900, "a", "b")
	r.beat(950, "c")
	r.finish()
	r.expect("some clear 0-100", "some uncertain skew 100-200", "some proven 200 a/2 b/2", "some uncertain skew 300-400", "some clear 400-900")
}

func TestASumTakesADoubtfulMemberAsUnbounded(t *testing.T) {
	r := counting(t, "epsilon: 5ms\nrules:\n  - {name: much, over: all, processes: [a, b, c], sum: p.ch, above: 100}\n", "a", "b", "c")
	r.send("a", 100, ch(98))
	r.send("c", 200, ch(-1))
	r.send("b", 300, ch(3))
	r.send("b", 400, ch(2))
	r.send("c", 500, ch(0))
	// Its share is handed over by a message, so the two never count together.
	r.send("c", 599, ch(48), heard(r.send("a", 600, ch(50))))
	r.send("c", 700, ch(49))
	r.send("a", 800, ch(0))
	r.beat(900, "a", "b", "c")
	r.finish()
	r.expect("much clear 0-200", "much uncertain error 200-300", "much proven 300 a/2 b/2", "much uncertain error 400-500",
		"much clear 500-700", "much proven 700 a/3 b/3 c/5", "much clear 800-900")
}

func TestACountIsNotClearBetweenChangesThatKeepItViolated(t *testing.T) {
	r := counting(t, countOn2(2, "[a, b, c]"), "a", "b", "c")
	r.send("a", 50, ch(2))
	r.send("b", 50, ch(2))
	r.send("b", 100, ch(2))
	r.send("a", 99, ch(2), heard(r.send("b", 103, ch(2))))
	r.send("a", 200, ch(1))
	r.beat(900, "a", "b", "c")
	r.finish()
	r.expect("some clear 0-50", "some proven 50 a/2 b/2", "some uncertain skew 99-100", "some proven 100 a/2 b/3",
		"some uncertain skew 100-103", "some proven 103 a/3 b/4", "some clear 200-900")
}

func TestAMemberThatACountGoesOnWithoutHoldsNothingBack(t *testing.T) {
	r := counting(t, countOn2(3, "[a, b, c, d]"), "a", "b", "c")
	for now := int64(1000); now <= 9000; now += 1000 {
		r.pass(time.Second)
		r.send("a", now, ch(1+now/8000))
		r.beat(now, "b")
	}
	report := r.Report(10)
	if report.Stalled != 0 || len(report.Waits) != 2 {
		t.Fatalf("%d predicates wait, for %+v", report.Stalled, report.Waits)
	}
	for _, wait := range report.Waits {
		if wait.Predicates != 0 || wait.Doubtful != 1 {
			t.Errorf("the wait is %+v", wait)
		}
	}
	// Alerts would date this second of doubt by the silence.
	if len(report.Troubled) != 1 || report.Troubled[0].Silence != 0 {
		t.Errorf("in trouble are %+v", report.Troubled)
	}
}
