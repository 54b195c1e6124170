package node

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// Each of rosterFiles holds the node's own address on a line, and then the roster. A node
// that is alone has nobody to ask if one of them is damaged.
var rosterFiles = []string{"roster", "roster.spare"}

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
	if err := cfg.useTrust(); err != nil {
		return f, err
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

// readRoster writes nothing.
func (f *folder) readRoster(cfg *Config) (err error) {
	var copies [][]byte
	for _, name := range rosterFiles {
		switch data, err := vfs.ReadSealed(cfg.FS, path.Join(cfg.Dir, name)); {
		case err == nil:
			copies = append(copies, data)
		case errors.Is(err, vfs.ErrDamaged):
			cfg.Log.Warn("a stored roster is damaged", "file", name)
			f.used = true
		case !errors.Is(err, fs.ErrNotExist):
			return err
		}
	}
	if len(copies) == 0 {
		return nil
	}
	owner, stored, _ := bytes.Cut(copies[0], []byte("\n"))
	if string(owner) != cfg.Address {
		return fmt.Errorf("%s is the data of node %s, not of %s; to change a node's address, start it on an empty folder and run `skewmon cluster replace`",
			cfg.Dir, owner, cfg.Address)
	}
	f.used, f.intact = true, len(copies) == len(rosterFiles) && bytes.Equal(copies[0], copies[1])
	f.opened, err = placement.ParseRoster(stored)
	return err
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

func (c *Config) storeRoster(roster *placement.Roster) error {
	data := vfs.Seal(append([]byte(c.Address+"\n"), roster.Marshal()...))
	names := rosterFiles
	if roster.Unstarted {
		// Without its spare, any release stores the roster again as it starts. The fourth thereby drops Unstarted, which it does not know.
		if err := vfs.RemoveIfExists(c.FS, path.Join(c.Dir, names[1])); err != nil {
			return err
		}
		names = names[:1]
	}
	for _, name := range names {
		if err := vfs.WriteFile(c.FS, path.Join(c.Dir, name), data); err != nil {
			return err
		}
	}
	return nil
}

// HasJoined reports whether a folder is that of a node that has been in a cluster.
func HasJoined(dir string) bool {
	return slices.ContainsFunc(rosterFiles, func(name string) bool {
		_, err := vfs.ReadFile(vfs.OS{}, path.Join(dir, name))
		return err == nil
	})
}
