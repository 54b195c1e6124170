package detect_test

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// a's state ends 8 ms before b's begins, or 500 ms after. Only its closing event tells which.
func TestAClosingEventRefutesAPairUntilThatIsDue(t *testing.T) {
	within := func(lo, hi int64) func(*event.Event) {
		return func(ev *event.Event) { ev.HasOffset, ev.Offset = true, event.Range{Lo: lo * ms, Hi: hi * ms} }
	}
	closed := func(at int64, wait time.Duration) (before, after []bool) {
		r := newRig(t, "epsilon: 100ms\nrules: [{name: clash, over: pairs, processes: [a, b], when: a.ch == b.ch}]")
		r.send("a", 0, ch(1), within(-60, 20))
		r.send("b", 0, ch(2), within(-1, 1))
		r.send("a", 988)
		r.send("b", 1000, ch(1))
		r.send("b", 2000)
		r.pass(wait)
		before = r.certainties()
		r.send("a", at, ch(3), within(-1, 1))
		r.beat(3000, "a", "b")
		r.finish()
		return before, r.certainties()
	}
	if _, got := closed(992, 2*time.Second); len(got) > 0 {
		t.Fatalf("violations with a prompt closing event: %v", got)
	}
	if due, _ := closed(1500, 10*time.Second); len(due) != 1 {
		t.Errorf("the true violation has %d verdicts after 10 s", len(due))
	}
	if _, got := closed(992, 10*time.Second); slices.Contains(got, true) {
		t.Error("the pair that looked the same until then is proven")
	}
}

// a is 300 ms ahead, which its slow requests hide. Both hold channel 1 from 2000 to 2150 ms.
func TestALateMeasurementStillPutsACoarseFrameInDoubt(t *testing.T) {
	measuredAfter := func(wait time.Duration) string {
		r := newRig(t, "epsilon: 50ms\nrules: [{name: clash, over: pairs, processes: [a, b], when: a.ch == b.ch}]")
		good, coarse, ahead := measured(-500, 500), measured(-31_000, 301_000), measured(299_000, 301_000)
		r.send("a", 300, ch(2), coarse)
		r.send("b", 0, ch(3), good)
		r.send("b", 2000, ch(1), good)
		r.send("b", 2150, ch(3), good)
		r.send("a", 2300, ch(1), coarse)
		r.send("a", 2450, ch(2), coarse, func(ev *event.Event) { ev.Measured.Acked = 1 })
		r.send("b", 3000, good)
		r.pass(wait)
		r.send("a", 3300+wait.Milliseconds(), ahead)
		r.send("b", 3000+wait.Milliseconds(), good)
		r.finish()
		return duet{handover: 2100}.outcome(r)
	}
	if got := measuredAfter(time.Second); got != "uncertain" {
		t.Fatalf("with a prompt measurement the clash is %s", got)
	}
	if got := measuredAfter(8 * time.Second); got != "uncertain" {
		t.Errorf("with a late measurement the clash is %s", got)
	}
}
