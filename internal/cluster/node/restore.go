package node

import (
	"context"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/cluster/node/backup"
	"github.com/skewmon/skewmon/internal/cluster/node/volume"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/model/clusterid"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// restoringFile is in a node's folder from the start of a restore until it is whole.
const restoringFile = "restoring"

func restoreCutOff(dir string) error {
	return fmt.Errorf("a restore into %s was cut off; empty it, and run `skewmon restore` again", dir)
}

// Restore describes one node of a cluster that is made from a backup. The nodes differ only in Address and Dir.
type Restore struct {
	From         *backup.Backup
	Address, Dir string
	Peers        []string
	// Replaces has clients take the cluster for the one that was backed up. That one's nodes never do.
	Replaces bool
}

// roster is the same on each node, though they cannot yet ask one another.
func (r *Restore) roster() *placement.Roster {
	old, peers, hash := r.From.Roster, slices.Compact(slices.Sorted(slices.Values(r.Peers))), fnv.New64a()
	fmt.Fprintln(hash, r.From.ID, peers, r.Replaces)
	roster := old.Restored(uint64(clusterid.ID(old.Cluster).Restored(hash.Sum64())), peers)
	if r.Replaces {
		roster.Alias = old.KnownAs()
	}
	return roster
}

// Shards lists those that the node is to hold.
func (r *Restore) Shards() (shards []int) {
	roster := r.roster()
	for shard, seats := range roster.Shards {
		if seats.Has(roster.ID(r.Address)) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// Run fills the folder, which must be empty and after a failure is so again. It tells progress of each run of bytes copied.
func (r *Restore) Run(ctx context.Context, progress func(bytes int)) error {
	cfg := &Config{Address: r.Address, Peers: r.Peers, FS: vfs.OS{}, Dir: r.Dir}
	if err := cfg.Check(); err != nil {
		return err
	}
	unlock, err := volume.Lock(r.Dir)
	if err != nil {
		return err
	}
	defer unlock()
	if _, err := os.Stat(path.Join(r.Dir, restoringFile)); err == nil {
		return restoreCutOff(r.Dir)
	}
	return backup.FillFolder(r.Dir, restoringFile, func() error {
		if err := backup.CheckRoom(r.Dir, r.From.LeastRoom(r.Shards()...)); err != nil {
			return err
		}
		return r.fill(ctx, cfg, progress)
	})
}

func (r *Restore) fill(ctx context.Context, cfg *Config, progress func(int)) error {
	roster := r.roster()
	shards := r.Shards()
	for i, shard := range shards {
		var relatives []string
		for _, other := range shards[:i] {
			if r.From.Related(shard, other) {
				relatives = append(relatives, cfg.shardDir(other))
			}
		}
		if err := r.From.CopyShard(ctx, shard, cfg.shardDir(shard), relatives, progress); err != nil {
			return err
		}
		if err := replica.AdoptCopy(cfg.FS, cfg.shardDir(shard), r.From.Shards[shard].Last, roster.Shards[shard].Holders); err != nil {
			return err
		}
	}
	if err := cfg.storeRoster(roster); err != nil {
		return err
	}
	// The folder is of the release that made the backup, and a later one upgrades it as it would any other.
	return vfs.WriteFile(cfg.FS, path.Join(r.Dir, releaseFile), fmt.Appendln(nil, r.From.Protocol))
}

// checkRestoredPeers keeps a node from its first start, if that is among other nodes than it was restored with.
func (c *Config) checkRestoredPeers(own *placement.Roster) error {
	if own == nil || !own.Unstarted || !slices.ContainsFunc(c.Peers, func(address string) bool { return own.ID(address) == 0 }) || own.ID(c.Address) == 0 {
		return nil
	}
	restored, given := strings.Join(addressesIn(own), ","), strings.Join(c.Peers, ",")
	return fmt.Errorf("%s was restored as a cluster of only %s, which would run apart from the rest of --peers; "+
		"empty it and restore again with --peers %s, or start it this once with --peers %[2]s", c.Dir, restored, given)
}

// markIfRestored goes by the shards' logs, since the fourth release drops the roster's marks even at a start that saves nothing.
func (f *folder) markIfRestored(cfg *Config) {
	id, adopted := f.opened.ID(cfg.Address), 0
	if f.opened.FromBackup || id == 0 {
		return
	}
	for shard, seats := range f.opened.Shards {
		adopted += head(slices.Contains(seats.All(), id) &&
			replica.AsAdopted(replica.Config{ID: id, FS: cfg.FS, Dir: cfg.shardDir(shard), Appraise: appraise, Date: dateOf}))
	}
	if adopted > 0 {
		f.opened, f.intact = f.opened.Marked(adopted == f.opened.Held(id)), false
	}
}

// introduction is the identity that clients are told, or 0. A node with no shard has nothing
// from which to mend its roster's mark, so it waits for the rules, which come with the identity.
func (v *view) introduction() clusterid.ID {
	if v.roster != nil && v.rules.Version == 0 && v.roster.Held(v.id) == 0 {
		return 0
	}
	return v.cluster()
}

// nameRestored draws a restored cluster's identity. Its nodes were restored apart, so all that they
// could agree on until now is the same for every restore of that backup.
func (h *held) nameRestored(ctx context.Context) {
	if v := h.n.view.Load(); v.roster.Unstarted && h.shard == controlShard && h.Leads() && h.n.neverStarted(ctx, v.roster) {
		h.n.propose(ctx, v, v.roster.Started(uint64(clusterid.ID(v.roster.Cluster).Restored(rand.Uint64()))))
	}
}

// neverStarted asks the members whether the cluster has run on the fourth release, which draws no identity
// and only drops the mark. Most of the control shard has then run, so most of that must answer.
func (n *Node) neverStarted(ctx context.Context, roster *placement.Roster) bool {
	ctx, cancel := context.WithTimeout(ctx, canvassWait)
	defer cancel()
	holders, heard := roster.Shards[controlShard].Holders, 0
	for i, answered := range inParallel(len(roster.Members), func(i int) bool {
		fresh, err := n.fetchNews(ctx, roster.Members[i].Address)
		n.learn(fresh)
		return err == nil
	}) {
		heard += head(answered && slices.Contains(holders, roster.Members[i].ID))
	}
	return 2*heard > len(holders) && n.view.Load().roster.Unstarted
}
