package node

import (
	"context"
	"fmt"
	"slices"

	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/cluster/transport"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// releaseFile tells the bridge which peer protocol every member has spoken. Without it, the bridge waits for them all.
const releaseFile = "release"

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
