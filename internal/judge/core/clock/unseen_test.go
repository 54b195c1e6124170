package clock_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestAFalseOffsetThatOnlyAThirdProcessShowsProvesNothing(t *testing.T) {
	bug := knownbug.Open(t, "false-offset-unseen")
	l := newLiar(t, 4, 400)
	l.receive(l.a(100, 0, 500), "c", 101, 0, live, offset(0))
	l.rounds(1000, 2000, func(at int64) int64 { return at + 400 })
	if slices.ContainsFunc(l.Finish(), func(v verdict.Verdict) bool { return v.Proven }) {
		bug.Shows("states that lay apart are proven")
	}
}
