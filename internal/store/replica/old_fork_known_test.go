package replica

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
)

func TestAnOldReleasesForkIsFoundThoughItsStartHasExpired(t *testing.T) {
	bug := knownbug.Open(t, "old-fork-unseen")
	group, apart := history(t, "1 1o 2 2oA 2oB 2oC", 4), history(t, "1 1o 2 2oX 2oY", 4)
	if group.Find(apart) == Holds {
		bug.Shows("both logs keep entry 5, which differs, and one passes for a prefix of the other")
	}
}
