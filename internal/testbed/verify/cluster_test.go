package verify_test

import (
	"cmp"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/testload"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/testbed/verify"
)

func TestMain(m *testing.M) {
	// With one core each, clusters fall behind, their bounds widen, and judging then costs more. Two are too few on a shared host.
	testload.CoresEach(4, 1)
	// This process is the network of every cluster. With a thread for each of few cores, it would
	// get less of them than the nodes together, and stall the links that the tests leave whole.
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), 8))
	localtest.Main(m)
}

const (
	ms     = api.Duration(time.Millisecond)
	second = api.Duration(time.Second)
)

// episodes runs each set of faults in turn.
func episodes(sets ...[]verify.Fault) verify.Config {
	var c verify.Config
	for _, faults := range sets {
		c.Schedule = append(c.Schedule, verify.Episode{Rest: 200 * ms, Faults: faults})
	}
	return c
}

// mustHold runs a check under a light load, and fails the test unless every
// fault took effect, no promise broke, and the named ones were put to the test.
func mustHold(t *testing.T, c verify.Config, tested ...string) *verify.Result {
	t.Helper()
	result := mustRun(t, c)
	checkHeld(t, result, tested...)
	return result
}

func mustRun(t *testing.T, c verify.Config) *verify.Result {
	t.Helper()
	if testing.Short() && t.Name() != "TestShortVerify" {
		t.Skip("runs a cluster for several seconds")
	}
	t.Parallel()
	// With -artifacts the run's record outlasts the test.
	c.Seed, c.Binary, c.Dir, c.Progress = 1, cmp.Or(c.Binary, localtest.Binary(t)), t.ArtifactDir(), t.Output()
	c.Towers, c.Rate, c.Uneven, c.HistoryBytes = 12, 100, true, 64<<20
	// The default number of shards follows the machine's cores.
	c.NodeArgs = append([]string{"--shards=2"}, c.NodeArgs...)
	result, err := verify.Run(t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func checkHeld(t *testing.T, result *verify.Result, tested ...string) {
	t.Helper()
	for _, p := range result.Broken() {
		t.Errorf("%s (%s) broke %d times, first: %s", p.Name, p.Claim, p.Broken, p.Evidence[0])
	}
	for _, f := range result.Unconfirmed() {
		t.Errorf("%s was not confirmed: %s", f.Kind, f.Unconfirmed)
	}
	for _, p := range result.Promises {
		if p.Checked == 0 && slices.Contains(append(tested, "P1", "P2", "P3", "P4"), p.Name) {
			t.Errorf("%s was not put to the test", p.Name)
		}
	}
}

func TestShortVerify(t *testing.T) { mustHold(t, verify.Config{Duration: 12 * time.Second}) }

func TestKillEachNodeInTurnUnderLoad(t *testing.T) {
	kill := func(node int) []verify.Fault { return []verify.Fault{{Kind: "kill", Node: node, Hold: 500 * ms}} }
	mustHold(t, episodes(kill(0), kill(1), kill(2)), "P8")
}

// The pause outlasts the 10 s that any other predicate may take.
func TestPausedProcessHoldsUpOnlyItsOwnPredicates(t *testing.T) {
	mustHold(t, episodes([]verify.Fault{{Kind: "pause", Process: 1, Hold: 11 * second}}))
}

// Its events come after the waits for it as a relay have run out.
func TestCutOffProcessThatKeepsTalking(t *testing.T) {
	result := mustHold(t, episodes([]verify.Fault{{Kind: "cut-off", Process: 0, Hold: 7 * second}}))
	t.Logf("%d violations waited for the cut-off tower as a relay", result.Violations.Via)
}

func TestCrashDuringSkewSpike(t *testing.T) {
	spikes := map[string][]verify.Fault{
		"steps forward":  {{Kind: "clock-step", By: 7 * ms}, {Kind: "clock-step", By: 65 * ms}, {Kind: "clock-step", By: 8 * 3600 * second}},
		"steps back":     {{Kind: "clock-step", By: -7 * ms}, {Kind: "clock-step", By: -65 * ms}, {Kind: "clock-step", By: -8 * 3600 * second}},
		"drifts, freeze": {{Kind: "clock-drift", By: ms * 9 / 10}, {Kind: "clock-drift", By: 10 * ms}, {Kind: "clock-drift", By: -10 * ms}, {Kind: "clock-freeze"}},
	}
	for name, faults := range spikes {
		t.Run(name, func(t *testing.T) {
			// Towers 0, 2, 4 and 6 go wrong at once, and leave some pairs healthy.
			for i := range faults {
				faults[i].Process, faults[i].Hold = 2*i, 2500*ms
			}
			result := mustHold(t, episodes(append(faults, verify.Fault{Kind: "kill", Leader: true, Hold: second})), "P5")
			if result.Violations.Uncertain["skew"] == 0 {
				t.Error("nothing was uncertain because of skew")
			}
		})
	}
}

func TestWrongClockOnAMonitorNode(t *testing.T) {
	mustHold(t, episodes(
		[]verify.Fault{{Kind: "monitor-clock", Node: 0, By: 8 * 3600 * second, Hold: second}},
		[]verify.Fault{{Kind: "monitor-clock", Node: 1, By: -8 * 3600 * second, Hold: second}}))
}

func TestMachineThatWakesOnAStaleClock(t *testing.T) {
	result := mustHold(t, episodes([]verify.Fault{{Kind: "stale-wake", Process: 3, Hold: second}}), "P5")
	if result.Violations.Uncertain["skew"] == 0 {
		t.Error("nothing was uncertain because of skew")
	}
}

// The checker breaks P5 if healthy clocks are called skewed.
func TestDelayIsNotSkew(t *testing.T) {
	mustHold(t, episodes(
		[]verify.Fault{{Kind: "slow-senders", By: 50 * ms, Hold: 2 * second}, {Kind: "delay", Leader: true, By: 50 * ms, Hold: 2 * second}},
		[]verify.Fault{{Kind: "lose-acks", Hold: second}, {Kind: "freeze", Leader: true, Hold: second}}))
}

func TestAcknowledgedEventsSurvivePowerLoss(t *testing.T) {
	mustHold(t, episodes([]verify.Fault{{Kind: "power-while-lag", Hold: second}}, []verify.Fault{{Kind: "blackout", Hold: 100 * ms}}), "P8")
}

func TestDamagedDisksLoseNothing(t *testing.T) {
	mustHold(t, episodes(
		[]verify.Fault{{Kind: "wipe-while-lag", Node: 0, Hold: second}},
		[]verify.Fault{{Kind: "old-while-lag", Node: 1, Hold: second}},
		[]verify.Fault{{Kind: "corrupt-disk", Node: 2, Hold: 100 * ms}}), "P8")
}

func TestFullDisksRefuseAndRecover(t *testing.T) {
	mustHold(t, episodes([]verify.Fault{{Kind: "full-disk", Leader: true, Hold: second}}, []verify.Fault{{Kind: "two-full-disks", Hold: 2 * second}}))
}

func TestLostAcknowledgementsAndRestlessSubscribers(t *testing.T) {
	mustHold(t, episodes(
		[]verify.Fault{{Kind: "lose-acks", Hold: second}, {Kind: "kill", Leader: true, Hold: second}, {Kind: "stall-subscriber", Hold: 2 * second}},
		[]verify.Fault{{Kind: "isolate", Leader: true, Hold: second}, {Kind: "move-subscriber", Hold: second}, {Kind: "sender-crash", Hold: second}}))
}

// The checker demands each violation; the alerts have tests of their own.
func TestEveryTowerOnOneChannel(t *testing.T) {
	mustHold(t, episodes([]verify.Fault{{Kind: "one-channel", Hold: second}, {Kind: "kill", Leader: true, Hold: 500 * ms}}))
}

func TestShardsMoveWhileNodesFail(t *testing.T) {
	c := episodes([]verify.Fault{{Kind: "kill-while-moving", Leader: true, Hold: 300 * ms}})
	c.Nodes, c.NodeArgs = 5, []string{"--shards=3"}
	mustHold(t, c)
}

// The cut outlasts the waits for relays.
func TestShardsThatWereCutApartCatchUp(t *testing.T) {
	c := episodes([]verify.Fault{{Kind: "split-shards", Hold: 7 * second}})
	c.Nodes = 6
	mustHold(t, c)
}

func TestRulesChangeWhileNodesAndSendersFail(t *testing.T) {
	result := mustHold(t, episodes(
		[]verify.Fault{{Kind: "change-rules", Hold: 500 * ms}, {Kind: "pause", Process: 1, Hold: 2 * second}},
		[]verify.Fault{{Kind: "change-rules", By: second, Hold: 500 * ms}, {Kind: "kill", Leader: true, Hold: second}},
		[]verify.Fault{{Kind: "change-rules", Hold: second}, {Kind: "sender-crash", Process: 3, Hold: second}}))
	if found := result.Violations; found.Counted == 0 || found.Lasting == 0 {
		t.Errorf("counts had %d violations, and rules with `for` %d", found.Counted, found.Lasting)
	}
}

func TestDeadMemberOfALargeGroupHoldsUpNobody(t *testing.T) {
	mustHold(t, episodes([]verify.Fault{{Kind: "dead-member", Hold: second}}))
}

func TestOverloadIsRefusedAndPasses(t *testing.T) {
	mustHold(t, episodes([]verify.Fault{{Kind: "overload", Hold: 2 * second}}), "P6")
}

func TestExistingCluster(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a cluster for several seconds")
	}
	c := episodes([]verify.Fault{{Kind: "sender-crash", Process: 2, Hold: second}})
	c.Cluster = localtest.Start(t, local.Config{Rules: "../../../testdata/cases/long-overlap/rules.yaml"}).Addresses()
	mustHold(t, c)
}
