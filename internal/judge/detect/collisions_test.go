package detect_test

import (
	"fmt"
	"math/rand/v2"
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
