package e2e

// These time what a person waits for. Run each once:
//
//	go test ./test/e2e -run '^$' -bench . -benchtime 1x

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/testbed/towers"
	"github.com/skewmon/skewmon/sdk"
)

// underLoad runs three nodes of two cores each, if there are cores to spare, and
// towers that change channel at the given rate. It also returns the rules' path.
func underLoad(b *testing.B, count int, rate float64) (*local.Cluster, string) {
	b.Helper()
	load := towers.Tidewell(topology.Hexagonal(count))
	rules, err := towers.WriteRules(b.TempDir(), load.Graph, towers.SharedChannel)
	must(b, err)
	config := local.Config{Rules: rules}
	if cores := local.Cores(); len(cores) >= 12 {
		config.Cores = slices.Collect(slices.Chunk(cores, 2))
	}
	cluster := localtest.Start(b, config)
	load.Addrs, load.Rate, load.PerConnection = cluster.Addresses(), rate, max(1, count/600)
	if rate <= 1 {
		load.Options = func(int) []sdk.Option { return []sdk.Option{sdk.WithHeartbeat(time.Second)} }
	}
	fleet, err := towers.Start(patiently(b), load)
	must(b, err)
	b.Cleanup(func() { fleet.Close() })
	time.Sleep(3 * time.Second)
	return cluster, rules
}

func milliseconds(f func()) float64 {
	start := time.Now()
	f()
	return float64(time.Since(start)) / float64(time.Millisecond)
}

// frameTimes gives the frames a second, and the longest frame, over 10 s.
const frameTimes = `new Promise((done) => {
	let [start, last, frames, longest] = [performance.now(), performance.now(), 0, 0];
	(function frame() {
		const now = performance.now();
		[last, frames, longest] = [now, frames + 1, Math.max(longest, now - last)];
		if (now - start < 10000) requestAnimationFrame(frame); else done(frames / 10 + " " + longest);
	})();
})`

func BenchmarkEverydayUse(b *testing.B) {
	for _, size := range []struct {
		towers int
		rate   float64
	}{{10, 2000}, {600, 2000}, {20_000, 0.1}} {
		b.Run(fmt.Sprintf("%d towers at %g a second", size.towers, size.rate), func(b *testing.B) {
			page := newTab(b)
			page.eval("0")
			cluster, rules := underLoad(b, size.towers, size.rate)
			b.ReportMetric(milliseconds(func() {
				page.do(chromedp.Navigate(cluster.URL()))
				page.shows("#summary", "predicates")
				page.eval("new Promise((drawn) => requestAnimationFrame(() => setTimeout(drawn)))")
			}), "page-ms")
			perSecond, longest, _ := strings.Cut(page.eval(frameTimes), " ")
			for unit, text := range map[string]string{"frames/s": perSecond, "longest-frame-ms": longest} {
				value, err := strconv.ParseFloat(text, 64)
				must(b, err)
				b.ReportMetric(value, unit)
			}
			page.shows("#verdicts", "shared-channel")
			b.ReportMetric(milliseconds(func() {
				page.eval(`document.querySelector("#verdicts a").click()`)
				page.shows("#evidence svg", "ε")
			}), "timeline-ms")
			explain := command(b, cluster, strings.Fields(page.eval(`document.querySelector("#evidence .actions code").textContent`))[1:]...)
			b.ReportMetric(milliseconds(func() { run(b, explain, 0) }), "explain-ms")
			b.ReportMetric(milliseconds(func() { run(b, command(b, cluster, "status"), 0) }), "status-ms")

			source, err := os.ReadFile(rules)
			must(b, err)
			must(b, os.WriteFile(rules, []byte(strings.Replace(string(source), "5ms", "6ms", 1)), 0o600))
			b.ReportMetric(milliseconds(func() { run(b, command(b, cluster, "rules", "apply", rules), 0) }), "rule-change-ms")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// BenchmarkFollowerFailover fails the node that a follower reads from, choosing
// one that leads nothing, so that the silence is the follower's and no election's.
func BenchmarkFollowerFailover(b *testing.B) {
	cluster, _ := underLoad(b, 30, 2000)
	for unit, signal := range map[string]syscall.Signal{"killed-ms": syscall.SIGKILL, "frozen-ms": syscall.SIGSTOP} {
		var worst time.Duration
		for range 5 {
			worst = max(worst, longestSilence(b, cluster, signal))
		}
		b.ReportMetric(float64(worst)/float64(time.Millisecond), unit)
	}
	b.ReportMetric(0, "ns/op")
}

func longestSilence(b *testing.B, cluster *local.Cluster, signal syscall.Signal) (longest time.Duration) {
	b.Helper()
	status, err := cluster.Client().Status(patiently(b), 0)
	must(b, err)
	idle := status.Nodes[slices.IndexFunc(status.Nodes, func(n api.NodeStatus) bool { return n.Leads == 0 })].Address
	index := slices.Index(cluster.Addresses(), idle)
	follower := client.New(append(cluster.Addresses()[index:], cluster.Addresses()[:index]...), secure.Client{})

	ctx, cancel := context.WithTimeout(b.Context(), 2*time.Second)
	defer cancel()
	var last time.Time
	_ = follower.Verdicts(ctx, client.Query{Follow: true, After: api.Now}, func([]byte) error { // It ends with the context.
		if last.IsZero() {
			last = time.Now()
			must(b, syscall.Kill(cluster.Nodes[index].Process().PID(), signal))
		}
		longest, last = max(longest, time.Since(last)), time.Now()
		return nil
	})
	longest = max(longest, time.Since(last))
	must(b, errors.Join(cluster.Nodes[index].Start(), cluster.Nodes[index].Thaw(), cluster.WaitReady(patiently(b))))
	return longest
}
