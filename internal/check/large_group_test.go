package check

import (
	"fmt"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Only a pair that was raised counts a clear span. Each of the first 16 members' pairs begins so.
func TestAGroupThatNeverMatchesCostsByItsEvents(t *testing.T) {
	const members, seconds = 300, 60
	t.Setenv("TMPDIR", t.TempDir())
	set, err := rules.Parse([]byte("epsilon: 5ms\nrules: [{name: r, over: pairs, processes: [m-*], when: a.key == b.key}]"), "")
	if err != nil {
		t.Fatal(err)
	}
	var byTime, byProcess strings.Builder
	write := func(b *strings.Builder, member, second int) {
		if member != 100 || second < 5 {
			fmt.Fprintf(b, `{"process":"m-%d","seq":%d,"time":%d000000000,"state":{"key":%[1]d}}`+"\n", member, second+1, 1_790_000_000+second)
		}
	}
	for i := range members * seconds {
		write(&byTime, i%members, i/members)
		write(&byProcess, i/seconds, i%seconds)
	}
	defer func(size int) { blockBytes = size }(blockBytes)
	for _, blockBytes = range []int{blockBytes, 256 << 10} {
		for order, trace := range map[string]string{"time": byTime.String(), "process": byProcess.String()} {
			got, err := RunShowing(t.Context(), set, strings.NewReader(trace), func(*verdict.Verdict) bool { return false }, func(*verdict.Verdict) {})
			if err != nil || got.Uncertain != members-1 || got.Clear > 50*members {
				t.Errorf("by %s, in blocks of %d bytes: %+v, %v", order, blockBytes, got, err)
			}
		}
	}
}
