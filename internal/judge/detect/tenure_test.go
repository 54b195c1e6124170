package detect_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// forEachNaming gives a test each way for a rule to name a and b, as a function of the
// channel that they must not share.
func forEachNaming(t *testing.T, test func(t *testing.T, version func(channel int) string)) {
	for name, group := range map[string]string{
		"edge":        "neighbours",
		"pairs":       "pairs, processes: [a, b]",
		"pattern":     "pairs, processes: ['?']",
		"large group": "pairs, processes: [a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q]",
		"all":         "all, processes: [a, b]",
	} {
		t.Run(name, func(t *testing.T) {
			test(t, func(channel int) string {
				when := fmt.Sprintf("a.ch == %d && b.ch == %[1]d", channel)
				if name == "all" {
					when = fmt.Sprint("p.ch == ", channel)
				}
				return fmt.Sprintf("epsilon: 5ms\ntopology: [[a, b]]\nrules:\n  - {name: clash, over: %s, when: %s}\n", group, when)
			})
		})
	}
}

const unrelated = "epsilon: 5ms\nrules:\n  - {name: other, over: all, processes: [z], when: p.ch == 1}\n"

// tune has a process hold channel n from 100n+10 ms to 100n+50 ms, for n from 1 to 3.
func (r *rig) tune(process string, idle int64) {
	r.send(process, 0, ch(idle))
	for n := int64(1); n <= 3; n++ {
		r.send(process, 100*n+10, ch(n))
		r.send(process, 100*n+50, ch(idle))
	}
	r.beat(400, process)
}

func TestALateProcessIsJudgedByEachRuleThatWasInForce(t *testing.T) {
	forEachNaming(t, func(t *testing.T, version func(int) string) {
		r := newRig(t, version(1))
		r.tune("a", 8)
		r.apply(version(2), 200)
		r.apply(version(3), 300)
		r.tune("b", 9)
		r.finish()
		r.expect("clash clear 0-110", "clash proven 110 a/2 b/2", "clash clear 150-200",
			"clash clear 200-210", "clash proven 210 a/4 b/4", "clash clear 250-300",
			"clash clear 300-310", "clash proven 310 a/6 b/6", "clash clear 350-400")
	})
}

func TestLateProcessesAreJudgedByARuleThatWasRemoved(t *testing.T) {
	forEachNaming(t, func(t *testing.T, version func(int) string) {
		r := newRig(t, version(1))
		r.apply(unrelated, 200)
		r.tune("a", 8)
		r.tune("b", 9)
		r.expect("clash clear 0-110", "clash proven 110 a/2 b/2", "clash clear 150-200")
		if n := r.Report(0).Predicates; n != 1 {
			t.Errorf("%d predicates are left", n)
		}
	})
}

func TestALateProcessIsNotJudgedByAChangeThatWasWithdrawn(t *testing.T) {
	forEachNaming(t, func(t *testing.T, version func(int) string) {
		r := newRig(t, version(1))
		r.apply(version(3), 300)
		r.apply(unrelated, 400)
		r.apply(version(2), 200)
		r.tune("a", 8)
		r.tune("b", 9)
		r.finish()
		r.expect("clash clear 0-110", "clash proven 110 a/2 b/2", "clash clear 150-200",
			"clash clear 200-210", "clash proven 210 a/4 b/4", "clash clear 250-400")
	})
}

func TestAProcessJoinsTheWideRuleInForceWhileAChangeIsPending(t *testing.T) {
	const source = "epsilon: 5ms\nrules:\n  - {name: every, over: all, processes: ['?'], when: p.ch == %d}\n"
	r := newRig(t, fmt.Sprintf(source, 1))
	r.apply(fmt.Sprintf(source, 2), 200)
	r.send("a", 0, ch(8))
	r.beat(50, "a")
	r.send("b", 50, ch(9))
	r.send("a", 100, ch(1))
	r.send("b", 150, ch(1))
	r.send("a", 190, ch(2))
	r.send("b", 250, ch(2))
	r.beat(300, "a", "b")
	r.finish()
	r.expect("every clear 0-50", "every clear 50-150", "every proven 150 a/3 b/2", "every clear 190-200", "every clear 200-250", "every proven 250 a/4 b/3")
}

func TestOlderRulesAreNotKeptForEver(t *testing.T) {
	const source = "epsilon: 5ms\nrules:\n  - {name: clash, over: pairs, processes: ['?'], when: a.ch == %d}\n"
	r, size := newRig(t, fmt.Sprintf(source, 0)), 0
	for n := range 600 {
		r.config.Rules = parse(t, fmt.Sprintf(source, 1000+n))
		if r.SetRules(r.config.Rules, t0+int64(n)*ms); n == 300 {
			size = len(r.Checkpoint(nil))
		}
	}
	if grown := len(r.Checkpoint(nil)); grown > size {
		t.Errorf("the state grew from %d to %d bytes", size, grown)
	}
}

// The changes are all made before any event, so when each takes effect is the same in both logs.
func TestWhenAProcessArrivesChangesNoVerdictAcrossChangesOfRules(t *testing.T) {
	t.Parallel()
	for seed := range 3 * *groupSeeds {
		form, rng := []string{"pairs", "pattern", "neighbours"}[seed%3], rand.New(rand.NewPCG(seed, 1))
		prompt := groupLog(seed, "measured", "none")
		var changes []*change
		for range 1 + rng.IntN(5) {
			changes = append(changes, &change{rng.IntN(4), 5 + rng.IntN(2), t0 + 1000*ms + rng.Int64N(5000*ms)})
		}
		early, late := slices.Clone(prompt), prompt
		for i, c := range changes {
			late = slices.Insert(slices.Clip(late), i, entry{change: c})
			// All have begun by round 45, and no change applies before round 50.
			early = slices.Insert(early, 45+i, entry{change: c})
		}
		want, got := replay(t, early, form, "a.ch == b.ch", false), replay(t, late, form, "a.ch == b.ch", true)
		want.finish()
		got.finish()
		if want, got := violationsByPair(want), violationsByPair(got); !maps.Equal(want, got) || len(want) == 0 {
			t.Errorf("seed %d:\n%v\nwant:\n%v", seed, got, want)
		}
	}
}

// violationsByPair leaves out repeats, since a pair that a change spares does not start afresh.
func violationsByPair(r *rig) map[string]bool {
	found := map[string]bool{}
	for _, v := range r.verdicts {
		var cited []string
		for _, i := range v.Intervals {
			cited = append(cited, fmt.Sprint(i.Process, "/", i.Seq))
		}
		if slices.Sort(cited); cited != nil {
			found[fmt.Sprint(v.Epsilon, v.Proven, strings.Join(cited, " "))] = true
		}
	}
	return found
}

// A pair begins as soon as both its processes have passed the start of its rule, even
// if it cannot decide anything yet.
func TestAChangeIsNotPutOffByAPairThatHasDecidedNothing(t *testing.T) {
	t.Parallel()
	compareForms(t, groupLog(313, "reported", "changes"), "pairs", "a.ch - b.ch < 2 && b.ch - a.ch < 2")
}
