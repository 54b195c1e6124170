package node_test

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// The node that dates the change has a replica of the other shard, which has just lost its leader and does not know it yet.
func TestAChangeIsDatedAfterAllThatAShardPublishedBehindACutLink(t *testing.T) {
	t.Parallel()
	members, pair := plan(t, 3, 2, forbidding(1)), pairsByShard(t)[1]
	var cut atomic.Bool
	slices.SortFunc(members, func(a, b *member) int { return strings.Compare(a.config.Address, b.config.Address) })
	x, y := members[0], members[1]
	dialUnless(t.Context(), &cut, x, y)
	dialUnless(t.Context(), &cut, y, x)
	startAll(members)
	await.Until(t, "each to lead a shard", func() bool { return x.metric("skewmon_shard_leader") == 1 && y.metric("skewmon_shard_leader") == 1 })
	if x.metric(`skewmon_shard_leader{shard="0"}`) == 0 {
		x, y = y, x
	}
	y.send(tuned(pair, 1, 0))
	cut.Store(true)
	var sending sync.WaitGroup
	sending.Go(func() {
		time.Sleep(100 * time.Millisecond)
		y.send(tuned(pair, 2, 2, 2, 2, 2, 2))
	})
	// The client's own call would first read the rules, which gives x time to notice.
	var made api.RulesVersion
	x.must(func(ctx context.Context) error {
		body, err := x.Open(ctx, "PUT", "/v1/rules", []byte(forbidding(2)))
		if err != nil {
			return err
		}
		defer body.Close()
		return json.NewDecoder(body).Decode(&made)
	})
	sending.Wait()
	from := int64(made.From)

	y.send(tuned(pair, 7, 2, 2))
	spans, _ := y.verdicts(client.Query{Status: "clear"})
	if last := spans[len(spans)-1]; last.To > max(from, origin+2e9) {
		t.Errorf("the change applies from %d ms, but its violation is clear until %d ms", (from-origin)/1e6, (last.To-origin)/1e6)
	}
}
