package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/rules"
)

func TestShardsCopyForTheRulesInForceWhileOthersArePending(t *testing.T) {
	var sets []*rules.Set
	for _, rule := range []string{"over: pairs, processes: ['w-*'], when: a.x == b.x", "over: all, processes: [y, z], when: p.x == 1"} {
		set, err := rules.Parse([]byte("{epsilon: 5ms, rules: [{name: r, "+rule+"}]}"), "")
		if err != nil {
			t.Fatal(err)
		}
		sets = append(sets, set)
	}
	plan := NewPlan(sets[0], 4)
	inForce, pending, both := NewLayout(plan, sets[0]), NewLayout(plan, sets[1]), NewLayout(plan, sets[1])
	both.InForce = inForce
	processes := []string{"y", "z", "stranger"}
	for i := range 20 {
		processes = append(processes, fmt.Sprint("w-", i))
	}
	for shard := range plan.Shards {
		for _, process := range processes {
			home, want := plan.Home(process), inForce.Copies(shard, process) || pending.Copies(shard, process)
			if both.Copies(shard, process) != want || want && (!slices.Contains(both.Sources(shard), home) || !both.Gathers("r", shard, home)) {
				t.Errorf("shard %d must copy %s: %t", shard, process, want)
			}
		}
	}
}
