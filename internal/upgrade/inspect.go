package upgrade

import (
	"cmp"
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// oldShard is a replica's folder that the bridge should convert.
type oldShard struct {
	dir string
	// incomparable is the size of its log, if a peer's could take that one's place with no proof that it has the same events.
	incomparable uint64
	// optional says that the node can do without the bridge, though less well.
	optional bool
}

func (s oldShard) needs() bool { return !s.optional }

// inspect writes nothing, and may run beside the bridge or the node. A folder
// that cannot be read is left to the node, which repairs it or says why not.
func inspect(dir string) (old []oldShard) {
	for number := range placement.MaxShards {
		found := oldShard{dir: node.ShardDir(dir, number)}
		stored := replica.Inspect(vfs.OS{}, found.dir)
		if shard.NeedsBridge(stored) {
			if stored.Members != 1 && shard.Untraced(stored.Log) {
				found.incomparable = uint64(stored.Log.BytesFrom(0))
			}
			old = append(old, found)
		} else if found.optional = shard.PrefersBridge(stored); found.optional {
			old = append(old, found)
		}
		stored.Close()
	}
	return old
}

// checkRoom keeps the bridge from deleting a log that may have events which no other copy has.
func checkRoom(old []oldShard, config node.Config) error {
	free, total, err := cmp.Or[vfs.FS](config.FS, vfs.OS{}).Space(config.Dir)
	if err != nil {
		total = 0
	}
	return space{uint64(free), uint64(total), max(config.VolumeSharers, 1)}.checkRoom(old, config.Disk)
}

// space is a volume's. It has a total of 0 if the system does not say.
type space struct{ free, total, sharers uint64 }

// checkRoom errs on the safe side of the bridge's own test, which sets such a log aside only
// if it is a fifth of the volume's reserve at most, or all of --disk fits beside it.
func (v space) checkRoom(old []oldShard, disk uint64) error {
	reserve := min(v.total/20, 1<<30)
	// Each of the node's shards may write a checkpoint and start a segment before the bridge decides.
	needed := disk*v.sharers + 2*reserve
	for _, s := range old {
		if v.total == 0 || s.incomparable <= reserve/5 || disk != 0 && v.free >= needed {
			continue
		}
		cure := fmt.Sprintf("give the volume %s of free space, of which it has %s", humanize.IBytes(needed), humanize.IBytes(v.free))
		if disk == 0 {
			cure = "set --disk to a size that the volume has free"
		}
		return fmt.Errorf("if the log in %s cannot be compared with its peers', there is no room to set it aside, and it may have events that they lack; "+
			"%s, or copy the folder to another volume and start with --folder-copied", s.dir, cure)
	}
	return nil
}
