package node_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/serve/alert"
)

// hearTroubles gives the members a webhook, and returns the newest status of each "node trouble".
func hearTroubles(t *testing.T, after time.Duration, members ...*member) *sync.Map {
	t.Helper()
	var newest sync.Map
	webhook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var message alert.Message
		_ = json.NewDecoder(r.Body).Decode(&message)
		for _, e := range message.Episodes {
			newest.Store(e.Node+" "+e.Reason, e.Status)
		}
	}))
	t.Cleanup(webhook.Close)
	for _, m := range members {
		m.config.Alerts = alert.Config{Webhooks: []string{webhook.URL}, Repeat: time.Hour, WaitFor: time.Hour, UncertainFor: time.Hour, TroubleFor: after}
	}
	return &newest
}

func TestALostQuorumAlerts(t *testing.T) {
	t.Parallel()
	members := plan(t, 3, 1, ring(4))
	newest := hearTroubles(t, time.Second, members...)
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

func TestANodeThatHasYetToJoinOrWasDrainedPagesNobody(t *testing.T) {
	t.Parallel()
	members, early := plan(t, 4, 1, ring(3)), plan(t, 3, 1, ring(3))[0]
	drained, survivor := members[3], members[0]
	ofOutsiders, ofSurvivor := hearTroubles(t, time.Second, early, drained), hearTroubles(t, 3*time.Second, survivor)
	early.start()
	startAll(members)
	survivor.change(node.Change{Drain: drained.config.Address})
	drained.awaitReason("not a member")
	// A true trouble that begins later, and waits longer, shows that theirs would have been sent.
	stopAll(members[1:3])
	await.Until(t, "the survivor's alert", func() bool {
		status, _ := ofSurvivor.Load(survivor.config.Address + " no-quorum")
		return status == "firing"
	})
	for trouble, status := range ofOutsiders.Range {
		if status == "firing" {
			t.Errorf("%s is firing", trouble)
		}
	}
}
