package detect_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestAFineClocksSmallStepsAddUpAgainstAPartnerThatIsMeasuredRoughly(t *testing.T) {
	forBoth(t, func(r *rig) {
		far, skew := measured(-300, 40_000), int64(0)
		r.send("a", 0, ch(1), measured(-50, 50))
		r.send("b", 0, ch(2), far)
		for at := int64(100); at <= 5000; at += 100 {
			step := map[int64]int64{1000: 4, 1200: 4, 1400: 4, 3000: -12}[at]
			skew += step
			r.send("a", at+skew, stepped(step), measured(1000*skew-50, 1000*skew+50))
			r.send("b", at, far)
		}
		r.finish()
		r.expectAt(500, verdict.Clear)
		r.expectAt(2000, verdict.Uncertain)
		r.expectAt(4000, verdict.Clear)
	})
}

// a is 20 ms from its node. It reports a step at 1 s and another at 2 s, and stays where they put it.
func TestASmallStepExcusesNoLargeOne(t *testing.T) {
	t.Parallel()
	for name, fast := range map[string]func(int64) int64{
		"the other way":        sum(from(1000, 600), from(2000, -15_000)),
		"mirrored":             sum(from(1000, -600), from(2000, 15_000)),
		"the same way":         sum(from(1000, 600), from(2000, 15_000)),
		"the small are undone": sum(between(1000, 3500, 4000), between(1500, 3500, 4000), from(2000, 15_000)),
	} {
		far := voice{fast: fast, steps: true, out: always(20_000), back: always(20_000)}
		t.Run(name, duet{a: far, b: voice{back: always(100)}, handover: 4500, overlap: 5, want: "uncertain"}.play)
	}
}

// The nodes are 50 ms fast. a begins an hour fast, is set right at 1 s, and steps by 12 ms at 2 s.
func TestAClockThatBeganWrongCanReturnToWhereItWasSet(t *testing.T) {
	t.Parallel()
	steps := sum(until(1000, 3_600_000_000, 0), from(2000, 12_000))
	for want, slew := range map[string]func(int64) int64{
		"proven":    func(at int64) int64 { return -min(max(at-2000, 0)*8, 12_000) },
		"uncertain": func(at int64) int64 { return -min(max(at-2000, 0)*8, 6000) },
	} {
		a := voice{fast: sum(steps, slew), steps: true, out: always(3000), back: always(3000)}
		t.Run(want, duet{a: a, b: voice{back: always(100)}, clusterFast: 50, handover: 4500, overlap: 20, want: want}.play)
	}
}
