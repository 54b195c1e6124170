package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/cluster/transport"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// releaseFile tells the bridge which peer protocol every member has spoken. Without it, the bridge waits for them all.
const releaseFile = "release"

// askSixth is a call that the fifth release does not know.
const askSixth = transport.Method[none, none]("sixth")

// checkUpgraded refuses the first use of what a member of the fifth release could not read. One that is down may come back as that.
func (n *Node) checkUpgraded(ctx context.Context, feature string) error {
	ctx, cancel := context.WithTimeout(ctx, newsWait)
	defer cancel()
	members := n.view.Load().roster.Members
	return cmp.Or(inParallel(len(members), func(i int) error {
		if members[i].Address == n.cfg.Address {
			return nil
		}
		if _, err := askSixth.Call(ctx, n.calls, members[i].Address, false); err != nil {
			return &api.Error{Code: api.CodeConflict, Outcome: api.Refused, Message: fmt.Sprintf(
				"%s runs an earlier release, or does not answer; the first use of %s needs every node upgraded and up", members[i].Address, feature)}
		}
		return nil
	})...)
}

// checkNewcomersRelease keeps out a node that checkUpgraded would have waited for, since the cluster may use by now what it cannot read.
func (n *Node) checkNewcomersRelease(ctx context.Context, address string) error {
	_, err := askSixth.Call(ctx, n.calls, address, false)
	if err != nil {
		// An empty node drops its connections once, as it learns its cluster. This call dials anew.
		_, err = askSixth.Call(ctx, n.calls, address, false)
	}
	if err != nil {
		return api.Errorf(api.CodeConflict, "%s runs an earlier release, or does not answer; upgrade it before you add it", address)
	}
	return nil
}

// CheckPeersUpgraded returns nil if every other node that holds a shard answers, and runs the bridge
// or a later release. It is for a node that is not running, and goes by the roster in its folder.
// One that is giving up its replica counts too, since it votes until the move has ended.
func CheckPeersUpgraded(ctx context.Context, cfg Config) error {
	cfg.FS = vfs.OS{}
	var f folder
	if err := f.readRoster(&cfg); err != nil || f.opened == nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, canvassWait)
	defer cancel()
	caller := transport.NewCaller(cfg.transport(), f.opened.Cluster)
	defer caller.Close()
	for _, member := range f.opened.Members {
		held := slices.IndexFunc(f.opened.Shards, func(s placement.Seats) bool { return slices.Contains(s.All(), member.ID) })
		if held < 0 || member.Address == cfg.Address {
			continue
		}
		standing, err := askStanding.Call(ctx, caller, member.Address, addressed[none]{Shard: held})
		if err != nil {
			return fmt.Errorf("waiting to hear from %s: %w", member.Address, err)
		}
		if standing.Own < shard.BridgeJudge {
			return fmt.Errorf("waiting for %s to be upgraded", member.Address)
		}
	}
	return nil
}
