package rules

import (
	"runtime"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
)

func TestADenseFileIsRefusedInLittleMemory(t *testing.T) {
	source := []byte("rules: [" + strings.Repeat("a,", 100_000) + "a]")
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	if _, err := Parse(source, ""); err == nil {
		t.Fatal("the file is accepted")
	}
	runtime.ReadMemStats(&after)
	bug := knownbug.Open(t, "dense-rules-exhaust-memory")
	if times := (after.TotalAlloc - before.TotalAlloc) / uint64(len(source)); times > 20 {
		bug.Shows("it takes %d times its size", times)
	}
}

func TestMistakesAreCollectedOnlyUpToALimit(t *testing.T) {
	source := "epsilon: 5ms\nrules: [{name: r, over: pairs, when: 'a.x == b.x', processes: [" + strings.Repeat("a,", 110_000) + "b]}]"
	if _, err := Parse([]byte(source), ""); err == nil || !strings.HasPrefix(err.Error(), "at least 100000 mistakes") {
		t.Errorf("%.200v", err)
	}
}
