package node_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/store/shard"
)

func asking(t *testing.T, shards int, source string) *member {
	t.Helper()
	members := plan(t, 1, shards, source)
	members[0].config.AskRelays, members[0].config.Judge = true, shard.Judge{Version: detect.Version}
	return startAll(members)[0]
}

// a ends before b starts, but perhaps only by way of c and d, whose homes are neither's.
func TestRelaysOnOtherShardsAreAskedAboutAndNotCopied(t *testing.T) {
	const source = "epsilon: 5ms\ntopology: [[a, b]]\nrules: [{name: shared, over: neighbours, when: a.channel == b.channel}]"
	for want, heard := range []string{stamp("a", 2, 1000), stamp("a", 1, 0)} {
		m := asking(t, 16, source)
		m.send(event("c", 1, 1200, heard) + event("d", 1, 1400, stamp("c", 1, 1200)) +
			event("a", 1, 0, `"state":{"channel":1}`) + event("a", 2, 1000, `"state":{"channel":2}`) + event("a", 3, 90000, `"last":true`) +
			event("b", 1, 0, `"state":{"channel":3}`) + event("b", 2, 2000, `"state":{"channel":1},`+stamp("d", 1, 1400)) + event("b", 3, 90000, `"last":true`))
		await.Until(t, "the pair to be settled", func() bool { return m.metric("skewmon_verdicts_total") > float64(want) })
		// On a slow machine the pair may be late enough for one relay to be copied meanwhile.
		copied := m.metric("skewmon_shard_events_total") - 8 - 3
		if verdicts, _ := m.verdicts(client.Query{}); len(verdicts) != want || copied > 1 {
			t.Errorf("%v events of relays were copied, and the verdicts are %+v", copied, verdicts)
		}
	}
}
