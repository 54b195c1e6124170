package e2e

import (
	"bufio"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/sdk"
)

const pythonClient = "../../clients/python"

func needs(t *testing.T, program string) {
	t.Helper()
	if _, err := exec.LookPath(program); err != nil {
		t.Skipf("%s is not installed", program)
	}
}

// python prepares a run that can import the client, aimed at the addresses.
func python(t *testing.T, addresses []string, args ...string) *exec.Cmd {
	t.Helper()
	cmd := exec.CommandContext(patiently(t), "python3", append([]string{"-B"}, args...)...)
	cmd.Env = append(os.Environ(), "PYTHONPATH="+pythonClient, "SKEWMON_CREDENTIALS=", "SKEWMON_CLUSTER="+strings.Join(addresses, ","))
	return cmd
}

func TestPythonUnitTests(t *testing.T) {
	needs(t, "python3")
	out := run(t, python(t, nil, "-m", "unittest", "discover", "-s", pythonClient+"/tests"), 0)
	if strings.Contains(out, "Ran 0 tests") {
		t.Fatal(out)
	}
}

// The client chooses its node, so every node is killed in turn, and then frozen.
func TestPythonLosesNothingWhenNodesFail(t *testing.T) {
	t.Parallel()
	needs(t, "python3")
	credentials := filepath.Join(t.TempDir(), "credentials")
	must(t, secure.Create(credentials, nil))
	cluster := localtest.Start(t, local.Config{Rules: writeFile(t, "rules.yaml", clashRules("[[a, b]]")), Credentials: credentials})
	peer, err := sdk.Connect(cluster.Addresses(), "peer", sdk.WithCredentials(filepath.Join(credentials, "send")))
	must(t, err)
	defer peer.Abandon()

	cmd := python(t, cluster.Addresses(), "testdata/counter.py")
	cmd.Env, cmd.Stderr = append(cmd.Env, "SKEWMON_CREDENTIALS="+filepath.Join(credentials, "send")), t.Output()
	in, err1 := cmd.StdinPipe()
	out, err2 := cmd.StdoutPipe()
	must(t, errors.Join(err1, err2, cmd.Start()))
	defer func() { _, _ = cmd.Process.Kill(), cmd.Wait() }()
	answers := bufio.NewScanner(out)
	ask := func(line string) string {
		if fmt.Fprintln(in, line); !answers.Scan() {
			t.Fatal("the Python process ended early")
		}
		return answers.Text()
	}

	sent := peer.Stamp()
	data, _ := sent.MarshalBinary()
	data, err = hex.DecodeString(ask(hex.EncodeToString(data)))
	var reply sdk.Stamp
	must(t, errors.Join(err, reply.UnmarshalBinary(data)))
	peer.Receive(reply)
	must(t, peer.Flush(patiently(t)))

	for _, node := range cluster.Nodes {
		node.Kill()
		ask("")
		must(t, errors.Join(node.Start(), cluster.WaitReady(patiently(t))))
	}
	for _, node := range cluster.Nodes {
		must(t, node.Freeze())
		ask("")
		must(t, errors.Join(node.Thaw(), cluster.WaitReady(patiently(t))))
	}
	must(t, in.Close())
	answers.Scan()
	last, err := strconv.Atoi(answers.Text())
	must(t, err)

	first := expectCount(t, cluster.Client(), last)
	if len(first.Received) != 1 || first.Received[0].Process != "peer" || first.Received[0].Time != sent.Time() {
		t.Errorf("Python recorded Go's stamp as %+v", first.Received)
	}
	if reply.Process() != "counter" || reply.Incarnation() != first.Incarnation || reply.Time() < first.Time {
		t.Errorf("Go read Python's stamp as %+v", reply)
	}
}

// expectCount checks that the counter's saved states are 0 to last, with no gap,
// in one sealed incarnation. It returns the first event.
func expectCount(t *testing.T, c *client.Client, last int) (first event.Event) {
	t.Helper()
	body, err := c.Events(patiently(t), "counter")
	must(t, err)
	defer body.Close()
	events := jsonl.NewReader(body)
	must(t, events.Next(&first))
	next := 0
	for ev := first; ; {
		if ev.HasState {
			if state := string(jsonl.AppendState(nil, ev.State)); state != fmt.Sprintf(`{"n":%d}`, next) {
				t.Fatalf("event %d has the state %s, want n = %d", ev.Seq, state, next)
			}
			next++
		}
		if ev.Gap || ev.Stream != first.Stream {
			t.Fatalf("the stream breaks at %s", jsonl.AppendEvent(nil, &ev))
		}
		sealed := ev.Last
		ev = event.Event{}
		if err := events.Next(&ev); errors.Is(err, io.EOF) && sealed && next == last+1 {
			return first
		} else if err != nil {
			t.Fatalf("after %d of %d states, sealed: %v: %v", next, last+1, sealed, err)
		}
	}
}

// The short max_silence is in force only while a is frozen, so no other pause can seal it.
func TestPythonBeginsAgainAfterASealForSilence(t *testing.T) {
	needs(t, "python3")
	cluster := localtest.Start(t, local.Config{Rules: writeFile(t, "rules.yaml", clashRules("[[a, b]]")), Args: []string{"--shards=1"}})
	waitFor := func(silence string) {
		run(t, command(t, cluster, "rules", "apply", writeFile(t, "rules.yaml", clashRules("[[a, b]]")+"max_silence: "+silence)), 0)
	}
	b, err := sdk.Connect(cluster.Addresses(), "b")
	must(t, err)
	defer b.Abandon()
	must(t, errors.Join(b.Set(sdk.Int("channel", 1)), b.Flush(patiently(t))))

	sleeper := python(t, cluster.Addresses(), "testdata/sleeper.py")
	input, err := sleeper.StdinPipe()
	must(t, err)
	a := launch(t, sleeper)
	a.prints(t, "saved")
	must(t, a.Freeze())
	waitFor("1s")
	await.Until(t, "the cluster gives up on a", func() bool {
		return slices.ContainsFunc(verdicts(t, cluster.Client(), client.Query{}), func(v *verdict.Verdict) bool { return v.Reason == verdict.Gap })
	})
	waitFor("1h")
	// A pause may have sealed b too.
	await.Until(t, "b takes the channel", func() bool { return b.Set(sdk.Int("channel", 7)) == nil && b.Flush(patiently(t)) == nil })
	must(t, a.Thaw())

	// Only the state that a's new incarnation began with can clash.
	await.Until(t, "the state is judged again", func() bool { return len(verdicts(t, cluster.Client(), client.Query{Status: "violated"})) > 0 })
	must(t, errors.Join(input.Close(), a.Wait()))
	expectText(t, a.output(), "new incarnation")
}

func TestPythonExampleFindsTwoLeadersOnlyWithItsBug(t *testing.T) {
	needs(t, "python3")
	const example = "../../examples/python/"
	cluster := localtest.Start(t, local.Config{Rules: example + "rules.yaml"})
	c := cluster.Client()

	expectText(t, run(t, python(t, cluster.Addresses(), example+"leaders.py"), 0), "db-3 leads")
	expectNoAlarm(t, c)
	run(t, python(t, cluster.Addresses(), example+"leaders.py", "--bug"), 0)
	awaitProven(t, c)
}

// expectNoAlarm checks a cluster of three processes, whose streams are all sealed.
func expectNoAlarm(t *testing.T, c *client.Client) {
	t.Helper()
	await.Until(t, "all three pairs are clear", func() bool {
		pairs := map[string]bool{}
		for _, v := range verdicts(t, c, client.Query{Status: "clear"}) {
			pairs[fmt.Sprint(v.Processes)] = true
		}
		return len(pairs) == 3
	})
	for _, v := range verdicts(t, c, client.Query{}) {
		if !isSkewOfSlowTrips(t, c, v) {
			t.Errorf("clean handovers gave %s", jsonl.AppendVerdict(nil, v, ""))
		}
	}
}

func awaitProven(t *testing.T, c *client.Client) (proven []*verdict.Verdict) {
	t.Helper()
	await.Until(t, "a violation is proven", func() bool {
		proven = verdicts(t, c, client.Query{Certainty: "proven"})
		return len(proven) > 0
	})
	return proven
}
