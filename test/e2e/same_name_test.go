package e2e

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/sdk"
)

// onChannel starts a process that has saved a state.
func onChannel(t *testing.T, cluster *local.Cluster, name string, channel int64) *sdk.Process {
	t.Helper()
	p, err := sdk.Connect(cluster.Addresses(), name)
	must(t, err)
	t.Cleanup(p.Abandon)
	must(t, errors.Join(p.Set(sdk.Int("channel", channel)), p.Flush(patiently(t))))
	return p
}

func contested(t *testing.T, c *client.Client) []string {
	t.Helper()
	status, err := c.Status(patiently(t), 10)
	must(t, err)
	return status.Contested
}

// oldHolders each start a process named db-1, and return how to end it.
var oldHolders = map[string]func(*testing.T, *local.Cluster) (stop func()){
	"go": func(t *testing.T, cluster *local.Cluster) func() {
		t.Helper()
		p := onChannel(t, cluster, "db-1", 2)
		return func() {
			if err := p.Set(); !errors.Is(err, sdk.ErrSuperseded) {
				t.Errorf("Set returned %v", err)
			}
			_ = p.Close()
		}
	},
	"python": func(t *testing.T, cluster *local.Cluster) func() {
		t.Helper()
		needs(t, "python3")
		cmd := python(t, cluster.Addresses(), "-u", "-c",
			"import skewmon, sys\np = skewmon.Process('db-1')\np.set(channel=2)\np.flush()\nprint('saved')\ninput()\np.close()\ninput()")
		in, err := cmd.StdinPipe()
		must(t, err)
		launch(t, cmd).prints(t, "saved")
		return func() { fmt.Fprintln(in) }
	},
	"http": func(t *testing.T, cluster *local.Cluster) func() {
		t.Helper()
		event := func(seq int) string {
			return fmt.Sprintf(`{"process":"db-1","seq":%d,"time":%d,"state":{"channel":2}}`, seq, time.Now().UnixNano())
		}
		send(t, cluster.Client(), event(1))
		done := make(chan struct{})
		go func() {
			for seq, ticks := 2, time.Tick(100*time.Millisecond); t.Context().Err() == nil; seq++ {
				select {
				case <-ticks:
					_, _ = cluster.Client().Send(t.Context(), []byte(event(seq))) // It takes no notice of refusals.
				case <-done:
					return
				}
			}
		}()
		return func() { close(done) }
	},
}

func TestNothingIsClearWhileTwoLiveProcessesHoldOneName(t *testing.T) {
	t.Parallel()
	for kind, startOld := range oldHolders {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			cluster, _ := startSharded(t, anyPairsRules)
			c, stopOld := cluster.Client(), startOld(t, cluster)
			for i := range int64(4) {
				onChannel(t, cluster, fmt.Sprint("db-", 2+i), 2+i)
			}
			onChannel(t, cluster, "db-1", 1)
			await.Until(t, "status names db-1", func() bool { return slices.Equal(contested(t, c), []string{"db-1"}) })
			watch := launch(t, command(t, cluster, "watch"))
			// Clocks on loopback are far better than this margin.
			from := time.Now().Add(250 * time.Millisecond).UnixNano()
			time.Sleep(3 * time.Second)
			expectText(t, run(t, command(t, cluster, "status"), 0), "TWO LIVE PROCESSES are named db-1")
			watch.prints(t, "warning: two live processes are named db-1")
			until := time.Now().UnixNano()
			stopOld()

			ofOld := client.Query{Status: "clear", Processes: []string{"db-1"}}
			await.Until(t, "it is clear again", func() bool {
				return len(contested(t, c)) == 0 && slices.ContainsFunc(verdicts(t, c, ofOld), func(v *verdict.Verdict) bool { return v.From > until })
			})
			for _, v := range verdicts(t, c, ofOld) {
				if v.From < until && v.To > from {
					t.Errorf("%v is clear from %v to %v after both were known", v.Processes, time.Duration(v.From-from), time.Duration(v.To-from))
				}
			}
			doubts := lines(t, c, client.Query{Status: "uncertain", Processes: []string{"db-1"}})
			_, cursor := parse(t, doubts[len(doubts)-1])
			expectText(t, run(t, command(t, cluster, "explain", cursor), 0), "two live processes")
			logged := 0
			for _, n := range cluster.Nodes {
				logged += strings.Count(n.LogTail(), "two live processes")
			}
			if logged == 0 || logged > len(cluster.Nodes) {
				t.Errorf("the nodes logged it %d times", logged)
			}
		})
	}
}

func TestRequestsThatWereInFlightAtARestartCauseNoDoubt(t *testing.T) {
	t.Parallel()
	cluster, old, b := start(t, "[[a, b]]"), &tower{name: "a"}, &tower{name: "b"}
	c, again := cluster.Client(), &tower{name: "a"}
	restarted := func(events string) string { return strings.ReplaceAll(events, `"seq"`, `"incarnation":2,"seq"`) }
	send(t, c, old.takes(0, 1), b.takes(0, 2), restarted(again.takes(100, 1)))
	for i, node := range cluster.Nodes {
		if got := call(t, node, "POST /v1/events", old.beats(10+i)); got.refusal.Code != "sealed" {
			t.Fatalf("a late request gets %d %s", got.status, got.body)
		}
	}
	time.Sleep(200 * time.Millisecond)
	send(t, c, restarted(again.beats(5000)), b.beats(5000))
	for _, v := range verdicts(t, c, client.Query{Status: "uncertain"}) {
		// The gap before the restart is widened by epsilon.
		if v.To > at(105) {
			t.Errorf("it is uncertain until %v", time.Duration(v.To-origin))
		}
	}
	if names := contested(t, c); len(names) > 0 {
		t.Errorf("status names %q", names)
	}
}
