package e2e

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
	"github.com/skewmon/skewmon/internal/testbed/released"
)

// fourthRelease returns a running cluster of that release, with a violation.
func fourthRelease(t *testing.T) *local.Cluster {
	t.Helper()
	cluster := localtest.Start(t, local.Config{Binary: released.Binary(t, released.Fourth), Rules: writeFile(t, "rules.yaml", clashRules("[[a, b]]")), Nodes: 3})
	var events strings.Builder
	for seq := 1; seq <= 2; seq++ {
		for _, process := range []string{"a", "b"} {
			fmt.Fprintf(&events, `{"process":%q,"seq":%d,"time":%d,"state":{"channel":1}}`+"\n", process, seq, at(1000*seq))
		}
	}
	_, err := cluster.Client().Send(patiently(t), []byte(events.String()))
	must(t, err)
	awaitViolation(t, cluster.Nodes[0])
	return cluster
}

func awaitViolation(t *testing.T, n *local.Node) {
	t.Helper()
	await.Until(t, "the violation", func() bool { return len(lines(t, n.Client(), client.Query{Status: "violated"})) > 0 })
}

func replaceBinary(t *testing.T, n *local.Node) {
	t.Helper()
	n.Kill()
	n.Binary, n.Env = localtest.Binary(t), bridgeEnv(released.Bridge(t))
}

// contentsOf has the time and the bytes of each file, and the time of each folder.
func contentsOf(t *testing.T, dir string) map[string]string {
	t.Helper()
	contents := map[string]string{}
	must(t, filepath.Walk(dir, func(name string, info fs.FileInfo, err error) error {
		if err == nil {
			data, _ := os.ReadFile(name)
			contents[name] = info.ModTime().String() + string(data)
		}
		return err
	}))
	return contents
}

func TestAnOldFolderIsLeftAsItIsWithoutTheRightBridge(t *testing.T) {
	t.Parallel()
	n := fourthRelease(t).Nodes[0]
	replaceBinary(t, n)
	before := contentsOf(t, n.Dir)
	for bridge, complaint := range map[string]string{
		"":                                  "skewmon-bridge is missing",
		filepath.Join(n.Dir, "roster"):      "is not it",
		released.Binary(t, released.Fourth): "and not commit bc6d8532",
		localtest.Binary(t):                 "and not commit bc6d8532",
	} {
		cmd := command(t, nil, n.CommandLine()[1:]...)
		cmd.Env = append(cmd.Env, bridgeEnv(bridge)...)
		expectText(t, run(t, cmd, 2), complaint, "is left as it is", "scripts/build-bridge")
	}
	if !maps.Equal(before, contentsOf(t, n.Dir)) {
		t.Error("the folder has changed")
	}
}

// bridgeOf waits until a node's bridge is ready, and returns its process.
func bridgeOf(t *testing.T, n *local.Node) int {
	t.Helper()
	await.Until(t, "the bridge to be ready", func() bool { return n.Client().Ready(t.Context()) == nil })
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", n.Process().PID()))
	for _, list := range lists {
		text, _ := os.ReadFile(list)
		if pid, err := strconv.Atoi(strings.TrimSpace(string(text))); err == nil {
			return pid
		}
	}
	t.Fatal("the node has no child")
	return 0
}

// The other two nodes stay on the fourth release, so the bridge never finishes.
func TestTheBridgeAndItsNodeEndTogether(t *testing.T) {
	t.Parallel()
	n := fourthRelease(t).Nodes[0]
	replaceBinary(t, n)
	// The bridge does not know the first of these, and must not get the second.
	n.Args = append(n.Args, "--folder-copied", "--pprof", "127.0.0.1:0")
	for _, c := range []struct {
		signal   syscall.Signal
		toBridge bool
		end      string
	}{
		{syscall.SIGKILL, false, "signal: killed"},
		{syscall.SIGTERM, false, "<nil>"},
		{syscall.SIGINT, false, "<nil>"},
		{syscall.SIGKILL, true, "exit status 2"},
		{syscall.SIGTERM, true, "exit status 2"},
	} {
		must(t, n.Start())
		bridge, target := bridgeOf(t, n), n.Process().PID()
		if c.toBridge {
			target = bridge
		}
		must(t, syscall.Kill(target, c.signal))
		if end := fmt.Sprint(n.Process().Wait()); end != c.end {
			t.Errorf("after %+v the node ends with %s", c, end)
		}
	}
	// Each start has needed the last bridge's lock and port. A bridge that cannot start says why, in the node's name.
	cmd := command(t, nil, append(n.CommandLine()[1:], "--listen", "127.0.0.1:99999", "--advertise", n.Address)...)
	cmd.Env = append(cmd.Env, n.Env...)
	expectText(t, run(t, cmd, 2), "invalid port")
}

func TestAnEmptiedNodeJoinsTheFourthReleaseByTheBridge(t *testing.T) {
	t.Parallel()
	cluster := fourthRelease(t)
	must(t, cluster.Nodes[0].Wipe())
	for _, n := range cluster.Nodes {
		replaceBinary(t, n)
		must(t, n.Start())
		await.Until(t, "the node to be ready", func() bool { return n.Client().Ready(t.Context()) == nil })
	}
	awaitCrossed(t, cluster)
	awaitViolation(t, cluster.Nodes[0])
}

// A restart beside a dead node would wait for it.
func TestBridgesGoOnIfTheLastOldNodeDies(t *testing.T) {
	t.Parallel()
	cluster := fourthRelease(t)
	for _, n := range cluster.Nodes[:2] {
		replaceBinary(t, n)
		must(t, n.Start())
		bridgeOf(t, n)
	}
	cluster.Nodes[2].Kill()
	await.Until(t, "the reason", func() bool { return strings.Contains(cluster.Nodes[0].LogTail(), "the bridge runs on") })
	_, err := cluster.Client().Send(patiently(t), fmt.Appendf(nil, `{"process":"c","seq":1,"time":%d}`+"\n", at(0)))
	must(t, err)
	replaceBinary(t, cluster.Nodes[2])
	must(t, cluster.Nodes[2].Start())
	awaitCrossed(t, cluster)
}

// The lost node votes until its replicas have moved, so a restart before that would wait for it for ever.
func TestBridgesGoOnUntilALostNodeIsReplaced(t *testing.T) {
	t.Parallel()
	cluster := fourthRelease(t)
	lost, kept := cluster.Nodes[2], cluster.Nodes[:2]
	for _, n := range kept {
		replaceBinary(t, n)
		must(t, n.Start())
		bridgeOf(t, n)
	}
	lost.Kill()
	await.Until(t, "the bridge to wait for nothing else", func() bool {
		return strings.Contains(readText(t, kept[0].Log), `runs on" reason="waiting to hear from `+lost.Address)
	})
	heir, err := cluster.Add()
	must(t, err)
	heir.Binary, heir.Env = kept[0].Binary, kept[0].Env
	must(t, heir.Start())
	await.Until(t, "the new node to find the cluster", func() bool { return strings.Contains(heir.LogTail(), "msg=roster") })
	run(t, command(t, nil, "cluster", "replace", lost.Address, heir.Address, "--cluster", kept[0].Address), 0)
	for _, n := range kept {
		await.Until(t, n.Address+" to take over", func() bool { return hasCrossed(t, n.Log) && n.Client().Ready(t.Context()) == nil })
	}
	awaitViolation(t, heir)
}

func TestUpFindsTheBridgeBesideItself(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	installed := filepath.Join(dir, "skewmon")
	run(t, exec.Command("cp", localtest.Binary(t), released.Bridge(t), dir), 0)
	args := []string{"up", "--rules", writeFile(t, "rules.yaml", clashRules("[[a, b]]")), "--data", filepath.Join(dir, "data"), "--port", "0"}
	for _, binary := range []string{released.Binary(t, released.Fourth), installed} {
		cmd := exec.Command(binary, args...)
		cmd.Env = append(os.Environ(), bridgeEnv("")...)
		up := launch(t, cmd)
		await.Until(t, "the cluster", func() bool { return strings.Contains(up.output(), "is ready") })
		if binary != installed {
			up.Stop()
		}
	}
	logs, _ := filepath.Glob(filepath.Join(dir, "data", "*.log"))
	for _, log := range logs {
		await.Until(t, "the node to take over", func() bool { return hasCrossed(t, log) && strings.Contains(readText(t, log), "takes over") })
	}
	if len(logs) != 3 {
		t.Errorf("the logs are %q", logs)
	}
}

// Only the fifth release's judge knows how far it had come when it dated the change.
func TestTheBridgeRedoesAChangeOfRulesThatNoCheckpointHas(t *testing.T) {
	t.Parallel()
	fifth := released.Binary(t, released.Fifth)
	for name, bridge := range map[string]string{"with a bridge": released.Bridge(t), "with none": "missing"} {
		t.Run(name, func(t *testing.T) {
			cluster := localtest.Start(t, local.Config{Binary: fifth, Rules: writeFile(t, "rules.yaml", clashRules("[[a, b]]")), Nodes: 1})
			n, apply := cluster.Nodes[0], command(t, cluster, "rules", "apply", writeFile(t, "more.yaml", clashRules("[[a, b], [b, c]]")))
			apply.Path = fifth
			run(t, apply, 0)
			before, err := n.Client().Rules(patiently(t))
			must(t, err)
			n.Kill()
			must(t, os.RemoveAll(filepath.Join(n.Dir, "shard-0", "checkpoint")))
			n.Binary, n.Env = localtest.Binary(t), bridgeEnv(bridge)
			must(t, n.Start())
			awaitCrossed(t, cluster)
			if ran := strings.Contains(readText(t, n.Log), "this program takes over"); ran != (bridge != "missing") {
				t.Errorf("the bridge has run: %v", ran)
			}
			if after, err := n.Client().Rules(patiently(t)); err != nil || after.Version != 2 || after.From != before.From {
				t.Errorf("the rules were %+v, and are %+v, %v", before, after, err)
			}
		})
	}
}
