package shard_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/store/shard"
)

// The backup ends at verdict 20, and the reader's era 9 began after it. Eras 3 and 4 are since the restore.
func TestAReaderOfALostEraMissesNothingAfterAFurtherElection(t *testing.T) {
	bug := knownbug.Open(t, "restore-skips-alert")
	eras := shard.Eras{{After: 0, ID: 1}, {After: 10, ID: 2}, {After: 20, ID: 3}, {After: 30, ID: 4}}
	switch got := eras.Rejoin(90, 9, 50); {
	case got > 20:
		bug.Shows("it skips verdicts 21 to %d", got)
	case got < 20:
		t.Errorf("it reads again from %d", got)
	}
}
