package shard

import (
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// An earlier version accepted such a condition, so it may stand in a log.
func TestASavedConditionThatIsTooCostlyIsUncertainAcrossRestarts(t *testing.T) {
	m := newMember(t)
	n := newNetwork(topology.Ring(3), 2, m)
	source := strings.Replace(string(n.rules(2).Source), "a.channel == b.channel", "[a.channel]"+strings.Repeat(".map(x, [x, x])", 40)+" == []", 1)
	m.must(m.propose(func(b *entry.Builder) { b.Rules(entry.Rules{Version: 2, Source: []byte(source)}) }).Err)
	n.run(10*round, m)
	m.checkpoint()
	m.restart()
	restarted := n.now
	n.run(2*time.Second, m) // A span is published once a second.
	latest := int64(0)
	m.read(func(v *verdict.Verdict) {
		if v.Rule != "shared-2" {
			return
		}
		if v.Reason != verdict.Error || !strings.Contains(v.Message, "cost limit") {
			t.Fatalf("got %+v", v)
		}
		latest = max(latest, v.To)
	})
	if latest <= restarted {
		t.Errorf("nothing was judged after the restart")
	}
}
