package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/alert"
	"github.com/skewmon/skewmon/internal/testbed/released"
)

// The processes t0 to t3 are on together in every odd slot, and s0, s1 and vague throughout.
const (
	slot      = int64(150 * time.Millisecond)
	everyKind = `epsilon: 5ms
topology: [[t0, t1], [t1, t2], [t2, t3]]
rules:
  - {name: edge, over: neighbours, when: a.on && b.on}
  - {name: hops, over: neighbours, hops: 2, for: 50ms, when: a.on && b.on}
  - {name: lists, over: pairs, processes: [t*], when: 'sets.intersects(a.keys, b.keys)'}
  - {name: sides, over: pairs, a: [t0], b: [t2, t3], when: a.on && b.on}
  - {name: all, over: all, processes: [t*], size: 4, when: p.on}
  - {name: count, over: all, processes: [t0, t1, t2], at_least: 2, for: 50ms, when: p.on}
  - {name: sum, over: all, processes: [t*], size: 4, sum: size(p.keys), above: 3}
  - {name: standing-pair, over: pairs, processes: [s0, s1], when: a.on && b.on}
  - {name: standing-count, over: all, processes: [s*], size: 2, at_least: 2, when: p.on}
  - {name: standing-long, over: all, processes: [s0, s1], for: 100ms, when: p.on}
  - {name: doubt, over: pairs, processes: [s0, vague], when: a.on && b.on}
`
)

// predicatesOf counts those of each rule that the odd slots violate.
var predicatesOf = map[string]int{"edge": 3, "hops": 2, "lists": 6, "sides": 2, "all": 1, "count": 1, "sum": 1}

var standingRules = []string{"standing-pair", "standing-count", "standing-long"}

// slotted sends those processes' events as their time comes.
type slotted struct {
	began int64
	sent  []string
}

func (s *slotted) end() int64 { return s.began + int64(len(s.sent)-1)*slot }

func (s *slotted) next() string {
	var events strings.Builder
	k := len(s.sent)
	for _, name := range []string{"t0", "t1", "t2", "t3", "s0", "s1", "vague"} {
		bound, state := 100*time.Microsecond, ""
		if name == "vague" {
			bound = 50 * time.Millisecond
		}
		if name[0] == 't' {
			state = []string{`,"state":{"on":false,"keys":[]}`, `,"state":{"on":true,"keys":[7]}`}[k%2]
		} else if k == 0 {
			state = `,"state":{"on":true}`
		}
		fmt.Fprintf(&events, `{"process":%q,"seq":%d,"time":%d,"offset":[%d,%d]%s}`+"\n", name, k+1, s.end()+slot, -bound, bound, state)
	}
	s.sent = append(s.sent, events.String())
	return events.String()
}

func (s *slotted) flow(t *testing.T, c *client.Client) (stop func()) {
	flowing, cancel := context.WithCancel(t.Context())
	var sender sync.WaitGroup
	sender.Go(func() {
		for ctxtime.Sleep(flowing, time.Until(time.Unix(0, s.end()+slot))) {
			if _, err := c.Send(t.Context(), []byte(s.next())); err != nil {
				t.Error(err)
				return
			}
		}
	})
	t.Cleanup(sender.Wait)
	return func() {
		cancel()
		sender.Wait()
	}
}

// faults compares verdicts with what happened.
func (s *slotted) faults(all []*verdict.Verdict) (faults []string) {
	found, newest := map[string]int{}, map[string]int64{}
	for _, v := range all {
		name := fmt.Sprint(v.Rule, v.Processes)
		if v.From < newest[name] || (v.Status == verdict.Uncertain) != (v.Rule == "doubt") {
			faults = append(faults, fmt.Sprint(name, " is out of order or wrongly ", v.Status, " ", v.Reason, " at ", time.Duration(v.From-s.began)))
		}
		if newest[name] = v.From; v.Status == verdict.Violated {
			found[fmt.Sprint(v.Rule, " in slot ", (v.From-s.began+slot/2)/slot)]++
		}
	}
	for _, rule := range standingRules {
		found[rule+" in slot 0"]--
	}
	for k := 1; k < len(s.sent); k += 2 {
		for rule, predicates := range predicatesOf {
			// The last slots may be undecided.
			if name := fmt.Sprint(rule, " in slot ", k); k < len(s.sent)-3 {
				found[name] -= predicates
			} else {
				delete(found, name)
			}
		}
	}
	for name, excess := range found {
		if excess != 0 {
			faults = append(faults, fmt.Sprintf("%+d violations of %s", excess, name))
		}
	}
	return faults
}

// startTickers runs a program of each of a release's clients. Its result checks that each state is saved once.
func startTickers(t *testing.T, source string, cluster *local.Cluster) (finish func()) {
	program, err := filepath.Abs("testdata/ticker.go")
	must(t, err)
	binary := filepath.Join(t.TempDir(), "ticker")
	run(t, exec.CommandContext(t.Context(), "go", "-C", source, "build", "-trimpath", "-o", binary, program), 0)
	script, built := python(t, cluster.Addresses(), "testdata/ticker.py"), exec.CommandContext(t.Context(), binary)
	script.Env = append(script.Env, "PYTHONPATH="+filepath.Join(source, "clients/python"))
	built.Env = script.Env
	tickers := map[string]background{"go": launch(t, built), "python": launch(t, script)}
	for process := range tickers {
		await.Until(t, process+" has begun", func() bool {
			return call(t, cluster.Nodes[0], "GET /v1/events?process="+process, "").refusal.Code == ""
		})
	}
	return func() {
		for process, ticker := range tickers {
			must(t, errors.Join(syscall.Kill(ticker.PID(), syscall.SIGINT), ticker.Wait()))
			body, err := cluster.Client().Events(patiently(t), process)
			must(t, err)
			events, err := io.ReadAll(body)
			must(t, errors.Join(err, body.Close()))
			states := regexp.MustCompile(`"n":\d+`).FindAllString(string(events), -1)
			for n, state := range states {
				if state != fmt.Sprint(`"n":`, n) {
					t.Fatalf("state %d of %s is %s", n, process, state)
				}
			}
			if said := ticker.output(); !strings.HasSuffix("\n"+said, fmt.Sprintf("\n%d\n", len(states))) {
				t.Errorf("%d states of %s are saved, of %s", len(states), process, said)
			}
		}
	}
}

func TestTheLastThreeReleasesAreUpgradedUnderLoad(t *testing.T) {
	t.Parallel()
	needs(t, "python3")
	for _, way := range []string{"in turn", "all at once", "from a backup"} {
		for _, commit := range []string{released.Fourth, released.Fifth} {
			t.Run(commit+" "+way, func(t *testing.T) { upgradeRelease(t, commit, way) })
		}
		for _, shards := range []string{"1", "3"} {
			t.Run(released.Sixth+" on "+shards+" "+way, func(t *testing.T) { upgradeRelease(t, released.Sixth, way, "--shards", shards) })
		}
	}
}

func upgradeRelease(t *testing.T, commit, way string, flags ...string) {
	last, hook := released.Binary(t, commit), newInbox(t)
	cluster := localtest.Start(t, local.Config{
		Binary: last, Rules: writeFile(t, "rules.yaml", everyKind), Nodes: 4, Founders: 3, Args: append(flags, "--webhook", hook.url, "--alert-hold", "1s"),
	})
	order := func(args ...string) {
		cmd := command(t, cluster, args...)
		cmd.Path = last
		run(t, cmd, 0)
	}
	finishTickers := startTickers(t, filepath.Dir(last), cluster)
	c, load := cluster.Client(), &slotted{began: time.Now().UnixNano()}
	stop := load.flow(t, c)
	must(t, cluster.Nodes[3].Start())
	await.Until(t, "the fourth node listens", func() bool { return strings.Contains(cluster.Nodes[3].LogTail(), "listening") })
	order("cluster", "add", cluster.Nodes[3].Address)
	for _, rule := range standingRules {
		receives(t, hook, &hook.episodes, "an alert of "+rule, func(e alert.Episode) bool { return e.Rule == rule })
	}
	order("rules", "apply", writeFile(t, "more.yaml", everyKind+"  - {name: added, over: neighbours, when: 'false'}\n"))
	read := lines(t, c, client.Query{Status: "all"})
	rules, err := c.Rules(patiently(t))
	must(t, err)

	backup := filepath.Join(t.TempDir(), "backup")
	if way == "from a backup" {
		stop()
		finishTickers()
		order("backup", backup)
	}
	for _, n := range cluster.Nodes {
		n.Kill()
		n.Binary, n.Env = localtest.Binary(t), bridgeEnv("missing")
		if commit == released.Fourth {
			n.Env = bridgeEnv(released.Bridge(t))
		}
		switch way {
		case "in turn":
			must(t, n.Start())
			await.Until(t, "the upgraded node is ready", func() bool { return n.Client().Ready(t.Context()) == nil })
		case "from a backup":
			must(t, n.Wipe())
			run(t, command(t, nil, "restore", backup, "--data", n.Dir, "--advertise", n.Address, "--peers", strings.Join(cluster.Addresses(), ","), "--replace"), 0)
		}
	}
	must(t, errors.Join(cluster.Nodes[3].Start(), cluster.Start(patiently(t))))
	if way == "from a backup" {
		stop = load.flow(t, c)
	} else {
		defer finishTickers()
	}
	awaitCrossed(t, cluster)
	upgraded := time.Now()
	// An alert that had lost its violation would resolve in this time.
	awaitProof(t, c, "edge", upgraded.Add(3*time.Second))
	hook.mu.Lock()
	for _, e := range hook.episodes {
		if slices.Contains(standingRules, e.Rule) && e.Status != "firing" {
			t.Errorf("an alert has resolved: %+v", e)
		}
	}
	hook.mu.Unlock()
	stop()

	load.expectJudged(t, c, read)
	later := verdicts(t, c, client.Query{Rules: standingRules, Period: past.Between(upgraded.UnixNano(), upgraded.Add(time.Second).UnixNano())})
	if len(later) != len(standingRules) {
		t.Errorf("a read of later time has %d of the standing violations", len(later))
	}
	if now, err := c.Rules(patiently(t)); err != nil || fmt.Sprint(now.Version, now.From, now.Source) != fmt.Sprint(rules.Version, rules.From, rules.Source) {
		t.Errorf("the rules were %+v, and are %+v, %v", rules, now, err)
	}
}

// expectJudged checks all the verdicts, and also those of a subscriber who resumes after some that it has read.
func (s *slotted) expectJudged(t *testing.T, c *client.Client, read []string) {
	_, cursor := parse(t, read[len(read)-1])
	var faults []string
	defer func() { t.Log(strings.Join(faults, "\n")) }()
	await.Until(t, "the verdicts are whole and true", func() bool {
		var resumed []*verdict.Verdict
		for _, line := range slices.Concat(read, lines(t, c, client.Query{Status: "all", After: cursor})) {
			v, _ := parse(t, line)
			resumed = append(resumed, v)
		}
		faults = append(s.faults(resumed), s.faults(verdicts(t, c, client.Query{Status: "all"}))...)
		return len(faults) == 0
	})
}

func bridgeEnv(path string) []string { return []string{local.BridgeVariable + "=" + path} }

func readText(t *testing.T, name string) string {
	t.Helper()
	text, err := os.ReadFile(name)
	must(t, err)
	return string(text)
}

// hasCrossed reports whether a node's log shows that it has taken over from its last bridge, if any.
func hasCrossed(t *testing.T, log string) bool {
	t.Helper()
	text := readText(t, log)
	return strings.LastIndex(text, "this program takes over") >= strings.LastIndex(text, "the bridge runs in this node's place")
}

func awaitCrossed(t *testing.T, cluster *local.Cluster) {
	t.Helper()
	for _, n := range cluster.Nodes {
		await.Until(t, n.Address+" to take over from its bridge", func() bool { return n.Client().Ready(t.Context()) == nil && hasCrossed(t, n.Log) })
	}
	for _, n := range cluster.Nodes {
		await.Until(t, n.Address+" to be ready", func() bool { return n.Client().Ready(t.Context()) == nil })
	}
}
