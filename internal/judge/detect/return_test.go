package detect_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

var listedPairs = strings.Replace(anyPairs, "['db-*']", "[db-1, db-2]", 1)

// expectViolations compares the violations alone, once every short wait has run out.
func (r *rig) expectViolations(lines ...string) {
	r.Helper()
	r.pass(6 * time.Second)
	found := slices.DeleteFunc(slices.Clone(r.verdicts), func(v *verdict.Verdict) bool { return v.Status != verdict.Violated })
	(&rig{TB: r.TB, verdicts: found}).expect(lines...)
}

func twoMembers(t *testing.T, source string) *rig {
	r := newRig(t, source)
	r.send("db-1", 0, ch(1))
	r.send("db-2", 0, ch(2))
	r.beat(100, "db-1", "db-2")
	return r
}

func TestAChangeOfRulesKeepsThePairOfAMemberThatHasJustReturned(t *testing.T) {
	r := twoMembers(t, anyPairs)
	r.send("db-1", 110, ends)
	r.beat(200, "db-2")
	r.send("db-1", 300, restarted, ch(2))
	r.apply(anyPairs, 0)
	r.beat(400, "db-1", "db-2")
	r.expectViolations("clash proven 300 db-1/1 db-2/1")
}

func TestAChangeOfRulesDoesNotCutARetiredMembersPairShort(t *testing.T) {
	r := twoMembers(t, anyPairs)
	r.send("db-1", 1000, ch(3))
	r.beat(2000, "db-1")
	r.Retire("db-1")
	r.apply(anyPairs, 0)
	r.send("db-2", 1200, ch(3))
	r.beat(3000, "db-2")
	r.expectViolations("clash proven 1200 db-1/3 db-2/3")
}

func TestAListedProcessIsWaitedForThoughAPatternNamedItBefore(t *testing.T) {
	r := twoMembers(t, anyPairs)
	r.apply(strings.Replace(listedPairs, "5ms", "6ms", 1), 200)
	r.Retire("db-1")
	r.beat(300, "db-2")
	r.send("db-1", 400, restarted, ch(2))
	r.beat(500, "db-1", "db-2")
	r.expectViolations("clash proven 400 db-1/1 db-2/1")
}

func TestAPendingPatternLetsNoListedProcessLeave(t *testing.T) {
	r := twoMembers(t, listedPairs)
	r.apply(anyPairs, 1000)
	r.send("db-1", 110, ends)
	r.beat(200, "db-2")
	r.send("db-1", 300, restarted, ch(2))
	r.beat(2000, "db-1", "db-2")
	r.expectViolations("clash proven 300 db-1/1 db-2/1")
}

func TestARetiredMembersLastIntervalMatchesOneThatOpensWithinEpsilon(t *testing.T) {
	r := twoMembers(t, anyPairs)
	r.Retire("db-1")
	r.send("db-2", 104, ch(1))
	r.beat(200, "db-2")
	r.expectViolations("clash possible 104 db-1/1 db-2/3")
}

func TestMembersThatRestartTogetherMeetEachOthersLastIntervals(t *testing.T) {
	r := twoMembers(t, anyPairs)
	r.send("db-2", 110, ends)
	r.send("db-1", 112, ends)
	r.send("db-1", 113, restarted, ch(3))
	r.send("db-2", 114, restarted, ch(1))
	r.beat(200, "db-1", "db-2")
	r.expectViolations("clash possible 114 db-1/1 db-2/1")
}

func TestAReturnRepeatsNoViolation(t *testing.T) {
	t.Run("from before a retirement", func(t *testing.T) {
		r := twoMembers(t, anyPairs)
		r.pass(time.Second)
		r.Retire("db-1")
		r.send("db-1", 300, restarted, ch(2))
		r.beat(2000, "db-1", "db-2")
		r.expectViolations("clash proven 300 db-1/1 db-2/1")
	})
	t.Run("into a gap that is published", func(t *testing.T) {
		r := twoMembers(t, anyPairs)
		r.pass(time.Second)
		r.Retire("db-1")
		r.beat(2000, "db-2")
		r.send("db-1", 300, restarted, ch(2))
		r.beat(3000, "db-1", "db-2")
		r.expectViolations("clash proven 1100 db-1/1 db-2/1")
	})
	t.Run("at a tied time", func(t *testing.T) {
		r := twoMembers(t, anyPairs)
		r.send("db-2", 110, ends)
		r.send("db-1", 112, ch(2))
		r.beat(200, "db-1")
		r.send("db-2", 112, restarted, ch(3))
		r.beat(200, "db-2")
		r.expectViolations("clash possible 112 db-1/3 db-2/1")
	})
}

func TestABacklogFromBeforeAMemberWasListedKeepsItsDate(t *testing.T) {
	r := twoMembers(t, anyPairs)
	r.Retire("db-1")
	r.beat(1000, "db-2")
	r.apply(listedPairs, 2000)
	r.beat(3000, "db-2")
	r.send("db-1", 500, restarted, ch(2))
	r.send("db-1", 600, ch(1))
	r.beat(4000, "db-1", "db-2")
	r.expectViolations("clash/via/db-1 proven 500 db-1/1 db-2/1")
}

func TestAPairSaysThatItEndedThoughItsMemberHasAlreadyReturned(t *testing.T) {
	r := twoMembers(t, anyPairs)
	r.send("db-1", 200, ends)
	r.send("db-1", 500, restarted, ch(1))
	r.beat(600, "db-1", "db-2")
	r.pass(2 * time.Second)
	if r.expect("clash clear 0-200", "clash clear 500-600"); len(r.ended()) != 1 {
		t.Errorf("these ended: %v", r.ended())
	}
}

func TestALargeGroupCoversAReturnThatArrivesAfterThePartners(t *testing.T) {
	r := newRig(t, anyPairs)
	for i := range int64(17) {
		r.send(fmt.Sprint("db-x", i), 0, ch(100+i))
	}
	r.send("db-2", 19, ch(2))
	r.send("db-2", 136, ends)
	r.send("db-1", 55, ch(2))
	r.send("db-1", 152, ends)
	r.send("db-1", 156, restarted, ch(1))
	r.send("db-2", 139, restarted, ch(3))
	r.beat(200, "db-1", "db-2")
	r.pass(3 * time.Second)
	r.verdicts = slices.DeleteFunc(r.verdicts, func(v *verdict.Verdict) bool { return !slices.Equal(v.Processes, []string{"db-1", "db-2"}) })
	r.expect("clash proven 55 db-1/1 db-2/1", "clash clear 136-136", "clash clear 139-152", "clash clear 156-200")
}

func TestAnOlderSearchThatIsBehindKeepsTheOrderAndItsDates(t *testing.T) {
	r := newRig(t, "epsilon: 5ms\nrules:\n  - {name: clash, over: all, processes: ['db-*'], when: p.ch == 1}\n")
	for i := range int64(3) {
		r.send(fmt.Sprint("db-", i), 0, ch(2+i))
	}
	r.send("db-0", 100, ends)
	r.send("db-1", 200, ch(1))
	r.send("db-2", 200, ch(1))
	r.send("db-2", 300, ch(2))
	r.send("db-0", 400, restarted, ch(3))
	r.apply(anyPairs, 500)
	r.beat(2000, "db-0", "db-1", "db-2")
	r.expectViolations("clash/via/db-1 possible 200 db-1/2 db-2/2")
}

func TestAnOlderPairIsNotJudgedWhereItsNamesAllRuleIs(t *testing.T) {
	r := newRig(t, anyPairs)
	r.config.Owns = func(rule string, _ []string) bool { return rule != "" && r.config.Rules.Rules[0].Size > 0 }
	r.config.Place = func(string) int { return 0 }
	r.restore()
	r.apply("epsilon: 5ms\nrules:\n  - {name: clash, over: all, processes: ['db-*'], size: 2, when: p.ch == 2}\n", 1000)
	r.send("db-1", 0, ch(1))
	r.send("db-2", 0, ch(1))
	r.beat(2000, "db-1", "db-2")
	r.expectViolations()
}

func TestAWithdrawnVersionEndsNothingBeforeAnEarlierOneHasPublished(t *testing.T) {
	r := newRig(t, anyPairs)
	r.send("db-2", 0, ch(2))
	r.beat(4000, "db-2")
	r.send("db-1", 3000, ch(1))
	apply := func(source string) {
		r.config.Rules = parse(t, source)
		r.SetRules(r.config.Rules, t0+3000*ms+1)
	}
	apply(listedPairs)
	// Its clock goes back, so all its events keep one label.
	r.send("db-1", 1500, ends)
	r.send("db-1", 1000, restarted, ch(1))
	apply(strings.Replace(anyPairs, "==", "<", 1))
	r.beat(4000, "db-1")
	r.pass(2 * time.Second)
	// The time that both its runs report is doubted under another name, which has its own order.
	own := slices.DeleteFunc(slices.Clone(r.verdicts), func(v *verdict.Verdict) bool { return v.Rule == "clash/via/db-1/run/2" })
	if len(own) == 0 || !slices.IsSortedFunc(own, func(a, b *verdict.Verdict) int { return int(a.From - b.From) }) {
		t.Errorf("the verdicts are out of order:\n%s", r.transcript())
	}
}
