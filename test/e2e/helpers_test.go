// Package e2e tests the skewmon binary as its users meet it: real node
// processes, real sockets and real disks.
package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/base/testload"
	_ "github.com/skewmon/skewmon/internal/cli" // So that a change to the binary invalidates cached results.
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

func TestMain(m *testing.M) {
	testload.CoresEach(3, 4)
	localtest.Main(m)
}

// origin is the time from which the tests' events count.
const origin = 1790000000000000000

// at is the time that many milliseconds after the origin.
func at(ms int) int64 { return origin + int64(ms)*int64(time.Millisecond) }

// clashRules forbids the ends of each edge, given as YAML, to share a channel.
func clashRules(edges string) string {
	return "epsilon: 5ms\ntopology: " + edges + "\nrules:\n  - {name: clash, over: neighbours, when: a.channel == b.channel}\n"
}

func writeFile(tb testing.TB, name, content string) string {
	tb.Helper()
	path := filepath.Join(tb.TempDir(), name)
	must(tb, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func must(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// patiently gives a context that only a real failure outlasts.
func patiently(tb testing.TB) context.Context {
	tb.Helper()
	ctx, cancel := context.WithTimeout(tb.Context(), 2*time.Minute)
	tb.Cleanup(cancel)
	return ctx
}

// start runs three nodes with clashRules on the edges.
func start(t *testing.T, edges string) *local.Cluster {
	t.Helper()
	return localtest.Start(t, local.Config{Rules: writeFile(t, "rules.yaml", clashRules(edges))})
}

// tower writes one process's events.
type tower struct {
	name string
	seq  int
}

func (w *tower) event(ms int, rest string) string {
	w.seq++
	return fmt.Sprintf(`{"process":%q,"seq":%d,"time":%d%s}`+"\n", w.name, w.seq, at(ms), rest)
}

func (w *tower) takes(ms, channel int) string {
	return w.event(ms, fmt.Sprintf(`,"state":{"channel":%d}`, channel))
}

func (w *tower) beats(ms int) string { return w.event(ms, "") }

// clashes makes two towers share a channel for 20 ms in each of the 100 ms
// periods from first up to end, which is one proven violation a period.
func clashes(a, b *tower, first, end int) string {
	var events strings.Builder
	for ms := first * 100; ms < end*100; ms += 100 {
		events.WriteString(a.takes(ms, 7) + b.takes(ms, 7) + a.takes(ms+20, 1) + b.takes(ms+20, 2))
	}
	return events.String() + a.beats(end*100-1) + b.beats(end*100-1)
}

func send(t *testing.T, c *client.Client, events ...string) {
	t.Helper()
	_, err := c.Upload(patiently(t), strings.NewReader(strings.Join(events, "")), client.Upload{Timeout: time.Minute})
	must(t, err)
}

// lines returns the verdicts decided so far, as the node wrote them.
func lines(tb testing.TB, c *client.Client, q client.Query) (all []string) {
	tb.Helper()
	must(tb, c.Verdicts(patiently(tb), q, func(line []byte) error {
		all = append(all, string(line))
		return nil
	}))
	return all
}

func parse(tb testing.TB, line string) (*verdict.Verdict, string) {
	tb.Helper()
	v, cursor, err := jsonl.ParseVerdict([]byte(line))
	must(tb, err)
	return v, cursor
}

func verdicts(t *testing.T, c *client.Client, q client.Query) (all []*verdict.Verdict) {
	t.Helper()
	for _, line := range lines(t, c, q) {
		v, _ := parse(t, line)
		all = append(all, v)
	}
	return all
}

// expectClashes checks that the violations are exactly those of clashes(0, count).
func expectClashes(t *testing.T, violations []*verdict.Verdict, count int) {
	t.Helper()
	if len(violations) != count {
		t.Fatalf("got %d verdicts, want %d", len(violations), count)
	}
	for i, v := range violations {
		if v.Status != verdict.Violated || !v.Proven || v.From != at(100*i) {
			t.Fatalf("verdict %d is %s", i, jsonl.AppendVerdict(nil, v, ""))
		}
	}
}

// waitsFor returns once status says that the cluster is waiting for the process.
func waitsFor(t *testing.T, c *client.Client, process string) (found api.Wait) {
	t.Helper()
	await.Until(t, "status names "+process, func() bool {
		status, _ := c.Status(t.Context(), 100)
		for _, found = range status.Waiting {
			if found.Process == process {
				return true
			}
		}
		return false
	})
	return found
}

// answer is an HTTP response, read whole.
type answer struct {
	status  int
	header  http.Header
	body    string
	refusal api.Error
}

// call makes one plain request, such as "GET /readyz", with no retry.
func call(t *testing.T, node *local.Node, request, body string) answer {
	t.Helper()
	method, path, _ := strings.Cut(request, " ")
	r, err := http.NewRequestWithContext(patiently(t), method, "http://"+node.Address+path, strings.NewReader(body))
	must(t, err)
	r.Close = true
	response, err := http.DefaultClient.Do(r)
	must(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(t, err)
	a := answer{status: response.StatusCode, header: response.Header, body: string(text)}
	if a.status != http.StatusOK {
		must(t, json.Unmarshal(text, &a.refusal))
	}
	return a
}

// command prepares a run of skewmon, aimed at the cluster unless that is nil.
func command(tb testing.TB, cluster *local.Cluster, args ...string) *exec.Cmd {
	tb.Helper()
	cmd := exec.CommandContext(patiently(tb), localtest.Binary(tb), args...)
	cmd.Dir, cmd.Env = tb.TempDir(), append(os.Environ(), "SKEWMON_CREDENTIALS=")
	if cluster != nil {
		cmd.Env = append(cmd.Env, "SKEWMON_CLUSTER="+strings.Join(cluster.Addresses(), ","))
	}
	return cmd
}

// run returns a command's output, standard error included, and checks its exit status.
func run(tb testing.TB, cmd *exec.Cmd, status int) string {
	tb.Helper()
	out, err := cmd.CombinedOutput()
	if cmd.ProcessState == nil || cmd.ProcessState.ExitCode() != status {
		tb.Fatalf("%v ended with %v, want status %d:\n%s", cmd.Args[1:], err, status, out)
	}
	return string(out)
}

func expectText(t *testing.T, text string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			t.Errorf("%q is missing from:\n%s", part, text)
		}
	}
}

// background is a command that runs until it is signalled or the test ends.
type background struct {
	*local.Process
	log string
}

func launch(t *testing.T, cmd *exec.Cmd) background {
	t.Helper()
	log, err := os.Create(filepath.Join(t.TempDir(), "output"))
	must(t, err)
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	p, err := local.Spawn(cmd, nil)
	must(t, err)
	b := background{p, log.Name()}
	t.Cleanup(func() {
		if p.Stop(); t.Failed() {
			t.Logf("output of %v:\n%s", cmd.Args[1:], b.output())
		}
	})
	return b
}

// output returns the whole lines that the command has printed.
func (b background) output() string {
	text, _ := os.ReadFile(b.log)
	return string(text[:bytes.LastIndexByte(text, '\n')+1])
}

// prints returns the output once it includes the text.
func (b background) prints(t *testing.T, text string) string {
	t.Helper()
	await.Until(t, "the command prints "+text, func() bool { return !b.Running() || strings.Contains(b.output(), text) })
	if !strings.Contains(b.output(), text) {
		t.Fatalf("the command ended with %v, and never printed %q", b.Wait(), text)
	}
	return b.output()
}
