package detect_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// afterRestart has a hold channel 7 until it closes at 8 s. Every clock is set back by 12 s at 10 s, and the nodes restart.
// b and c begin at 15 s, and hold that channel from a time on. It returns the processes of each violation.
// With killed, a only falls silent, and w sends throughout.
func afterRestart(r *rig, holdFrom int64, killed bool) (reported [][]string) {
	for at := int64(1000); at <= 22_000; at += 250 {
		fast := until(10_000, 12_000, 0)(at)
		send := func(process string, parts ...func(*event.Event)) {
			f := frameOf(r.draft(process, at, append(parts, voice{back: always(100), fast: always(fast * 1000)}.event(at, at, fast))...))
			f.Measured.Bounds[0].Ref += uint64(fast)
			r.offer(f)
			r.settle()
		}
		if killed {
			send("w", ch(3))
		}
		switch {
		case at < 8000:
			send("a", ch(7))
		case at == 8000 && !killed:
			send("a", ch(0), ends)
		case at >= holdFrom:
			send("b", ch(7))
			send("c", ch(7))
		case at >= 15_000:
			send("b", ch(1))
			send("c", ch(2))
		}
		comings{}.endTurn(r, at)
	}
	for _, v := range r.verdicts {
		if v.Status == verdict.Violated {
			reported = append(reported, v.Processes)
		}
	}
	return reported
}

func namesA(processes []string) bool { return slices.Contains(processes, "a") }

func TestAStateFromBeforeASetbackIsNotMatchedWithOneFromAfterARestart(t *testing.T) {
	t.Parallel()
	for _, killed := range []bool{false, true} {
		r := newRig(t, setbackRules["pattern"])
		if reported := afterRestart(r, 17_000, killed); len(reported) == 0 || slices.ContainsFunc(reported, namesA) {
			t.Errorf("killed is %v: want violations of only b and c:\n%s", killed, r.transcript())
		}
	}
}

func TestAStateFromBeforeASetbackIsNotMatchedWithTheFirstFrameAfterARestart(t *testing.T) {
	t.Parallel()
	bug, r := knownbug.Open(t, "cluster-time-goes-back"), newRig(t, setbackRules["pattern"])
	if slices.ContainsFunc(afterRestart(r, 15_000, false), namesA) {
		bug.Shows("a is reported with one that began after it closed")
	}
}

// The cluster's time is set back by 9 s at 14 s. b's events from 10 s on arrive at 20 s. They clash at 16 s.
func TestAPairIsJudgedIfOneWasHeldUpUntilASetbackWasMadeUp(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "cluster-time-goes-back")
	found := func(step int64) bool {
		r := newRig(t, setbackRules["pattern"])
		send := func(process string, channel, at, arrives int64) {
			if at == 16_000 {
				channel = 7
			}
			fast := until(14_000, step, 0)(arrives)
			r.send(process, at, ch(channel), voice{back: always(100)}.event(at, at, fast), func(ev *event.Event) {
				ev.Measured.Arrived += (arrives - at) * ms
			})
		}
		for at, next := int64(8000), int64(8000); at <= 25_000; at += 500 {
			send("a", 1, at, at)
			for ; next <= at && (at < 10_000 || at >= 20_000); next += 500 {
				send("b", 2, next, at)
			}
		}
		r.finish()
		return violations(r) > 0
	}
	if !found(0) {
		t.Fatal("the violation is not reported even with no setback")
	}
	if !found(9000) {
		bug.Shows("the violation is not reported")
	}
}
