package node_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/sdk"
)

func TestTheSDKKeepsToTodaysEpsilonWhileAWiderOneIsPending(t *testing.T) {
	m := startAll(plan(t, 1, 1, ring(4)))[0]
	for _, epsilon := range []string{"10s", "20s"} {
		m.must(func(ctx context.Context) error {
			_, err := m.ApplyRules(ctx, []byte(strings.Replace(ring(4), "5ms", epsilon, 1)), api.Time(time.Now().Add(time.Hour).UnixNano()), 0)
			return err
		})
	}
	m.stop()
	m.start()
	m.awaitReady()

	connect := func(name string, fast time.Duration) *sdk.Process {
		p, err := sdk.Connect([]string{m.config.Address}, name, sdk.WithClock(func() (wall, monotonic int64) {
			wall, monotonic = sdk.SystemClock()
			return wall + int64(fast), monotonic
		}))
		if err != nil {
			t.Fatal(err)
		}
		p.Stamp()
		m.must(p.Flush)
		return p
	}
	sender, receiver := connect("t0", 2*time.Second), connect("t1", 0)
	receiver.Receive(sender.Stamp())
	for _, p := range []*sdk.Process{sender, receiver} {
		if err := p.Close(); err != nil {
			t.Fatal(err)
		}
	}
	_, stamp, _ := strings.Cut(m.events("t1"), `"received":[`)
	if stamp, _, _ = strings.Cut(stamp, "}"); !strings.Contains(stamp, `"time"`) {
		t.Errorf("a stamp that came 2 s early was saved without its time: %s", stamp)
	}
}
