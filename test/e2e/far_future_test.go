package e2e

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/sdk"
)

const year = 365 * 24 * time.Hour

// clashNow has a, and a new run of b, share a channel.
func clashNow(t *testing.T, cluster *local.Cluster) {
	t.Helper()
	for _, name := range []string{"a", "b"} {
		p, err := sdk.Connect(cluster.Addresses(), name)
		must(t, err)
		t.Cleanup(p.Abandon)
		must(t, p.Set(sdk.Int("channel", 7)))
	}
}

func clashIsReported(t *testing.T, cluster *local.Cluster) bool {
	t.Helper()
	return len(lines(t, cluster.Client(), client.Query{Status: "violated"})) > 0
}

func expectPresentClash(t *testing.T, cluster *local.Cluster) {
	t.Helper()
	clashNow(t, cluster)
	await.Until(t, "the clash is reported", func() bool { return clashIsReported(t, cluster) })
}

// b's first run has one event, far ahead, with an offset that says that its clock is right.
func TestARunFromTheFarFutureHidesNoLaterViolation(t *testing.T) {
	t.Parallel()
	for years, want := range map[int]int{69: http.StatusOK, 85: http.StatusBadRequest} {
		t.Run(fmt.Sprint(years), func(t *testing.T) {
			cluster := start(t, "[[a, b]]")
			ahead := min(time.Now().AddDate(years, 0, 0).UnixNano(), event.MaxTime)
			line := fmt.Sprintf(`{"process":"b","seq":1,"time":%d,"offset":[-1000000,1000000],"state":{"channel":9}}`, ahead)
			if got := call(t, cluster.Nodes[0], "POST /v1/events", line); got.status != want {
				t.Errorf("it was answered %d %s", got.status, got.body)
			}
			expectPresentClash(t, cluster)
		})
	}
}

// Neither the time nor the offset is 70 years out, but together they are.
func TestARunThatItsOffsetDatesFarAheadHidesNoLaterViolation(t *testing.T) {
	t.Parallel()
	cluster := start(t, "[[a, b]]")
	line := fmt.Sprintf(`{"process":"b","seq":1,"time":%d,"offset":[%d,%[2]d],"state":{"channel":9}}`, time.Now().Add(40*year).UnixNano(), -40*year)
	if got := call(t, cluster.Nodes[0], "POST /v1/events", line); got.status != http.StatusOK && got.status != http.StatusBadRequest {
		t.Fatalf("it was answered %d %s", got.status, got.body)
	}
	clashNow(t, cluster)
	for end := time.Now().Add(15 * time.Second); !clashIsReported(t, cluster); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("the next run's clash is not reported")
		}
	}
}

func TestAGoSenderFromTheFarFutureGoesOnOnceItsClockIsRight(t *testing.T) {
	t.Parallel()
	cluster := start(t, "[[a, b]]")
	var ahead atomic.Int64
	ahead.Store(int64(85 * year))
	clock := func() (wall, monotonic int64) {
		wall, monotonic = sdk.SystemClock()
		return wall + ahead.Load(), monotonic
	}
	right := func(context.Context) (lo, hi time.Duration, _ error) { return -time.Millisecond, time.Millisecond, nil }
	b, err := sdk.Connect(cluster.Addresses(), "b", sdk.WithClock(clock), sdk.WithOffsets(right), sdk.WithoutMeasurement(), sdk.WithIncarnation(1))
	must(t, err)
	defer b.Abandon()
	must(t, b.Set(sdk.Int("channel", 9)))
	await.Until(t, "it is refused", func() bool {
		brief, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		return strings.Contains(fmt.Sprint(b.Flush(brief)), "70 years")
	})
	ahead.Store(0)
	await.Until(t, "it is saved", func() bool { return b.Set(sdk.Int("channel", 8)) == nil && b.Flush(patiently(t)) == nil })
	must(t, b.Close())
	expectPresentClash(t, cluster)
}
