package alert

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// laggard applies each write after its judge's backlog.
type laggard struct{ node }

func (l laggard) Put(ctx context.Context, key string, value []byte, ifVersion uint64) error {
	if !ctxtime.Sleep(ctx, clusterTimeout+100*time.Millisecond) {
		return ctx.Err()
	}
	return l.node.Put(ctx, key, value, ifVersion)
}

func TestALeaderWhoseJudgeIsFarBehindStillAlerts(t *testing.T) {
	t.Parallel()
	p := newPager(t, func(Message) int { return http.StatusOK })
	c := &cluster{values: map[string][][]byte{}, rules: twoEdges}
	c.change(0, pair("r", verdict.Violated, 1))
	p.serve(t, laggard{node{c, 0}})
	await.Until(t, "the alert comes", func() bool { return slices.Contains(p.statuses(), firing) })
}

func refuseBad(due []*episode) error {
	if slices.ContainsFunc(due, func(e *episode) bool { return strings.HasPrefix(e.Rule, "bad") }) {
		return refusal(http.StatusBadRequest)
	}
	return nil
}

func TestAnEpisodeThatFailedInCompanyGoesBeforeThoseThatAlwaysFail(t *testing.T) {
	s, b := newScene(t), newBatch()
	s.violate("bad", 40)
	for range 100 {
		s.offer(&b, refuseBad)
	}
	for round := range 3 {
		s.violate(fmt.Sprint("bad-", round, "-"), 1)
		s.violate(fmt.Sprint("good-", round, "-"), 1)
		messages := 1
		for s.offer(&b, refuseBad) == 0 && messages < 100 {
			messages++
		}
		if messages > 8 {
			t.Errorf("it took %d messages", messages)
		}
	}
}

func TestAnEpisodeThatFailedInAnOutageWaitsForNoRefusedOneToFailAsOften(t *testing.T) {
	s, b := newScene(t), newBatch()
	s.violate("good", 1)
	for range 100 {
		s.offer(&b, func([]*episode) error { return refusal(http.StatusServiceUnavailable) })
	}
	s.violate("bad", 3)
	messages := 1
	for s.offer(&b, refuseBad) == 0 && messages < 100 {
		messages++
	}
	if messages > 12 {
		t.Errorf("it took %d messages", messages)
	}
}

func TestAViolationFiresAgainAfterAResolutionThatMayHaveArrived(t *testing.T) {
	s, b := newScene(t), newBatch()
	s.see(pair("r", verdict.Violated, 1))
	s.expect(0, "firing: r is violated by t1, t2: 0 proven, 1 possible")
	s.see(pair("r", verdict.Clear, 1))
	s.now = s.now.Add(testConfig.Hold)
	s.offer(&b, func([]*episode) error { return context.DeadlineExceeded })
	s.see(pair("r", verdict.Violated, 1))
	s.expect(sendEvery, "firing: r is violated by t1, t2: 0 proven, 2 possible")
}

func TestAnEpisodeThatFailedOnlyInAnOutageGoesBeforeRefusedOnes(t *testing.T) {
	s, b := newScene(t), newBatch()
	s.violate("bad", 60)
	for range 15 {
		s.offer(&b, refuseBad)
	}
	s.violate("good", 1)
	for range 8 {
		s.offer(&b, func([]*episode) error { return refusal(http.StatusServiceUnavailable) })
	}
	messages := 1
	for s.offer(&b, refuseBad) == 0 && messages < 100 {
		messages++
	}
	if messages > 3 {
		t.Errorf("it took %d messages", messages)
	}
}
