package detect_test

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
)

// a holds from 1 to 4 s, b from 2 s, and c from 3 s. That is one stretch, whenever b's events come.
func TestAStretchThatALateMemberBeganGetsOneVerdict(t *testing.T) {
	bug := knownbug.Open(t, "stretch-extended-backwards")
	play := func(delay time.Duration) *rig {
		r := groupRig(t, anyTwoOfThree+", for: 90ms")
		for _, process := range []string{"a", "b", "c"} {
			r.send(process, 0, ch(0), offBy(0))
		}
		holdFrom := func(process string, at int64) {
			r.post(process, at, ch(1))
			r.post(process, 4000, ch(0))
			r.post(process, 12_000)
		}
		holdFrom("a", 1000)
		holdFrom("c", 3000)
		r.pass(delay)
		holdFrom("b", 2000)
		r.pass(7 * time.Second)
		return r
	}
	if r := play(0); len(r.certainties()) != 1 {
		t.Fatalf("with nobody late:\n%s", r.transcript())
	}
	r := play(7 * time.Second)
	if r.expectAmong("r proven 3000"); len(r.certainties()) > 1 {
		bug.Shows("one stretch got:\n%s", r.transcript())
	}
}
