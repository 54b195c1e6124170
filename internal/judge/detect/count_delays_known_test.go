package detect_test

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
)

func TestACountsStretchIsOnTimeUnderAWideEpsilon(t *testing.T) {
	bug := knownbug.Open(t, "count-for-late-by-epsilon")
	r := newRig(t, "epsilon: 3s\nrules: [{name: r, over: all, processes: [a, b], at_least: 2, for: 2s, when: p.ch == 1}]")
	for at := int64(0); at < 12_000; at += 500 {
		r.send("a", at, ch(1), offBy(0))
		r.send("b", at, ch(1), offBy(0))
		r.pass(500 * time.Millisecond)
	}
	if len(r.certainties()) == 0 {
		bug.Shows("it has no verdict 10 s after its length")
	}
}
