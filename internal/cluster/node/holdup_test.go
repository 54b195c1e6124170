package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// cramped starts a lone node with the least disk budget.
func cramped(t *testing.T, shards int) *member {
	t.Helper()
	if testing.Short() {
		t.Skip("it fills a disk budget, which is slow under the race detector")
	}
	t.Parallel()
	members := plan(t, 1, shards, oneEdge)
	members[0].config.Disk = 1 << 20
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

func TestAFullShardSealsNoProcessThatWaitsBehindARefusedRequest(t *testing.T) {
	t.Parallel()
	behind, ahead := ends(t)
	first, flood, next := lines(behind, 1, 2), overflowing(ahead), lines(behind, 3, 4)
	for name, requests := range map[string][]string{"together": {first + flood, next}, "in turn": {first, flood, next}} {
		for shards := 1; shards <= 2; shards++ {
			t.Run(fmt.Sprint(name, ", shards: ", shards), func(t *testing.T) {
				m := cramped(t, shards)
				for _, body := range requests {
					m.send(body)
				}
			})
		}
	}
}

func TestAFullShardSealsNoProcessOfAClientThatChangesItsConnection(t *testing.T) {
	m := cramped(t, 1)
	bug, again := knownbug.Open(t, "refused-sender-sealed"), client.New([]string{m.config.Address}, secure.Client{})
	defer again.Close()
	m.send(lines("a", 1, 2))
	// One request may be saved whole before the shard finds that it is full.
	reconnected, body, seq := &member{Client: again, t: t}, bulky("b", 1, 2200, 1), 2200
	await.Until(t, "a refusal", func() bool {
		code := reconnected.postOnce(body)
		if code == "" {
			body, seq = bulky("b", seq+1, seq+240, 15_000), seq+240
		}
		return code == api.CodeDiskFull
	})
	reconnected.send(body)
	m.awaitReady()
	if m.postOnce(lines("a", 3, 4)) == api.CodeSealed {
		bug.Shows("a process is sealed while its client retries")
	}
}

// A proxy's pool gives unrelated senders one connection.
func TestASenderThatOnlySharesALaggardsConnectionIsRefused(t *testing.T) {
	m, flood := cramped(t, 1), overflowing("b")
	m.send(lines("a", 1, 2))
	first := m.postOnce(flood)
	m.send(lines("a", 3, 4))
	if second := m.postOnce(flood); first != api.CodeDiskFull || second != first {
		t.Errorf("it got %q, and then %q", first, second)
	}
	// Its resends do not keep the laggard from being sealed.
	m.send(flood)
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

// Its old processes would otherwise neither go on nor be sealed.
func TestACrowdedShardInTheEndTakesANewNameThatHoldsUpOthers(t *testing.T) {
	m, names := cramped(t, 1), 0
	await.Until(t, "new names to be refused while old ones are not", func() bool {
		names++
		return m.postOnce(bulky(fmt.Sprint("p", names), 1, 8, 15_000)) == api.CodeDiskFull && m.Ready(t.Context()) == nil &&
			m.postOnce(line("p1", 9, 9)+line(fmt.Sprint("q", names), 1, 1)) == api.CodeDiskFull
	})
	await.Until(t, "the request to be saved", func() bool { return m.postOnce(line("p1", 9, 9)+line("new", 1, 1)) == "" })
	if code := m.postOnce(line("x", 1, 1) + line("y", 1, 1)); code != api.CodeDiskFull {
		t.Errorf("new names that hold nobody up got %q", code)
	}
}
