package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/placement"
)

func TestAShardKeepsWhatAnotherThatIsAwayHasYetToCopy(t *testing.T) {
	if testing.Short() {
		t.Skip("it outlasts the retention")
	}
	t.Parallel()
	const retain = time.Second
	members := plan(t, 6, 2, podRules)
	layout := placement.NewLayout(placement.NewPlan(members[0].config.Rules, 2), members[0].config.Rules)
	var pods [2]string
	for i := 0; pods[0] == "" || pods[1] == ""; i++ {
		pods[layout.Home(fmt.Sprint("pod-", i))] = fmt.Sprint("pod-", i)
	}
	for _, m := range members {
		m.config.Retain = retain
	}
	startAll(members)
	owner := layout.Owner("clash", pods[:])
	away, home := holders(members, owner), holders(members, 1-owner)[0]
	life := func(process string) string {
		return event(process, 1, 0, `"state":{"channel":1}`) + event(process, 2, 50_000, `"last":true`)
	}
	age := func() time.Duration { return time.Duration(home.metric("skewmon_shard_history_seconds") * 1e9) }
	kept := func() bool {
		body, err := home.Events(t.Context(), pods[1-owner])
		if err == nil {
			body.Close()
		}
		return !strings.Contains(fmt.Sprint(err), "has left")
	}
	stopAll(away)
	home.send(life(pods[1-owner]))
	sent := age()
	await.Until(t, "several times the retention", func() bool { return age() > sent+5*retain || !kept() })
	if !kept() {
		t.Fatal("the home has forgotten a process that the other shard has not copied")
	}
	startAll(away)[0].send(life(pods[owner]))
	await.Until(t, "the violation", func() bool { return away[0].metric(`skewmon_verdicts_total{certainty="proven"`) == 1 })
	await.Until(t, "the home to forget what is copied", func() bool { return !kept() })
}
