package e2e

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/sdk"
)

// Each process holds channel 7 until just before "late" takes it. All of that happens
// before any node is up, and on a fast clock it reads as an overlap.
func TestProcessesThatStartBeforeAnyNode(t *testing.T) {
	t.Parallel()
	const fast, hold = 800 * time.Millisecond, 50 * time.Millisecond
	cluster := start(t, "[[fast, late], [slewed, late], [healthy, late]]")
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	connect := func(name string, ahead func() int64) *sdk.Process {
		p, err := sdk.Connect(cluster.Addresses(), name, sdk.WithClock(func() (int64, int64) {
			wall, mono := sdk.SystemClock()
			return wall + ahead(), mono + ahead()
		}))
		must(t, err)
		t.Cleanup(p.Abandon)
		return p
	}
	set := func(channel int64, processes ...*sdk.Process) {
		for _, p := range processes {
			must(t, p.Set(sdk.Int("channel", channel)))
		}
	}
	var slew atomic.Int64
	slew.Store(int64(fast))
	late, healthy := connect("late", func() int64 { return 0 }), connect("healthy", func() int64 { return 0 })
	bad := []*sdk.Process{connect("fast", func() int64 { return int64(fast) }), connect("slewed", slew.Load)}

	set(2, late)
	set(7, append(bad, healthy)...)
	time.Sleep(hold)
	set(1, bad...)
	set(7, late)
	time.Sleep(fast + hold)
	set(2, late)
	set(1, healthy)
	slew.Store(0)
	must(t, cluster.Start(patiently(t)))

	c := cluster.Client()
	has := func(process string, status verdict.Status) func() bool {
		return func() bool {
			all := verdicts(t, c, client.Query{Processes: []string{process}, Status: "all"})
			return slices.ContainsFunc(all, func(v *verdict.Verdict) bool { return v.Status == status })
		}
	}
	await.Until(t, "the true violation is reported", has("healthy", verdict.Violated))
	await.Until(t, "the fast clock is in doubt", has("fast", verdict.Uncertain))
	await.Until(t, "the slewed clock is in doubt", has("slewed", verdict.Uncertain))
	for _, line := range lines(t, c, client.Query{}) {
		v, _ := parse(t, line)
		isFast, isSlewed := slices.Contains(v.Processes, "fast"), slices.Contains(v.Processes, "slewed")
		if (isFast || isSlewed) && v.Status == verdict.Violated {
			t.Errorf("this did not happen: %s", line)
		}
	}
}
