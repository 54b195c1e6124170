package node_test

import (
	"context"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/store/shard"
)

func TestAReportCountsWhatWasKeptAcrossTheSecondReleasesSplit(t *testing.T) {
	t.Parallel()
	bug, counted := knownbug.Open(t, "old-split-report"), 0
	c, _ := afterOldSplit(t)
	m := c.members[0]
	for _, line := range decodeAll[total](m, m.ask("/v1/report", past.Always)) {
		counted += line.Violations
	}
	if counted != 8*23 {
		bug.Shows("the report counts %d of %d kept violations", counted, 8*23)
	}
}

func TestTwoUpgradedNodesSaveThoughTheOldOneDiedWithAChangeOfRules(t *testing.T) {
	t.Parallel()
	bug, members := knownbug.Open(t, "shard-waits-for-old-node"), startAll(plan(t, 3, 1, ring(rolloutTowers)))
	a, b, c := members[0], members[1], members[2]
	a.replaceJudge(shard.NextJudge)
	b.stop()
	a.failCopies()
	b.failCopies()
	addRule(c, "missed")
	b.config.Judge = shard.NextJudge
	b.start()
	b.awaitLog("cannot store a copied checkpoint")
	c.stop()
	a.disk().SetFault(nil)
	b.disk().SetFault(nil)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if _, err := a.Send(ctx, []byte(line("t0", 1, 1))); err != nil {
		bug.Shows("two nodes of three answer: %v", err)
	}
}
