package fence

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// The old judge went on without a member from 20, and died before it had judged that one's backlog. The new judge had it in time.
func TestAStretchThatOnlyTheNewJudgeFollowsThroughAGapGainsThatTime(t *testing.T) {
	bug, f := knownbug.Open(t, "handover-shortens-stretch"), New(formOf)
	f.Saved(new(violation("for", 10, 1)))
	f.Saved(&verdict.Verdict{Predicate: predicate("for"), Status: verdict.Uncertain, Reason: verdict.Gap, From: 20, To: 60})
	gained := false
	for _, v := range []verdict.Verdict{violation("for", 10, 1), {Predicate: predicate("for"), From: 50, To: 70}} {
		f.Pass(&v, "late", func(v *verdict.Verdict) {
			gained = gained || v.Status == verdict.Violated && past.Extent(v).Meets(past.Instant(40))
		})
	}
	if !gained {
		bug.Shows("the time from 20 to 50 stays a gap")
	}
}
