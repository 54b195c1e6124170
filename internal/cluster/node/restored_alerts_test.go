package node_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/serve/alert"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestAlertsCountEachViolationOnceAfterOneShardIsRestored(t *testing.T) {
	t.Parallel()
	alertsAcrossARestore(t, false)
}

func TestAlertsCountWhatARestoredShardFoundUnderAnEarlierLeader(t *testing.T) {
	t.Parallel()
	alertsAcrossARestore(t, true)
}

// alertsAcrossARestore puts shard 1 back to a backup. With unheard, it then runs once while nothing alerts.
func alertsAcrossARestore(t *testing.T, unheard bool) {
	if testing.Short() {
		t.Skip("starts six nodes three or four times")
	}
	// counted is the newest count, and repeats how often it has come again.
	var counted, repeats atomic.Int64
	webhook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var m alert.Message
		if json.NewDecoder(r.Body).Decode(&m) != nil || len(m.Episodes) == 0 {
			return
		}
		if count := int64(m.Episodes[0].Proven + m.Episodes[0].Possible); counted.Swap(count) == count {
			repeats.Add(1)
		}
	}))
	defer webhook.Close()
	members, edge := plan(t, 6, 2, twoEdges), edgeIn(t, 1)
	alertTo := func(webhooks ...string) {
		for _, m := range members {
			m.config.Alerts = alert.Config{Webhooks: webhooks, Hold: time.Hour, Repeat: time.Second, UncertainFor: time.Hour, WaitFor: time.Hour}
		}
	}
	alertTo(webhook.URL)
	clash := func(from, to int) int64 {
		startAll(members)[0].send(clashing(edge, from, to))
		all, _ := members[0].verdicts(client.Query{Status: "violated"})
		return int64(len(all))
	}
	// A count that comes again has been saved.
	settled := func(least int64) int64 {
		await.Until(t, "the violations to be counted", func() bool { return counted.Load() >= least })
		before := repeats.Load()
		await.Until(t, "the count to come again", func() bool { return repeats.Load() > before })
		return counted.Load()
	}

	kept := settled(clash(1, 4))
	backups, restored := map[*member]*vfs.Mem{}, holders(members, 1)
	stopAll(members)
	for _, m := range restored {
		backups[m] = m.disk().Crash()
	}
	told := settled(clash(5, 12))
	stopAll(members)
	for _, m := range restored {
		m.config.FS = backups[m]
	}
	next := 5
	if unheard {
		alertTo()
		clash(5, 8)
		stopAll(members)
		alertTo(webhook.URL)
		next = 9
	}
	want := told + clash(next, 20) - kept
	if got := settled(want); got != want {
		t.Errorf("the episode counts %d violations, want %d", got, want)
	}
}
