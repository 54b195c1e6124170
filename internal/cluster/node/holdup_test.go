package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// cramped starts a lone node with the least disk limit.
func cramped(t *testing.T, shards int) *member {
	t.Helper()
	return thrifty(t, shards, 1<<20)
}

// thrifty starts a lone node with the least disk budget.
func thrifty(t *testing.T, shards int, limit uint64) *member {
	t.Helper()
	if testing.Short() {
		t.Skip("it fills a disk budget, which is slow under the race detector")
	}
	t.Parallel()
	members := plan(t, 1, shards, oneEdge)
	members[0].config.Disk, members[0].config.DiskLimit = 1<<20, limit
	return startAll(members)[0]
}

// postOnce returns the code of the refusal, if there is one.
func (m *member) postOnce(body string) api.Code {
	m.t.Helper()
	if err := m.request("POST", "/v1/events", body)(m.t.Context()); err != nil {
		return refusal(m.t, err).Code
	}
	return ""
}

func TestABacklogPastTheBudgetSealsNoProcessThatWaitsBehindIt(t *testing.T) {
	t.Parallel()
	behind, ahead := ends(t)
	first, flood, next := lines(behind, 1, 2), overflowing(ahead), lines(behind, 3, 4)
	for name, requests := range map[string][]string{"together": {first + flood, next}, "in turn": {first, flood, next}} {
		for shards := 1; shards <= 2; shards++ {
			t.Run(fmt.Sprint(name, ", shards: ", shards), func(t *testing.T) {
				m := thrifty(t, shards, 0)
				for _, body := range requests {
					m.send(body)
				}
			})
		}
	}
}

func TestABacklogPastTheBudgetSealsNoProcessOfAClientThatChangesItsConnection(t *testing.T) {
	m := thrifty(t, 1, 0)
	again := client.New([]string{m.config.Address}, secure.Client{})
	defer again.Close()
	m.send(lines("a", 1, 2))
	reconnected := &member{Client: again, t: t}
	for _, body := range []string{overflowing("b"), bulky("b", 2441, 2680, 15_000)} {
		if code := reconnected.postOnce(body); code != "" {
			t.Fatalf("it got %q", code)
		}
	}
	// A full shard waits for 5 s at most.
	began := m.metric("skewmon_shard_history_seconds")
	await.Until(t, "a long silence", func() bool { return m.metric("skewmon_shard_history_seconds") > began+7 })
	if code := m.postOnce(lines("a", 3, 4)); code != "" {
		t.Errorf("the process that waited got %q", code)
	}
}

func TestAFullShardAdmitsItsLaggardAndRefusesOthersOnTheSameConnection(t *testing.T) {
	m, flood, seq := cramped(t, 1), overflowing("b"), 2440
	m.send(lines("a", 1, 2))
	// One request may be saved whole before the shard finds that it is full.
	await.Until(t, "a refusal", func() bool {
		code := m.postOnce(flood)
		if code == "" {
			flood, seq = bulky("b", seq+1, seq+240, 15_000), seq+240
		}
		return code == api.CodeDiskFull
	})
	m.send(lines("a", 3, 4))
	if code := m.postOnce(flood); code != api.CodeDiskFull {
		t.Errorf("it then got %q", code)
	}
	// Its resends do not keep the laggard from being sealed.
	await.Until(t, "room", func() bool { return m.postOnce(flood) != api.CodeDiskFull })
	m.awaitReady()
	if code := m.postOnce(lines("a", 5, 6)); code != api.CodeSealed {
		t.Errorf("the laggard got %q", code)
	}
}

// overflowing has more events than expiry moves out of its way, and more bytes than a cramped node has room for.
func overflowing(process string) string {
	return bulky(process, 1, 2200, 1) + bulky(process, 2201, 2440, 15_000)
}

// bulky is lines with a note of some bytes that changes at each event.
func bulky(process string, from, to, bytes int) string {
	var b strings.Builder
	for seq := from; seq <= to; seq++ {
		note := strings.Repeat(fmt.Sprint(seq%10), bytes)
		b.WriteString(strings.Replace(line(process, seq, -seq), "}}", `,"note":"`+note+`"}}`, 1))
	}
	return b.String()
}

func TestADeadProcessIsSealedThoughEveryRequestRepeatsItsEvents(t *testing.T) {
	m, seq := cramped(t, 1), 0
	await.Until(t, "the seal", func() bool {
		m.send(lines("a", 1, 2) + bulky("b", seq+1, seq+1000, 100))
		seq += 1000
		// This skips an event, so it is never saved.
		return m.postOnce(line("a", 4, 4)) == api.CodeSealed
	})
	m.awaitReady()
}

func TestARefusedRequestEndsTheSilenceOfAllItsProcesses(t *testing.T) {
	t.Parallel()
	const silence = 4 * time.Second
	members := startAll(plan(t, 6, 2, fmt.Sprintf("max_silence: %v\n%s", silence, twoEdges)))
	m, whole, broken := holders(members, 0)[0], edgeIn(t, 0), edgeIn(t, 1)
	stopAll(holders(members, 1))
	for began := time.Now(); time.Since(began) < silence+2*time.Second; {
		if code := m.postOnce(clashing(whole, 1, 3) + clashing(broken, 1, 3)); code != api.CodeNoQuorum {
			t.Fatalf("the request got %q", code)
		}
	}
	m.send(clashing(whole, 4, 5))
	// Those that have only shared its connection are silent.
	await.Until(t, "a seal", func() bool {
		m.postOnce(clashing(broken, 1, 3))
		return m.postOnce(line("a"+whole, 9, 9)) == api.CodeSealed
	})
}

func TestACrowdedShardRefusesOnlyNewNames(t *testing.T) {
	m, names := cramped(t, 1), 0
	await.Until(t, "new names to be refused while old ones are not", func() bool {
		names++
		return m.postOnce(bulky(fmt.Sprint("p", names), 1, 8, 15_000)) == api.CodeDiskFull && m.Ready(t.Context()) == nil &&
			m.postOnce(line("p1", 9, 9)) == "" && m.postOnce(line(fmt.Sprint("q", names), 1, 1)) == api.CodeDiskFull
	})
}
