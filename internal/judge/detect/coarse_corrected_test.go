package detect_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

// talkAndStep has b and c exchange messages until c steps by so many ms at 2 s. a and b hold at equal readings from 5 s.
// out is how far ahead each begins, and all are measured to within 8 ms either way by nodes that are so far ahead.
func talkAndStep(t *testing.T, out map[string]int64, step, nodes int64) *rig {
	r, last := groupRig(t, anyTwoOfThree), map[string]*event.Event{}
	for now := int64(400); now <= 6000; now += 100 {
		for i, process := range []string{"a", "b", "c"} {
			ahead, parts := out[process], []func(*event.Event){ch(between(5000, 5500, 1)(now))}
			if process == "c" {
				ahead, parts = ahead+between(2000, 7000, step)(now), append(parts, ch(0), stepped(between(2000, 2100, step)(now)))
			}
			if process == "c" && now < 2000 {
				parts = append(parts, heard(last["b"]))
			}
			last[process] = r.send(process, now+int64(i)+ahead, append(parts, around(ahead-nodes, 8000))...)
		}
		if now < 2000 {
			r.send("b", now+3+out["b"], heard(last["c"]), around(out["b"]-nodes, 8000))
		}
	}
	r.finish()
	return r
}

func TestACoarselyMeasuredClockThatIsSteppedRightLeavesNoDoubtOnItsPartner(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int64{0, 15, -15} {
		for _, wrong := range []int64{-15, 15} {
			if r := talkAndStep(t, map[string]int64{"c": wrong}, -wrong, nodes); len(r.certainties()) == 0 {
				t.Errorf("%d ms out, and the nodes %d:\n%s", wrong, nodes, r.transcript())
			}
		}
	}
}

// Only a's measurements tell this from the case above.
func TestACoarselyMeasuredClockThatStepsToAWrongPartnerAcquitsItOfNothing(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int64{0, 15, -15} {
		for _, wrong := range []int64{-15, 15} {
			r := talkAndStep(t, map[string]int64{"b": wrong}, wrong, nodes)
			if r.expectNoClearWithin(1000, 5800); len(r.certainties()) > 0 {
				t.Errorf("%d ms out, and the nodes %d:\n%s", wrong, nodes, r.transcript())
			}
		}
	}
}

// c starts 50 ms slow and is stepped right. Under nodes that are off, b is too coarse to show that. No message is sent.
func TestAStepThatACoarseMemberCannotShowHidesNoViolationOfTheOthers(t *testing.T) {
	t.Parallel()
	r := groupRig(t, anyTwoOfThree)
	for now := int64(400); now <= 6000; now += 100 {
		state, ahead := ch(between(5000, 5500, 1)(now)), between(400, 2000, -50)(now)
		r.send("a", now, state, around(-20, 3000))
		r.send("b", now, state, around(-20, 20_000))
		r.send("c", now+ahead, ch(0), stepped(between(2000, 2100, 50)(now)), around(ahead-20, 3000))
	}
	if r.finish(); len(r.certainties()) == 0 {
		t.Errorf("no violation:\n%s", r.transcript())
	}
}

// c is finely measured, falls 50 ms behind, hears b and returns. Under nodes that are off, nothing ends that dispute.
func TestAnOpenDisputeThatBlamesNobodyPutsNoCountInDoubt(t *testing.T) {
	t.Parallel()
	r, behind := groupRig(t, anyTwoOfThree), between(1000, 2000, 50)
	for now := int64(400); now <= 6000; now += 100 {
		state, hears := ch(between(5000, 5500, 1)(now)), func(*event.Event) {}
		r.send("a", now, state, around(20, 8000))
		if sent := r.send("b", now, state, around(20, 20_000)); now == 1500 {
			hears = heard(sent)
		}
		r.send("c", now+10-behind(now), ch(0), hears, stepped(behind(now-100)-behind(now)), around(20-behind(now), 250))
	}
	if r.finish(); len(r.certainties()) == 0 {
		t.Errorf("no violation:\n%s", r.transcript())
	}
}
