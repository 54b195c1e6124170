package node_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/serve/alert"
)

func TestALostQuorumAlerts(t *testing.T) {
	t.Parallel()
	var newest sync.Map
	webhook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var message alert.Message
		_ = json.NewDecoder(r.Body).Decode(&message)
		for _, e := range message.Episodes {
			newest.Store(e.Node+" "+e.Reason, e.Status)
		}
	}))
	t.Cleanup(webhook.Close)
	members := plan(t, 3, 1, ring(4))
	for _, m := range members {
		m.config.Alerts = alert.Config{Webhooks: []string{webhook.URL}, Repeat: time.Hour, WaitFor: time.Hour, UncertainFor: time.Hour, TroubleFor: time.Second}
	}
	hears := func(want string) {
		t.Helper()
		await.Until(t, "the alert to be "+want, func() bool {
			status, _ := newest.Load(members[0].config.Address + " no-quorum")
			return status == want
		})
	}
	stopAll(startAll(members)[1:])
	hears("firing")
	startAll(members[1:])
	hears("resolved")
}
