package node_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// The follower's node holds no replica. When the one that serves it stops, the next
// has never seen its filter.
func TestALongFilterFollowsAShardFromReplicaToReplica(t *testing.T) {
	const count = 4
	members := startAll(plan(t, 4, 1, ring(count)))
	held := holders(members, 0)
	outsider := slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return slices.Contains(held, m) })
	query := client.Query{Status: "violated", Processes: []string{"t1"}}
	for i := range 100 {
		query.Processes = append(query.Processes, fmt.Sprint("other", i))
	}
	stop, followed := towers(t, addresses(held), count), follow(t, addresses(outsider), query)
	await.Until(t, "a violation", func() bool { return len(followed()) > 0 })
	held[0].stop()
	before := len(followed())
	await.Until(t, "later violations", func() bool { return len(followed()) > before+20 })
	stop()

	decided, _ := held[1].verdicts(client.Query{Status: "violated"})
	decided = slices.DeleteFunc(decided, func(v verdict.Verdict) bool { return !slices.Contains(v.Processes, "t1") })
	await.Until(t, "the follower", func() bool { return len(followed()) >= len(decided) })
	if got, want := violations(followed()), violations(decided); !slices.Equal(got, want) {
		t.Errorf("followed %d violations of %d", len(got), len(want))
	}
}
