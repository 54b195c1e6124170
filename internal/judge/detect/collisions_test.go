package detect_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestMembersWithKeysOfTheirOwnRaiseFewPairs(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const members = 20_000
	r, random := newRig(t, anyPairs), rand.New(rand.NewPCG(1, 1))
	r.config.EmitGroup, r.config.Trace = func(*verdict.GroupClear) {}, true
	r.restore()
	for second := range int64(3) {
		for i := range members {
			r.offer(frameOf(r.draft(fmt.Sprint("db-", i), 1000*second, ch(random.Int64N(1<<50)))))
		}
		r.settle()
	}
	if r.finish(); len(r.verdicts) > members/10 {
		t.Errorf("no two states are equal, and %d verdicts were stored one by one", len(r.verdicts))
	}
}

// All the states have one class. Each member's history comes whole, so it meets intervals that are closed.
func TestComparingStatesHidesNoViolationOfALargeGroup(t *testing.T) {
	t.Parallel()
	const members, idle = int64(56), 2000
	r := newRig(t, strings.Replace(anyPairs, "a.ch == b.ch", "a.ch + b.ch == 1", 1))
	r.config.EmitGroup = func(*verdict.GroupClear) {}
	r.restore()
	for i := range members {
		r.send(fmt.Sprint("db-", i), 0, ch(idle))
	}
	for i := range members {
		// Members change in twos, and every other two match.
		at := 1000 + i/2*200 + i%2*100
		r.send(fmt.Sprint("db-", i), at, ch(i%4))
		r.send(fmt.Sprint("db-", i), at+130, ch(idle))
	}
	r.finish()
	if found := slices.DeleteFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Status != verdict.Violated }); len(found) != int(members/4) {
		t.Errorf("%d violations, want %d", len(found), members/4)
	}
}
