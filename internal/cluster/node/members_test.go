package node_test

import (
	"context"
	"encoding/json"
	"net/http"
	"testing"

	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/serve/api"
)

func TestANodeCannotReplaceItself(t *testing.T) {
	t.Parallel()
	m := startAll(plan(t, 4, 1, ring(3)))[0]
	body, _ := json.Marshal(node.Change{Add: m.config.Address, Drain: m.config.Address})
	err := m.settle(func(ctx context.Context) error { return m.Call(ctx, http.MethodPost, node.ClusterPath, body, nil) })
	if refusal(t, err).Code != api.CodeConflict || m.roster().Version != 1 {
		t.Errorf("got %v, and roster %+v", err, m.roster())
	}
}

func TestADrainedNodeIsAddedAgainAfterARestart(t *testing.T) {
	t.Parallel()
	members := startAll(plan(t, 4, 1, ring(3)))
	m, drained := members[0], members[3]
	// This leaves a connection to the node for later calls.
	m.change(node.Change{Add: drained.config.Address})
	m.change(node.Change{Drain: drained.config.Address})
	drained.awaitReason("not a member")
	drained.stop()
	drained.start()
	drained.awaitReason("not a member")
	m.change(node.Change{Add: drained.config.Address})
	drained.awaitReady()
}

func TestTheFirstReleasesShardCountStaysFixed(t *testing.T) {
	t.Parallel()
	c := openKilled(t, "first/one-shard")
	for _, m := range c.members {
		m.config.Shards = 1
	}
	first := startAll(c.members)[0]
	added := newMember(t, node.Config{AnyHost: true, DialVia: first.config.DialVia})
	added.config.Peers = append(addresses(c.members), added.config.Address)
	added.start()
	added.awaitReason("not a member")
	first.change(node.Change{Add: added.config.Address})
	if shards := len(first.roster().Shards); shards != 1 {
		t.Errorf("it has %d shards", shards)
	}
}
