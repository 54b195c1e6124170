package detect_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// comings has members begin and close at whole seconds, as in "1+a 5-a". The cluster's time is set back by a step
// just before 14 s. From then on all who are there clash in the middle of each second.
type comings struct {
	kind, plan string
	step       int64
	// before is a further step, at 7 s.
	before int64
}

// play returns the members of each clash, by its time.
func (c comings) play(r *rig) map[int64][]string {
	plan, there, clashes := strings.Fields(c.plan), map[string]bool{}, map[int64][]string{}
	for at := int64(0); at <= 36_000; at += 250 {
		clash, channel := 14_000 < at && at < 29_000 && at%1000 == 500, int64(1)
		if clash {
			channel = 7
		}
		fast := until(13_750, c.step, 0)(at) + until(7000, c.before, 0)(at)
		for _, process := range []string{"a", "b", "c"} {
			planned := func(sign string) bool {
				return at%1000 == 0 && slices.Contains(plan, fmt.Sprint(at/1000, sign, process))
			}
			parts := []func(*event.Event){ch(channel), voice{back: always(100)}.event(at, at, fast)}
			switch is, was := there[process]; {
			case planned("+"):
				if there[process] = true; was {
					parts = slices.Insert(parts, 0, restarted)
				}
			case planned("-"):
				there[process], parts = false, append(parts, ends)
			case !is:
				continue
			}
			r.offer(frameOf(r.draft(process, at, parts...)))
			if r.settle(); clash {
				clashes[at] = append(clashes[at], process)
			}
		}
		r.Tick(250 * time.Millisecond)
		if r.settle(); at == 14_000 {
			r.restore()
		}
	}
	return clashes
}

// faults lists the violations that are false or repeated, and the clashes of two or more that have none.
func (c comings) faults(r *rig) (faults []string) {
	clashes := c.play(r)
	for _, v := range r.verdicts {
		if v.Status != verdict.Violated {
			continue
		}
		at := (v.Intervals[0].Start - t0) / ms
		if !slices.Equal(slices.Sorted(slices.Values(v.Processes)), clashes[at]) {
			faults = append(faults, fmt.Sprint("false ", at, v.Processes))
			continue
		}
		delete(clashes, at)
	}
	for _, at := range slices.Sorted(maps.Keys(clashes)) {
		if len(clashes[at]) > 1 {
			faults = append(faults, fmt.Sprint("missed ", at, clashes[at]))
		}
	}
	return faults
}

func expectNoFaults(t *testing.T, stories ...comings) {
	t.Helper()
	for _, c := range stories {
		r := newRig(t, setbackRules[c.kind])
		if faults := c.faults(r); faults != nil {
			t.Errorf("%+v: %v\n%s", c, faults, r.transcript())
		}
	}
}

func TestARunThatEndedJustBeforeASetbackKeepsNoSeat(t *testing.T) {
	t.Parallel()
	const plan = "1+a 1+b 2+c 11-c 12+c 16-c"
	expectNoFaults(t, comings{kind: "open", plan: plan, step: hour}, comings{kind: "open", plan: plan, step: 12_000})
}

func TestAGroupThatHadNoVerdictBeforeASetbackIsNotDoubtedWhenTheTimeCatchesUp(t *testing.T) {
	t.Parallel()
	expectNoFaults(t, comings{kind: "roster", plan: "1+a 5-a 12+b 19+a", step: 12_000})
}

func TestAMemberThatClosedBetweenTwoSetbacksKeepsNoSeat(t *testing.T) {
	t.Parallel()
	expectNoFaults(t, comings{kind: "open", plan: "1+a 12+b 17-b 1+c 12-c", step: hour, before: hour})
}

func TestAMemberThatClosesAfterASetbackKeepsItsSeatUntilThen(t *testing.T) {
	t.Parallel()
	expectNoFaults(t,
		comings{kind: "open", plan: "1+a 19-a 4+b 13-b 18+b", step: hour},
		comings{kind: "open", plan: "1+a 7-a 12+b 15+c 17-c", step: 6000})
}

func TestAMemberThatReturnsAsASetbackCatchesUpWithItsCloseJoinsAtOnce(t *testing.T) {
	t.Parallel()
	expectKnownFaults(t, comings{kind: "open", plan: "1+a 1+b 10-b 15+b", step: 6000})
}

func TestAGroupIsJudgedAfterTwoSetbacksWithinSeconds(t *testing.T) {
	t.Parallel()
	expectKnownFaults(t, comings{kind: "open", plan: "8+a 1+b 6-b 13+c", step: hour, before: hour})
}

func expectKnownFaults(t *testing.T, c comings) {
	t.Helper()
	bug := knownbug.Open(t, "cluster-time-goes-back")
	expectNoFaults(t, comings{kind: c.kind, plan: c.plan})
	if faults := c.faults(newRig(t, setbackRules[c.kind])); faults != nil {
		bug.Shows("%v", faults)
	}
}

func TestTheSameMembersThatClosedBeforeASetbackAreJudgedWhenTheyReturn(t *testing.T) {
	t.Parallel()
	expectNoFaults(t, comings{kind: "open", plan: "6+a 6+b 7-a 7-b 16+a 16+b", step: hour})
}
