package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// shell runs a script in which `skewmon` is the binary under test.
func shell(t *testing.T, script string, status int) string {
	t.Helper()
	cmd := exec.CommandContext(patiently(t), "sh", "-ec", script)
	cmd.Env = append(os.Environ(), "PATH="+filepath.Dir(localtest.Binary(t))+":"+os.Getenv("PATH"), "no_proxy=*")
	return run(t, cmd, status)
}

// advice returns the lines of up's output that start with one of the words.
func advice(out, words string) string {
	return strings.Join(regexp.MustCompile(`(?m)^  (`+words+`) .*\n`).FindAllString(out, -1), "")
}

func TestUpPrintsCommandsThatWork(t *testing.T) {
	t.Parallel()
	needs(t, "curl")
	data, events := t.TempDir(), writeFile(t, "events.jsonl", clashes(&tower{name: "a"}, &tower{name: "b"}, 0, 2))
	up := launch(t, command(t, nil, "up", "--port=0", "--data", data, "--rules", writeFile(t, "rules.yaml", clashRules("[[a, b]]"))))
	out := up.prints(t, "skewmon watch")
	expectText(t, shell(t, advice(out, "export")+"skewmon send - <"+events+"\n"+advice(out, "curl"), 0), "Saved 10 events", `"ready":true`, `"certainty":"proven"`)
	must(t, syscall.Kill(up.PID(), syscall.SIGINT))
	must(t, up.Wait())

	again := launch(t, command(t, nil, "up", "--data", data, "--rules", writeFile(t, "other.yaml", clashRules("[[x, y]]"))))
	expectText(t, again.prints(t, "skewmon watch"), "keeps its own rules", advice(out, "export"))
	expectText(t, shell(t, advice(out, "curl"), 0), `"certainty":"proven"`)
}

func TestSecuredCluster(t *testing.T) {
	t.Parallel()
	needs(t, "curl")
	keys, data := filepath.Join(t.TempDir(), "my keys"), t.TempDir()
	rules, events := writeFile(t, "rules.yaml", clashRules("[[a, b]]")), writeFile(t, "events.jsonl", clashes(&tower{name: "a"}, &tower{name: "b"}, 0, 2))
	printed := run(t, command(t, nil, "secure", keys), 0)
	out := launch(t, command(t, nil, "up", "--port=0", "--data", data, "--rules", rules, "--credentials", keys)).prints(t, "skewmon watch")
	as := func(role, line string, status int) string {
		return shell(t, fmt.Sprintf("%sskewmon %s --credentials '%s'", advice(out, "export"), line, filepath.Join(keys, role)), status)
	}
	expectText(t, as("read", "send "+events, 2), "needs the send token")
	expectText(t, as("send", "send "+events, 0), "Saved")
	expectText(t, as("send", "status", 2), "needs the read token")
	expectText(t, as("read", "watch --no-follow", 0), "proven")
	expectText(t, as("read", "rules apply "+rules, 2), "needs the admin token")
	expectText(t, shell(t, advice(out, "export")+"SKEWMON_CREDENTIALS= skewmon status", 2), "credentials")
	expectText(t, shell(t, advice(out, "curl"), 0), `"certainty":"proven"`)

	printed += out + shell(t, "cat "+data+"/*.log", 0)
	for _, role := range []string{"send", "read", "admin"} {
		token, err := os.ReadFile(filepath.Join(keys, role, "token"))
		if must(t, err); strings.Contains(printed, strings.TrimSpace(string(token))) {
			t.Errorf("the %s token was printed or logged", role)
		}
	}
}

func TestNodeWillNotListenBeyondLoopbackUnasked(t *testing.T) {
	t.Parallel()
	// No machine has this address, so even a node that ignored the rule would expose nothing.
	const address = "192.0.2.1:7411"
	node := command(t, nil, "node", "--listen", address, "--peers", address, "--data", t.TempDir(), "--rules", writeFile(t, "rules.yaml", clashRules("[[a, b]]")))
	expectText(t, run(t, node, 2), "skewmon secure", "--insecure")
}

func TestCommandsSayWhenThereIsNoCluster(t *testing.T) {
	t.Parallel()
	port, err := local.Reserve("")
	must(t, err)
	defer port.Release()
	for _, args := range [][]string{{"status"}, {"watch"}, {"watch", "--no-follow"}, {"send", "-"}} {
		expectText(t, run(t, command(t, nil, append(args, "--cluster", port.Address)...), 2), "skewmon up")
	}
}

func TestSendAndStatus(t *testing.T) {
	t.Parallel()
	cluster := start(t, "[[a, b]]")
	a, b := &tower{name: "a"}, &tower{name: "b"}
	events := "\ufeff# Saved on Windows\r\n\r\n" + strings.ReplaceAll(a.takes(0, 7)+b.takes(0, 7)+a.beats(50)+b.beats(50), "\n", "\r\n")
	expectText(t, run(t, command(t, cluster, "send", writeFile(t, "bad.jsonl", events+`{"process":"a"}`)), 2), "bad.jsonl", "line 7", "seq")
	expectText(t, run(t, command(t, cluster, "send", "--json", writeFile(t, "good.jsonl", events)), 0), `{"saved":4}`)
	if status, err := cluster.Client().Status(t.Context(), 1); err != nil || status.Counts.Events != 4 {
		t.Errorf("got %+v, %v", status, err)
	}
	keepAlive(t, cluster.Client(), 50, a, b)
	expectText(t, run(t, command(t, cluster, "status"), 0), "Violated now: 1 (1 proven, 0 possible)", "epsilon 5ms")
	var status api.Status
	must(t, json.Unmarshal([]byte(run(t, command(t, cluster, "status", "--json"), 0)), &status))
	if len(status.Nodes) != 3 || len(status.Violated) != 1 || status.Violated[0].Certainty != "proven" {
		t.Errorf("got %+v", status)
	}
}

func TestTowerAddedWithoutARestart(t *testing.T) {
	t.Parallel()
	cluster := start(t, "[[a, b]]")
	c := cluster.Client()
	send(t, c, clashes(&tower{name: "a"}, &tower{name: "b"}, 0, 2))

	broken := call(t, cluster.Nodes[1], "PUT /v1/rules", strings.Replace(clashRules("[[a, b], [c, d]]"), "==", "===", 1))
	fromFile := call(t, cluster.Nodes[1], "PUT /v1/rules", clashRules(writeFile(t, "towers.txt", "c d\n")))
	stale := call(t, cluster.Nodes[1], "PUT /v1/rules?if_version=7", clashRules("[[c, d]]"))
	if broken.status != 400 || fromFile.status != 400 || stale.status != 409 {
		t.Errorf("got %s%s%s", broken.body, fromFile.body, stale.body)
	}
	wider := strings.Replace(clashRules("[[a, b], [c, d]]"), "5ms", "7ms", 1)
	run(t, command(t, cluster, "rules", "apply", writeFile(t, "wider.yaml", wider)), 0)
	rules, err := cluster.Nodes[2].Client().Rules(patiently(t))
	if must(t, err); rules.Version != 2 || int64(rules.From) <= at(100) {
		t.Fatalf("got %+v", rules)
	}

	period := int((int64(rules.From)-origin)/(at(100)-origin)) + 2
	send(t, c, clashes(&tower{name: "c"}, &tower{name: "d"}, period, period+1))
	got := verdicts(t, c, client.Query{Status: "violated"})
	if len(got) != 3 || got[1].Epsilon.String() != "5ms" || got[2].Epsilon.String() != "7ms" || got[2].From != at(period*100) {
		t.Errorf("got %q", lines(t, c, client.Query{}))
	}
}

const sdkProgram = `package main

import (
	"context"
	"log"
	"os"
	"time"

	"github.com/skewmon/skewmon/sdk"
)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	a, err := sdk.Connect(os.Args[1:], "a")
	check(err)
	b, err := sdk.Connect(os.Args[1:], "b")
	check(err)
	check(a.Set(sdk.Int("channel", 7)))
	check(b.Set(sdk.Int("channel", 7)))
	a.Receive(b.Stamp())
	b.Receive(a.Stamp())
	time.Sleep(50 * time.Millisecond)
	check(a.Flush(context.Background()))
	check(a.Close())
	check(b.Close())
}
`

func TestSDKFromAnotherModule(t *testing.T) {
	t.Parallel()
	root, err := filepath.Abs("../..")
	must(t, err)
	dir := filepath.Dir(writeFile(t, "main.go", sdkProgram))
	module := fmt.Sprintf("module example.com/user\n\ngo 1.26.0\n\nrequire %[1]s v0.0.0\n\nreplace %[1]s => %[2]q\n", "github.com/skewmon/skewmon", root)
	must(t, os.WriteFile(filepath.Join(dir, "go.mod"), []byte(module), 0o600))
	cluster := start(t, "[[a, b]]")
	// With no go.sum, this builds only if the SDK needs no other module.
	program := exec.CommandContext(patiently(t), "go", append([]string{"run", "."}, cluster.Addresses()...)...)
	program.Dir = dir
	run(t, program, 0)
	if got := verdicts(t, cluster.Client(), client.Query{Status: "violated"}); len(got) != 1 || !got[0].Proven {
		t.Errorf("got %q", lines(t, cluster.Client(), client.Query{Status: "all"}))
	}
}
