package e2e

import (
	"bufio"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/sdk"
	"github.com/skewmon/skewmon/sdk/httpstamp"
)

// With no help from clock bounds, and an epsilon of many handovers, only stamps can put the holders in order.
const lockRules = `
epsilon: 500ms
refute: false
rules:
  - {name: two-holders, over: pairs, processes: [go, "node (1)", "python: ü"], when: a.holds && b.holds}
`

// startHolder runs a server that prints its port, and that saves its events and ends when its input does.
func startHolder(t *testing.T, cmd *exec.Cmd) (url string, stop func()) {
	t.Helper()
	cmd.Stderr = t.Output()
	in, err1 := cmd.StdinPipe()
	out, err2 := cmd.StdoutPipe()
	must(t, errors.Join(err1, err2, cmd.Start()))
	port := bufio.NewScanner(out)
	if !port.Scan() {
		t.Fatal(cmd.Path, "ended early:", cmd.Wait())
	}
	return "http://127.0.0.1:" + port.Text(), func() { must(t, errors.Join(in.Close(), cmd.Wait())) }
}

func TestALockPassesAmongGoPythonAndNodeWithAnAlarmOnlyForADoubleHold(t *testing.T) {
	needs(t, "python3")
	needs(t, "node")
	cluster := localtest.Start(t, local.Config{Rules: writeFile(t, "rules.yaml", lockRules)})
	pythonURL, stopPython := startHolder(t, python(t, cluster.Addresses(), "testdata/holder.py"))
	nodeURL, stopNode := startHolder(t, exec.CommandContext(patiently(t), "node", "testdata/holder.mjs", cluster.Addresses()[0], pythonURL))
	p, err := sdk.Connect(cluster.Addresses(), "go")
	must(t, err)
	defer p.Abandon()

	stamping := http.Client{Transport: httpstamp.Transport(p, http.DefaultTransport)}
	lendAndTakeBack := func(path string) (held uint64) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, nodeURL+path, nil)
		must(t, err)
		response, err := stamping.Do(request)
		must(t, err)
		must(t, errors.Join(response.Body.Close(), p.Set(sdk.Bool("holds", true))))
		held = p.Status().StateSeq
		must(t, p.Set(sdk.Bool("holds", false)))
		return held
	}
	must(t, p.Set(sdk.Bool("holds", false)))
	for range 1000 {
		lendAndTakeBack("/")
	}
	// Node's last event comes after this, but may come before the double hold. Its clock counts milliseconds.
	lastLent := time.Now().Add(-5 * time.Millisecond).UnixNano()
	doubled := lendAndTakeBack("/keep")
	stopNode()
	stopPython()
	must(t, p.Close())

	var alarms []*verdict.Verdict
	// The last moments of a live process are judged only once it has had time to restart.
	await.Until(t, "there is an alarm, and every pair is judged up to the last loan", func() bool {
		alarms = nil
		reached := map[string]int64{}
		for _, v := range verdicts(t, cluster.Client(), client.Query{Status: "all"}) {
			if reached[fmt.Sprint(v.Processes)] = max(v.From, v.To); v.Status != verdict.Clear {
				alarms = append(alarms, v)
			}
		}
		return len(alarms) > 0 && len(reached) == 3 && slices.Min(slices.Collect(maps.Values(reached))) >= lastLent
	})
	if len(alarms) != 1 {
		t.Fatalf("got %d verdicts that are not clear, want the double hold alone: %+v", len(alarms), alarms[:min(len(alarms), 3)])
	}
	if v := alarms[0]; v.Status != verdict.Violated || !slices.Equal(v.Processes, []string{"go", "python: ü"}) || v.Intervals[0].Seq != doubled {
		t.Errorf("got %+v, want a violation by go's event %d and Python", v, doubled)
	}
}
