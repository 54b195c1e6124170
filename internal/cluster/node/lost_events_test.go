package node_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/serve/alert"
	"github.com/skewmon/skewmon/sdk"
)

// They are snapshots of whole disks, and the third has been away since they were taken. Only the sender knows.
func TestASenderThatTwoOldBackupsHaveForgottenRaisesAnAlert(t *testing.T) {
	t.Parallel()
	var posted transcript
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(&posted, r.Body) }))
	t.Cleanup(receiver.Close)
	members := plan(t, 3, 1, ring(8))
	for _, m := range members {
		m.config.Alerts = alert.Config{Webhooks: []string{receiver.URL}, Hold: time.Minute, Repeat: time.Minute, TroubleFor: 100 * time.Millisecond}
	}
	startAll(members)
	tower, err := sdk.Connect(addresses(members), "a")
	if err != nil {
		t.Fatal(err)
	}
	defer tower.Close()
	save := func(channel int64) {
		if err := errors.Join(tower.Set(sdk.Int("channel", channel)), tower.Flush(t.Context())); err != nil {
			t.Fatal(err)
		}
	}
	losses := func() (sum float64) {
		for _, m := range members {
			sum += m.metric("skewmon_sdk_losses_total")
		}
		return sum
	}
	save(1)
	stopAll(members[2:])
	putBack := backUp(members[:2])
	save(2)
	if strings.Contains(posted.String(), "lost-events") {
		t.Error("the loss of a node is taken for a loss of events")
	}
	stopAll(members)
	putBack()
	startAll(members)
	await.Until(t, "the alert", func() bool { return strings.Contains(posted.String(), "lost-events") })
	if losses() == 0 {
		t.Error("the loss is not counted")
	}
}
