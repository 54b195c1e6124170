package node

import (
	"fmt"
	"path"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/node/volume"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// folder is what the node found on its disk when it started.
type folder struct {
	// opened is the roster, or nil. intact says that each of its files has it.
	opened *placement.Roster
	intact bool
	// used says that the node has been in a cluster, whether or not it has a roster.
	used bool
	// testifying is held while a testimonyFile is written.
	testifying *sync.Mutex
}

func openFolder(cfg *Config) (f folder, err error) {
	trusted, err := volume.UseTrust(cfg.FS, cfg.Dir, cfg.Log)
	if err != nil {
		return f, err
	}
	if trusted {
		cfg.TrustDisk, cfg.TrustSpent = true, 0
	}
	if _, err := vfs.ReadFile(cfg.FS, path.Join(cfg.Dir, restoringFile)); err == nil {
		return f, restoreCutOff(cfg.Dir)
	}
	if _, err := vfs.ReadFile(cfg.FS, path.Join(cfg.Dir, supersededFile)); err == nil {
		return f, errSuperseded
	}
	if _, err := vfs.ReadFile(cfg.FS, path.Join(cfg.Dir, aloneFile)); err == nil {
		if !cfg.TrustDisk {
			return f, errRanAlone
		}
		if err := cfg.FS.Remove(path.Join(cfg.Dir, aloneFile)); err != nil {
			return f, err
		}
	}
	f.testifying = new(sync.Mutex)
	if err := f.readRoster(cfg); err != nil {
		return f, err
	}
	if f.opened != nil {
		f.markIfRestored(cfg)
		return f, nil
	}
	for shard := 0; shard < placement.MaxShards && !f.used && err == nil; shard++ {
		f.used, err = replica.Planted(cfg.FS, cfg.shardDir(shard))
	}
	return f, err
}

// trusts reports whether an order of this start still holds. The operator knew nothing of later faults.
func (n *Node) trusts() bool {
	return n.cfg.TrustDisk && n.cfg.TrustSpent+time.Since(n.began) < volume.TrustLasts
}

// readRoster writes nothing.
func (f *folder) readRoster(cfg *Config) error {
	found, err := volume.ReadRoster(cfg.FS, cfg.Dir, cfg.Address, cfg.Log)
	f.opened, f.intact, f.used = found.Roster, found.Intact, found.Used
	return err
}

func (c *Config) storeRoster(roster *placement.Roster) error {
	return volume.StoreRoster(c.FS, c.Dir, c.Address, roster)
}

// ShardDir returns a replica's folder, within its node's.
func ShardDir(dir string, shard int) string { return path.Join(dir, fmt.Sprintf("shard-%d", shard)) }

func (c *Config) shardDir(shard int) string { return ShardDir(c.Dir, shard) }

// storeWait is how long the node waits for a roster to reach its disk, before it goes by it regardless.
const storeWait = time.Second

// storing is a write of the roster that is under way.
type storing struct {
	roster *placement.Roster
	done   chan error
}

// storeInTime reports false if the disk is stuck. Node.arranging must be held.
func (n *Node) storeInTime(roster *placement.Roster) bool {
	if roster == n.stored {
		return true
	}
	s := &storing{roster, make(chan error, 1)}
	n.tasks.Go(func() { s.done <- n.cfg.storeRoster(roster) })
	select {
	case err := <-s.done:
		n.noteStored(roster, err)
	case <-time.After(storeWait):
		n.storing = s
	}
	return n.storing == nil
}

// diskIsStuck reports whether a write that storeInTime gave up on has yet to end.
func (n *Node) diskIsStuck() bool {
	if s := n.storing; s != nil && len(s.done) > 0 {
		n.storing = nil
		n.noteStored(s.roster, <-s.done)
	}
	return n.storing != nil
}

func (n *Node) noteStored(roster *placement.Roster, err error) {
	if err != nil {
		n.cfg.Log.Debug("the roster is not yet on disk", "error", err)
	} else {
		n.stored = roster
	}
}
