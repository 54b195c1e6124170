package node_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/model/verdict"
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
		p, err := sdk.Connect([]string{m.config.Address}, name, sdk.WithoutMeasurement(), sdk.WithClock(func() (wall, monotonic int64) {
			wall, monotonic = sdk.SystemClock()
			return wall + int64(fast), monotonic
		}))
		if err != nil {
			t.Fatal(err)
		}
		if err := p.Set(sdk.String("channel", name)); err != nil {
			t.Fatal(err)
		}
		m.must(p.Flush)
		return p
	}
	sender, receiver := connect("t0", time.Second/2), connect("t1", 0)
	receiver.Receive(sender.Stamp())
	m.must(receiver.Flush)
	// The receiver's clock must reach the sender's first event.
	time.Sleep(time.Second)
	for _, p := range []*sdk.Process{sender, receiver} {
		if err := p.Close(); err != nil {
			t.Fatal(err)
		}
	}
	verdicts, _ := m.verdicts(client.Query{Status: "all"})
	if !slices.ContainsFunc(verdicts, func(v verdict.Verdict) bool { return v.Reason == verdict.Skew }) {
		t.Errorf("a message came half a second early, and the verdicts are %v", verdicts)
	}
}
