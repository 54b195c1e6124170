package fence

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// The new judge lacks a member that the old one had. Only the fifth release's dates differ so that the violation may yet come.
func TestAShortGapEndsASavedViolationThatTheNewJudgeLacks(t *testing.T) {
	f := New(formOf)
	f.Saved(new(violation("r", 10, 1)))
	var got []verdict.Verdict
	f.Pass(new(gap(5, 12)), "late", func(v *verdict.Verdict) { got = append(got, *v) })
	if len(got) != 1 || got[0].From != 11 || got[0].To != 12 {
		t.Errorf("what follows the violation is %+v", got)
	}
}
