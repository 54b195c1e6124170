package core_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// Room comes and goes. One judge has all it wants, and one of the two that lack it is restored now and then.
func TestWantOfRoomFoldsViolationsAndHidesNone(t *testing.T) {
	coretest.ForSeeds(t, func(t *testing.T, seed uint64) {
		source, calls, _ := randomCalls(t, 2*seed)
		var room timeline.Room
		short := core.Config{PageEvents: 3, Room: func() timeline.Room { return room }}
		ample, steady, flaky := coretest.NewRig(t, source, core.Config{PageEvents: 3}), coretest.NewRig(t, source, short), coretest.NewRig(t, source, short)
		for i, c := range calls {
			room = timeline.Room{Limited: i%200 < 160, Any: int64(i % 3 / 2 * 100)}
			for _, r := range []*coretest.Rig{ample, steady, flaky} {
				c(r)
			}
			if i%13 == 0 {
				flaky.Restore()
			}
		}
		if a, b := spellAll(steady.Finish()), spellAll(flaky.Finish()); !slices.Equal(a, b) {
			t.Fatalf("a judge that was restored has %q for %q", coretest.Without(b, a), coretest.Without(a, b))
		}
		name := func(v verdict.Verdict) string {
			rule, _, _ := strings.Cut(v.Rule, verdict.Via)
			return fmt.Sprint(rule, slices.Sorted(slices.Values(v.Processes)))
		}
		told, newest := map[string][]verdict.Verdict{}, map[string]verdict.Verdict{}
		for _, v := range steady.Verdicts {
			own := fmt.Sprint(v.Rule, name(v))
			if before := newest[own]; v.From < before.From {
				t.Fatalf("%s: %s follows %s", own, coretest.Tell(v), coretest.Tell(before))
			}
			if newest[own] = v; v.Status == verdict.Violated {
				told[name(v)] = append(told[name(v)], v)
			}
		}
		for _, v := range ample.Finish() {
			covers := func(w verdict.Verdict) bool { return w.From == v.From || w.From < v.From && v.From < w.To }
			if v.Status == verdict.Violated && !slices.ContainsFunc(told[name(v)], covers) {
				t.Errorf("%s: %s is missing", name(v), coretest.Tell(v))
			}
		}
	})
}
