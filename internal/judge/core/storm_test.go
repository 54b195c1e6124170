package core_test

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// flapper is a pair of which one keeps its channel, while the other takes and leaves that. Times are in microseconds.
type flapper struct {
	*coretest.Rig
	name string
	seq  uint64
	at   int64
}

func newFlapper(r *coretest.Rig, steady, busy string, from int64) *flapper {
	r.Save(burst(steady, new(uint64), from, 10_000_000, 2, func(int64) int64 { return 1 }))
	return &flapper{Rig: r, name: busy, at: from}
}

// play goes on for a time with a change every so often, and returns how many violations that makes.
func (f *flapper) play(length, every int64) (violations int) {
	for left := length / every; left > 0; {
		changes := min(left, 500)
		f.Save(burst(f.name, &f.seq, f.at, every, changes, func(n int64) int64 { return 1 + n%2 }))
		f.at, left, violations = f.at+changes*every, left-changes, violations+int(changes/2)
	}
	return violations
}

// tally counts the violations that have been published, and forgets them.
func tally(r *coretest.Rig) (single, folded int) {
	for i := range r.Verdicts {
		if v := &r.Verdicts[i]; v.Folded {
			folded++
		} else if v.Status == verdict.Violated {
			single++
		}
	}
	r.Verdicts = nil
	return single, folded
}

func TestAStormFoldsHoweverFarItIsBehind(t *testing.T) {
	r := coretest.NewRig(t, ruleOf("topology: [[a, b], [c, d]]", sameChannel), core.Config{})
	late, prompt := newFlapper(r, "a", "b", 0), newFlapper(r, "c", "d", 30_000_000)
	calm := 0
	for i := range 10 {
		calm += prompt.play(100_000, 5000)
		late.play(100_000, 2)
		if i == 2 {
			r.Restore()
		}
	}
	if single, folded := tally(r); single > 105_000+calm || single < 100_000+calm-1 || folded < 4 {
		t.Errorf("250,000 violations in a second have %d verdicts of their own, and %d folds", single, folded)
	}
}

func TestStormsOfTwoTimesBothFold(t *testing.T) {
	r := coretest.NewRig(t, ruleOf("topology: [[a, b], [c, d], [e, f]]", sameChannel), core.Config{})
	late, between, prompt := newFlapper(r, "a", "b", 0), newFlapper(r, "c", "d", 15_000_000), newFlapper(r, "e", "f", 30_000_000)
	for range 8 {
		prompt.play(100_000, 2)
		late.play(100_000, 2)
	}
	if single, _ := tally(r); single > 2*105_000 {
		t.Errorf("two storms have %d single verdicts", single)
	}
	all := between.play(200_000, 500)
	if single, folded := tally(r); single != all || folded > 0 {
		t.Errorf("between them, %d violations have %d single verdicts and %d folds", all, single, folded)
	}
}

func TestABusyRuleMayCatchUpWithoutFolding(t *testing.T) {
	r := coretest.NewRig(t, ruleOf("topology: [[a, b]]", sameChannel), core.Config{})
	f := newFlapper(r, "a", "b", 0)
	f.play(1_800_000, 6)
	f.at += 300_000
	f.play(300_000, 3)
	r.Restore()
	f.play(1_200_000, 6)
	r.Tick(time.Second)
	if _, folded := tally(r); folded > 0 {
		t.Errorf("a mean of 83,000 violations a second has %d folds", folded)
	}
	all := f.play(1_000_000, 2)
	if single, folded := tally(r); folded == 0 || single > 150_000 {
		t.Errorf("a storm of %d after that has %d single verdicts and %d folds", all, single, folded)
	}
}
