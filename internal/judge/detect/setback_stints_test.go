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

// comings has members begin and close at whole seconds, as in "1+a 5-a". "3.a 4!a" has one send nothing in between.
// The cluster's time is set back by a step just before 14 s. From then on all who are there clash in the middle of each second.
type comings struct {
	kind, plan string
	step       int64
	// before is a further step, at 7 s.
	before int64
	// copied has another shard save the events first. restarts gives the nodes new references at each step.
	copied, restarts bool
	// rolled, if not 0, is when the nodes restart with no step. fast is how fast the senders' own clocks are, in microseconds.
	rolled int64
	fast   func(int64) int64
}

// play returns the members of each clash, by its time.
func (c comings) play(r *rig) map[int64][]string {
	plan, there, clashes := strings.Fields(c.plan), map[string]bool{}, map[int64][]string{}
	quiet := map[string]bool{}
	r.config.Copied = func(string) bool { return c.copied }
	r.config.Divided = func() bool { return c.copied }
	r.restore()
	for at := int64(0); at <= 36_000; at += 250 {
		clash := 14_000 < at && at < 29_000 && at%1000 == 500
		fast := until(13_750, c.step, 0)(at) + until(7000, c.before, 0)(at)
		for i, process := range []string{"a", "b", "c"} {
			channel := int64(i)
			if clash {
				channel = 7
			}
			planned := func(sign string) bool {
				return at%1000 == 0 && slices.Contains(plan, fmt.Sprint(at/1000, sign, process))
			}
			parts := []func(*event.Event){ch(channel), voice{back: always(100), fast: c.fast, steps: c.fast != nil}.event(at, at-250, fast)}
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
			if quiet[process] = planned(".") || quiet[process] && !planned("!"); quiet[process] {
				continue
			}
			f := frameOf(r.draft(process, at, parts...))
			f.Measured.Bounds[0].Ref += c.reference(at, fast)
			r.offer(f)
			if r.settle(); clash {
				clashes[at] = append(clashes[at], process)
			}
		}
		if slices.Contains(slices.Collect(maps.Values(quiet)), true) {
			delete(clashes, at)
		}
		c.endTurn(r, at)
	}
	return clashes
}

// reference returns a number that differs for each run of the nodes.
func (c comings) reference(at, fast int64) (ref uint64) {
	if c.restarts {
		ref = uint64(fast)
	}
	if c.rolled != 0 && at >= c.rolled {
		ref++
	}
	return ref
}

func (comings) endTurn(r *rig, at int64) {
	if call, needed := r.Call(); needed {
		r.Heard(call.Roll)
	}
	r.Tick(250 * time.Millisecond)
	if r.settle(); at%2000 == 0 {
		r.restore()
	}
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

// expectNoFaultsAnywhere also plays the stories in a shard of copies, and with nodes that restart to be set back.
func expectNoFaultsAnywhere(t *testing.T, stories ...comings) {
	t.Helper()
	for _, c := range stories {
		elsewhere := c
		elsewhere.copied, elsewhere.restarts = true, true
		expectNoFaults(t, c, elsewhere)
	}
}

func TestAMemberThatReturnsAsASetbackCatchesUpWithItsCloseJoinsAtOnce(t *testing.T) {
	t.Parallel()
	expectNoFaultsAnywhere(t,
		comings{kind: "open", plan: "1+a 1+b 10-b 15+b", step: 6000},
		comings{kind: "roster", plan: "7+a 5+b 11-b 19+b", step: 9000})
}

func TestAGroupIsJudgedAfterTwoSetbacksWithinSeconds(t *testing.T) {
	t.Parallel()
	expectNoFaultsAnywhere(t,
		comings{kind: "open", plan: "8+a 1+b 6-b 13+c", step: hour, before: hour},
		comings{kind: "open", plan: "1+a 2+b 6-b 1+c", step: 6000, before: hour},
		comings{kind: "open", plan: "1+a 1+b 6.b 14!b", step: hour, before: hour})
}

func TestNewNamesAreJudgedInTimeThatWasDecidedForOthersBeforeASetback(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"open", "roster"} {
		expectNoFaultsAnywhere(t,
			comings{kind: kind, plan: "1+a 8-a 17+b 18+c", step: 12_000},
			comings{kind: kind, plan: "10+a 12-a 15+b 18+c", step: 12_000},
			comings{kind: kind, plan: "1+a 12-a 1+b 7-b 15+b 18+c", step: 9000})
	}
}

func TestAMemberThatIsQuietAtASetbackKeepsItsSeat(t *testing.T) {
	t.Parallel()
	expectNoFaultsAnywhere(t,
		comings{kind: "open", plan: "1+a 10+b 11+c 13.c 18!c", step: 6000},
		comings{kind: "open", plan: "1+a 13.a 17!a 7+b 15-b", step: 12_000},
		comings{kind: "roster", plan: "1+a 8-a 15+a 15+b 10+c 11.c 17!c", step: 12_000},
		comings{kind: "roster", plan: "15+a 1+b 7-b 12+b 13.b 20!b", step: 4000},
		comings{kind: "open", plan: "8+a 13.a 20!a 17+b", step: hour})
}

// After the restart no event shares a reference with the fall, and by the senders' clocks each is older.
func TestAGroupIsJudgedIfTheNodesRestartAfterASetback(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"open", "roster"} {
		expectNoFaultsAnywhere(t, comings{kind: kind, plan: "1+a 1+b 22+c", step: hour, rolled: 21_000, fast: until(14_250, hour*1000, 0)})
	}
}

func TestAMemberThatClosedBeforeASetbackIsNotJudgedAgainAlone(t *testing.T) {
	t.Parallel()
	expectNoFaultsAnywhere(t, comings{kind: "roster", plan: "1+a 11-a 20+a 6+b 14-b", step: 6000})
}

func TestTheSameMembersThatClosedBeforeASetbackAreJudgedWhenTheyReturn(t *testing.T) {
	t.Parallel()
	expectNoFaults(t, comings{kind: "open", plan: "6+a 6+b 7-a 7-b 16+a 16+b", step: hour})
}

func TestAPairIsJudgedIfOneReturnedJustBeforeASetback(t *testing.T) {
	t.Parallel()
	expectNoFaultsAnywhere(t, comings{kind: "pattern", plan: "1+a 3-a 13+a 1+b 12.b 14!b", step: hour})
}

// a returns just before the step, at 13 s, and its next frames are saved only at 16 s.
func TestAPairIsJudgedIfOneReturnedAndWasHeldUpAtASetback(t *testing.T) {
	t.Parallel()
	bug, r := knownbug.Open(t, "cluster-time-goes-back"), newRig(t, setbackRules["pattern"])
	send := func(process string, at, channel int64, parts ...func(*event.Event)) {
		r.send(process, at, append(parts, ch(channel), voice{back: always(100)}.event(at, at, until(14_000, hour, 0)(at)))...)
	}
	send("a", 1000, 1, ends)
	send("b", 8000, 2)
	send("a", 13_000, 1, restarted)
	for i, process := range []string{"b", "a"} {
		for at := int64(13_500); at <= 16_000; at += 500 {
			send(process, at, int64(2-i))
		}
	}
	for at := int64(17_000); at <= 19_000; at += 1000 {
		send("a", at, 7)
		send("b", at, 7)
	}
	if r.pass(7 * time.Second); violations(r) == 0 {
		bug.Shows("the violation is not reported")
	}
}
