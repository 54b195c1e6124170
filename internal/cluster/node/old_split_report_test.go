package node_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/past"
)

func TestAReportCountsWhatWasKeptAcrossTheSecondReleasesSplit(t *testing.T) {
	t.Parallel()
	counted := 0
	c, _ := afterOldSplit(t)
	m := c.members[0]
	for _, line := range decodeAll[total](m, m.ask("/v1/report", past.Always)) {
		counted += line.Violations
	}
	if counted != 8*23 {
		t.Errorf("the report counts %d of %d kept violations", counted, 8*23)
	}
}
