package detect_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
)

// expecting takes one failure for a known bug's symptom.
type expecting struct {
	testing.TB
	bug     *knownbug.Bug
	symptom string
}

func (e expecting) Fatalf(format string, args ...any) {
	e.Helper()
	if headline, _, _ := strings.Cut(fmt.Sprintf(format, args...), "\n"); strings.HasPrefix(headline, e.symptom) {
		e.bug.Shows("%s", headline)
	}
	e.TB.Fatalf(format, args...)
}

// playKnown plays and audits a story that shows a bug.
func playKnown(t *testing.T, bug *knownbug.Bug, seed uint64, holds bool, symptom string) {
	s := newSaga(t, seed)
	s.TB, s.changes, s.holds = expecting{t, bug, symptom}, s.changes || holds, holds
	s.play()
	s.audit()
}

func TestARestartAtTheEndOfAGapIsJudgedOnce(t *testing.T) {
	playKnown(t, knownbug.Open(t, "spans-overlap"), 3281, false, "time is judged twice: r [a b] at 46.000000")
}

func TestAReturnWithinAGapThatEndedItsPairIsJudgedOnce(t *testing.T) {
	playKnown(t, knownbug.Open(t, "spans-overlap"), 24276, true, "time is judged twice: r [a b] at 2789.000000")
}

func TestAnAllRuleWhoseMembersReturnIsJudgedOnce(t *testing.T) {
	playKnown(t, knownbug.Open(t, "spans-overlap"), 10311, true, "time is judged twice: r [a b c d x0")
}

func TestAPairThatBecomesAnAllRuleDatesNoViolationInAClearSpan(t *testing.T) {
	for _, seed := range []uint64{20768, 26022} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			playKnown(t, knownbug.Open(t, "pair-outlives-its-rule"), seed, true, "time is judged twice: r [a b]")
		})
	}
}
