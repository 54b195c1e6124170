package detect_test

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/detect"
)

func TestAProcessThatSendsOnAStuckClockIsReportedAsWaitedFor(t *testing.T) {
	skipIfShort(t)
	for name, source := range map[string]string{"pair": clash, "wide": everyone, "large": largeDuet} {
		for clock, reading := range map[string]func(int64) int64{"frozen": always(100), "set back": func(at int64) int64 { return at - 3_600_000 }} {
			t.Run(name+"/"+clock, func(t *testing.T) {
				r := newRig(t, source)
				waited := func() (time.Duration, bool) {
					for _, w := range r.Report(50).Waits {
						if w.Process == "b" || w.Process == "a" && w.Stuck {
							return w.Silence, w.Stuck
						}
					}
					return 0, false
				}
				r.send("a", 0, ch(7))
				r.send("b", 0, ch(7))
				r.beat(100, "a", "b")
				for at := int64(200); at <= 6200; at += 200 {
					r.pass(200 * time.Millisecond)
					r.send("a", at, ch(1))
					r.send("b", reading(at))
				}
				if length, stuck := waited(); length < 6*time.Second || !stuck || r.Report(1).Violated != 0 {
					t.Fatalf("the report is %+v", r.Report(50))
				}
				r.beat(6400, "a", "b")
				if length, _ := waited(); length != 0 {
					t.Fatalf("once the clock is right, the report is %+v", r.Report(50))
				}
			})
		}
	}
}

func TestAStallMakesNoSilentProcessSeemToBeSending(t *testing.T) {
	r := newRig(t, clash)
	r.send("a", 0, ch(1))
	r.send("b", 0, ch(2))
	r.beat(100, "a")
	r.pass(2 * time.Second)
	r.Stall(10 * time.Second)
	r.pass(time.Second)
	waits := r.Report(50).Waits
	if len(waits) == 0 || slices.ContainsFunc(waits, func(w detect.Wait) bool { return w.Stuck }) {
		t.Errorf("the waits are %+v", waits)
	}
}
