package core_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// A node with no time to spare does only the work that events pay for. This load needs more.
func TestVerdictsAreInTimeOnANodeWithNoTimeToSpare(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays more than the time in which a verdict is due")
	}
	t.Parallel()
	bug := knownbug.Open(t, "late-under-load")
	items := strings.TrimSuffix(strings.Repeat("0, ", 50), ", ")
	rule := fmt.Sprintf("processes: [a, b], over: pairs, when: '[%s].exists(x, [%[1]s].exists(y, x + y + a.ch + b.ch == 6))'", items)
	r := coretest.NewRig(t, ruleOf("", rule), core.Config{})
	var a, b uint64
	channel := func(n int64) int64 { return 1 + n%2 }
	for at := int64(0); at < 14_000; at += 10 {
		r.Put(burst("a", &a, at*1000, 250, 40, channel), burst("b", &b, at*1000, 250, 40, channel))
		r.Tick(10 * time.Millisecond)
		r.Steps(1)
		if late := time.Duration(label(at) - max(r.Progress().Decided, label(0))); late > 10*time.Second {
			bug.Shows("the verdicts are %v late", late)
		}
	}
}
