package detect_test

import (
	"bytes"
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

var (
	listedGroup = regexp.MustCompile(`processes: \[(.*)\], when`)
	listedEdge  = regexp.MustCompile(`\[[px]\d+, [px]\d+\]`)
)

func isOdd(name string) bool { return name[len(name)-1]%2 == 1 }

// inTwoGroups divides a rule's group into its even and its odd members.
func inTwoGroups(rules string) string {
	sides := map[bool][]string{}
	for name := range strings.SplitSeq(listedGroup.FindStringSubmatch(rules)[1], ", ") {
		if strings.Contains(name, "*") {
			sides[false], sides[true] = append(sides[false], "'p[12][02468]*'"), append(sides[true], "'p[12][13579]*'")
		} else {
			sides[isOdd(name)] = append(sides[isOdd(name)], name)
		}
	}
	return listedGroup.ReplaceAllString(rules, fmt.Sprintf("a: [%s], b: [%s], when", strings.Join(sides[false], ", "), strings.Join(sides[true], ", ")))
}

// withSeparations gives each edge one, which some changes alter.
func (c change) withSeparations(rules string) string {
	return listedEdge.ReplaceAllStringFunc(rules, func(edge string) string {
		return fmt.Sprintf("%s, {separation: %d}]", edge[:len(edge)-1], (int(edge[len(edge)-2])+c.first/3)%3)
	})
}

// replayOnReplicas requires that cores and restarts change nothing.
func replayOnReplicas(t *testing.T, log []entry, form, when string) *rig {
	t.Helper()
	steady, restless := replay(t, log, form, when, false), replay(t, log, form, when, true)
	if !reflect.DeepEqual(steady.verdicts, restless.verdicts) || !bytes.Equal(steady.Checkpoint(nil), restless.Checkpoint(nil)) {
		t.Error("the replicas differ")
	}
	return steady
}

// eachMishap draws the usual ones, or all if more seeds are asked for.
func eachMishap(t *testing.T, usual []string, test func(t *testing.T, log []entry, mishap string, seed uint64)) {
	t.Helper()
	if *groupSeeds > 1 {
		usual = slices.Sorted(maps.Keys(mishaps))
	} else if testing.Short() {
		usual = usual[:1]
	}
	for _, mishap := range usual {
		for seed := range *groupSeeds {
			t.Run(fmt.Sprint(mishap, "/", seed), func(t *testing.T) {
				t.Parallel()
				test(t, groupLog(seed, []string{"measured", "measured", "reported"}[seed%3], mishap), mishap, seed)
			})
		}
	}
}

func TestTwoGroupsGiveTheVerdictsOfThePairsBetweenThem(t *testing.T) {
	eachMishap(t, []string{"leaves", "edits", "changes", "restart", "fast"}, func(t *testing.T, log []entry, mishap string, seed uint64) {
		t.Helper()
		form := "pattern"
		if mishap == "changes" || seed%2 == 1 {
			form = "pairs"
		}
		whole, divided := replay(t, log, form, "a.ch == b.ch", false), replayOnReplicas(t, log, form+"/groups", "a.ch == b.ch")
		for _, r := range []*rig{whole, divided} {
			r.finishByName()
			r.verdicts = absencesIn(log).outside(r.verdicts)
			// Verdicts name listed processes in the order of the lists.
			for _, v := range r.verdicts {
				slices.SortFunc(v.Intervals, func(a, b verdict.Interval) int { return strings.Compare(a.Process, b.Process) })
			}
		}
		whole.verdicts = slices.DeleteFunc(whole.verdicts, func(v *verdict.Verdict) bool { return isOdd(v.Processes[0]) == isOdd(v.Processes[1]) })
		expectSame(t, divided.transcripts(), whole.transcripts())
	})
}

func TestAJoinChangesNoVerdictOnEdgeValues(t *testing.T) {
	eachMishap(t, []string{"changes"}, func(t *testing.T, log []entry, _ string, _ uint64) {
		t.Helper()
		const when = "math.abs(a.ch - b.ch) < edge.separation"
		plain, joined := replayOnReplicas(t, log, "neighbours/values", when), replay(t, log, "network/values", when, false)
		plain.finishByName()
		joined.finishByName()
		expectSame(t, joined.transcripts(), plain.transcripts())
	})
}

func separated(edges string) string {
	return "epsilon: 5ms\ntopology: [[x, y, {sep: 20}], " + edges + "]\nrules:\n  - {name: near, over: neighbours, when: math.abs(a.ch - b.ch) < edge.sep}\n"
}

func TestALateProcessIsJudgedByTheValuesThatItsEdgeHad(t *testing.T) {
	r := newRig(t, separated("[a, b, {sep: 1}]"))
	r.tune("a", 8)
	r.apply(separated("[a, b, {sep: 0}]"), 200)
	r.apply(separated("[a, b, {sep: 1}]"), 300)
	r.apply(separated(""), 380)
	r.restore()
	r.tune("b", 9)
	r.finish()
	r.expect("near clear 0-110", "near proven 110 a/2 b/2", "near clear 150-200", "near clear 200-300",
		"near clear 300-310", "near proven 310 a/6 b/6", "near clear 350-380")
}

func TestAnotherEdgesNewValueRepeatsNoViolation(t *testing.T) {
	r := newRig(t, separated("[a, b, {sep: 2}], [c, d, {sep: 1}]"))
	r.send("a", 0, ch(1))
	r.send("b", 0, ch(2))
	r.beat(100, "a", "b")
	r.apply(separated("[a, b, {sep: 2}], [c, d, {sep: 2}]"), 200)
	r.beat(250, "a", "b")
	r.send("a", 300, ch(7))
	r.beat(400, "a", "b")
	r.finish()
	r.expect("near proven 0 a/1 b/1", "near clear 300-400")
}

func TestTwoGroupsAreTriedOnlyOneWayRound(t *testing.T) {
	r := newRig(t, "epsilon: 5ms\nrules:\n  - {name: ahead, over: pairs, a: ['w*'], b: ['r*'], when: a.ch < b.ch}\n")
	for i, process := range []string{"r1", "w", "r2"} {
		r.send(process, 0, ch(int64(i)))
	}
	r.beat(100, "r1", "w", "r2")
	r.finish()
	want := map[string]string{"ahead[r1 w]": "ahead clear 0-100", "ahead[r2 w]": "ahead proven 0 r2/1 w/1"}
	expectSame(t, r.transcripts(), want)
}
