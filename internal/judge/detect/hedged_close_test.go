package detect_test

import (
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// hedging has a and b report until 3 s. a's offsets allow for 4 s either way once its clock has been wrong.
func hedging(t *testing.T, fast func(int64) int64, closes bool) *rig {
	t.Helper()
	r, a := newRig(t, clash), voice{fast: fast, steps: true, claims: never, claimed: 1000}
	for at := int64(0); at <= 4000; at += 100 {
		if fast(at) != 0 {
			a.claimed = 4_000_000
		}
		if at <= 3000 {
			r.send("a", at, ch(1), a.event(at, max(at-100, 0), 0), func(ev *event.Event) { ev.Last = closes && at == 3000 })
		}
		r.send("b", at, ch(2), arrived(at))
	}
	return r
}

func TestAClockWithWideOffsetsIsInDoubtUntilItCanHaveClosed(t *testing.T) {
	t.Parallel()
	for name, fast := range map[string]func(int64) int64{
		"it is slow":    always(-2_000_000),
		"it steps back": from(1000, -2_000_000),
		"it returns":    between(1000, 1200, -2_000_000),
	} {
		t.Run(name, func(t *testing.T) {
			r := hedging(t, fast, true)
			r.finish()
			r.expectAt(2950, verdict.Uncertain)
		})
	}
}

func TestAStepThatIsUndoneUnderWideOffsetsDelaysNoVerdict(t *testing.T) {
	t.Parallel()
	r := hedging(t, between(1000, 1200, -2_000_000), false)
	r.finish()
	for _, v := range r.verdicts {
		if v.Reason == verdict.Skew && v.To >= t0+2950*ms {
			return
		}
	}
	r.Fatalf("a's events are dated too early:\n%s", r.transcript())
}

// All of the time between two readings is put down to a leap between them.
func TestAClockThatLeaptIsInDoubtUntilItCanHaveClosed(t *testing.T) {
	t.Parallel()
	r := newRig(t, clash)
	for at := int64(0); at <= 3600; at += 900 {
		if at <= 2700 {
			r.send("a", at+from(1000, 3_600_000)(at), ch(1), arrived(at), func(ev *event.Event) { ev.Last = at == 2700 })
		}
		r.send("b", at, ch(2), arrived(at))
	}
	r.finish()
	r.expectAt(2650, verdict.Uncertain)
}

// restartUnderFastNodes plays a violation in a's second run. The nodes are an hour fast, so its
// first run, whose clock is so fast, may have closed that much later, for all that it says.
func restartUnderFastNodes(t *testing.T, source string, fast int64) *rig {
	t.Helper()
	const hour = 3_600_000
	r, right, wide := newRig(t, source), offset(-1000, 1000), offset(-2000*hour, 2000*hour)
	for at := int64(0); at <= 3000; at += 100 {
		held := between(2000, 2500, 7)(at)
		r.send("b", at, ch(max(held, 2)), right, arrived(at+hour))
		switch {
		case at < 500:
			r.send("a", at+fast, ch(1), wide, arrived(at+hour))
		case at == 500:
			r.send("a", at+fast, ch(1), wide, arrived(at+hour), ends)
		case at == 1000:
			r.send("a", at, ch(1), right, arrived(at+hour), restarted)
		case at > 1000:
			r.send("a", at, ch(max(held, 1)), right, arrived(at+hour))
		}
	}
	r.finish()
	return r
}

func TestALateDateOfACloseDoesNotHoldUpTheNextRun(t *testing.T) {
	t.Parallel()
	for name, source := range map[string]string{
		"pair": clash, "wide": everyone, "large": largeDuet,
		"pairs of a pattern": "epsilon: 5ms\nrules:\n  - {name: clash, over: pairs, processes: ['*'], when: a.ch == b.ch}\n",
		"all of a pattern":   strings.Replace(everyone, "a, b", "'*'", 1),
	} {
		t.Run(name, func(t *testing.T) {
			r := restartUnderFastNodes(t, source, 0)
			if !strings.Contains(source, "over: all") {
				r.expectProof(true)
			} else {
				// Its frames cannot tell fast nodes from a slow clock, and the group has summed up that doubt.
				r.expectAt(2200, verdict.Uncertain)
			}
		})
	}
}

func TestALateDateOfAFastClocksCloseDoesNotHoldUpTheNextRun(t *testing.T) {
	t.Parallel()
	r := restartUnderFastNodes(t, clash, 800)
	r.expectAt(1200, verdict.Uncertain)
	r.expectProof(true)
}
