package detect_test

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
)

func TestACountDoesNotWaitBehindTheAllRuleThatItReplaces(t *testing.T) {
	bug, r := knownbug.Open(t, "count-waits-behind-all"), groupRig(t, "processes: [a, b, c]")
	for _, process := range []string{"a", "b", "c"} {
		r.send(process, 0, ch(0))
	}
	r.SetRules(parse(t, "epsilon: 5ms\nrules: [{name: r, over: all, "+anyTwoOfThree+", when: p.ch == 1}]"), t0+2000*ms)
	r.send("a", 3000, ch(1))
	r.send("b", 3000, ch(1))
	r.beat(13_000, "a", "b")
	if r.pass(10 * time.Second); len(r.certainties()) == 0 {
		bug.Shows("the violation of a and b has no verdict after 10 s")
	}
}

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
