package replica

import (
	"errors"
	"io/fs"
	"math"
	"path"
	"slices"

	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/store/wal"
)

// An entry may found a second group, which starts from this one's log and state as they are
// at that entry. Each member makes its folder for the new group from its own files, so no
// history crosses the network. One that skips the entry joins later, like one with a lost disk.

// Forker is a Machine whose entries may found groups.
type Forker interface {
	// Forking is called after each Apply, and is nil unless that entry founds a group.
	Forking() *Fork
}

// Fork describes a new group.
type Fork struct {
	Group  int
	Voters []uint64
	// Growing names the Machine's files that it may still append to. The rest are shared.
	Growing []string
}

// Seed is a new group's folder, ready to be written.
type Seed struct {
	Fork
	// Fresh says that the group was founded after this member last started. It cannot then have
	// forgotten anything about the group, and may start with Config.Fresh.
	Fresh bool
	// Write fills a folder that is not Planted.
	Write func(dir string) error
}

// forkingName is a file that marks a folder from the start of Write until it is whole.
const forkingName = "forking"

// Planted reports whether a folder holds a member, however damaged. It clears what a failed Write has left.
func Planted(fsys vfs.FS, dir string) (bool, error) {
	names, err := list(fsys, dir)
	if err != nil {
		return false, err
	}
	if !slices.Contains(names, forkingName) {
		logs, err := list(fsys, path.Join(dir, logDir))
		return len(names)+len(logs) > 0, err
	}
	if whole, err := wal.Exists(fsys, path.Join(dir, logDir)); err != nil {
		return false, err
	} else if whole {
		return true, unmark(fsys, dir)
	}
	return false, Uproot(fsys, dir)
}

// Uproot empties a member's folder, so that it is not Planted.
func Uproot(fsys vfs.FS, dir string) error {
	if err := emptySubfolders(fsys, dir); err != nil {
		return err
	}
	return vfs.Empty(fsys, dir)
}

func list(fsys vfs.FS, dir string) ([]string, error) {
	names, err := fsys.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

func emptySubfolders(fsys vfs.FS, dir string) error {
	return errors.Join(vfs.Empty(fsys, path.Join(dir, logDir)), vfs.Empty(fsys, path.Join(dir, machineDir)))
}

func mark(fsys vfs.FS, dir string) error {
	if err := emptySubfolders(fsys, dir); err != nil {
		return err
	}
	f, err := fsys.Create(path.Join(dir, forkingName))
	if err != nil {
		return err
	}
	return errors.Join(f.Close(), fsys.SyncDir(dir))
}

func unmark(fsys vfs.FS, dir string) error {
	return errors.Join(vfs.RemoveIfExists(fsys, path.Join(dir, forkingName)), fsys.SyncDir(dir))
}

// forker returns what the machine lane calls after each entry.
func (c *Core) forker() func(wal.Entry) error {
	// The floor covers all that was committed before the member joined.
	known := uint64(math.MaxUint64)
	if c.raft != nil {
		known = c.recovery.floor.index
	}
	machine, forks := c.cfg.Machine.(Forker)
	lineage := c.applier.lineage
	return func(e wal.Entry) error {
		if !forks || c.cfg.Forked == nil {
			return nil
		}
		fork := machine.Forking()
		if fork == nil {
			return nil
		}
		return c.cfg.Forked(Seed{*fork, e.Index > known, func(dir string) error { return c.writeFork(fork, e, lineage, dir) }})
	}
}

// writeFork makes the log last, since that is what marks the folder as whole.
func (c *Core) writeFork(fork *Fork, at wal.Entry, earlier Lineage, dir string) error {
	lineage, err := c.tracer().extend(earlier, at.Index)
	if err != nil {
		return err
	}
	cp, err := c.cfg.Machine.Checkpoint()
	if err != nil {
		return err
	}
	cp.Index, cp.Oldest = at.Index, min(cp.Oldest, at.Index+1)
	from, to := c.shelf(), shelf{c.cfg.FS, dir}
	if err := mark(to.fs, dir); err != nil {
		return err
	}
	for _, f := range cp.Files {
		place := vfs.Share
		if slices.Contains(fork.Growing, f.Name) {
			place = vfs.Copy
		}
		if err := place(to.fs, from.path(f.Name), to.path(f.Name), f.Size); err != nil {
			return err
		}
	}
	if err := to.save(manifest{Checkpoint: cp, term: at.Term, lineage: lineage}, nil); err != nil {
		return err
	}
	members := membership{index: at.Index, voters: slices.Sorted(slices.Values(fork.Voters))}
	state := durableState{term: at.Term, vote: c.cfg.ID, commit: at.Index, members: members}
	if err := c.log.Fork(path.Join(dir, logDir), cp.Oldest, at.Index, state.encode()); err != nil {
		return err
	}
	return unmark(to.fs, dir)
}
