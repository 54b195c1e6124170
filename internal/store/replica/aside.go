package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"path"

	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/store/wal"
)

// What an override gives up may be the last copy of something that was acknowledged. So it is not
// deleted, but moved to a folder beside the member's, where it also outlasts a move of the group.

// asideDir is the same for all that one recovery gives up.
func (c *Core) asideDir() string {
	if c.trust.aside == "" {
		c.trust.aside = fmt.Sprintf("%s.aside-%08x", path.Clean(c.cfg.Dir), c.rand.Uint32())
	}
	return c.trust.aside
}

// keeper returns what a log job must run before it drops the entries from an index on.
func (c *Core) keeper(from uint64) func() error {
	dir := c.asideDir()
	return func() error {
		if c.log.Damage() == nil && !c.tracer().mayHoldData(from) {
			return nil
		}
		if err := c.log.SetAside(path.Join(dir, logDir), from); err != nil {
			return err
		}
		c.cfg.Logger.Warn("the shard goes on without entries that may have been acknowledged; they are set aside", "from_entry", max(from, 1), "folder", dir)
		return nil
	}
}

// SetAside keeps the log of a member whose folder is about to be deleted, and returns where. It may be repeated.
func SetAside(fsys vfs.FS, dir string) (string, error) {
	aside := path.Clean(dir) + ".aside-upgrade"
	return aside, wal.SetAside(fsys, path.Join(dir, logDir), path.Join(aside, logDir))
}

func keepNothing() error { return nil }

// keeperFor returns what must run before a batch is saved.
func (c *Core) keeperFor(b *batch) func() error {
	if b.restart != nil && c.unproven() {
		return c.keeper(1)
	}
	return c.overriddenKeeper(b)
}

// overriddenKeeper keeps what a batch replaces. Raft replaces only entries that were
// never committed, unless an override lies between their term and the new ones'.
func (c *Core) overriddenKeeper(b *batch) func() error {
	var by position
	if b.restart != nil {
		by = position{b.restart.term, c.state.commit + 1}
	} else if len(b.entries) > 0 {
		by = position{b.entries[0].Term, b.entries[0].Index}
	}
	if own, held := c.log.Term(by.index); held && overrides(by.term, own) {
		return c.keeper(by.index)
	}
	return keepNothing
}

// mayHoldData reports whether the log is not known to have only housekeeping from an index on.
func (t tracer) mayHoldData(from uint64) bool {
	first, last := t.log.Bounds()
	l, err := t.extend(Lineage{through: max(from, first) - 1}, last)
	return err != nil || l.lastData > 0
}

// setAside moves the checkpoint to another folder. The manifest goes last, or a crash would leave files that nothing names.
func (s shelf) setAside(dir string) error {
	to := shelf{s.fs, dir}
	names, err := s.fs.List(s.path(""))
	if err := errors.Join(err, s.fs.MkdirAll(to.path(""))); err != nil {
		return err
	}
	for _, name := range names {
		if err := s.fs.Rename(s.path(name), to.path(name)); err != nil {
			return err
		}
	}
	if err := s.fs.SyncDir(to.path("")); err != nil {
		return err
	}
	if err := s.fs.Rename(s.manifestPath(), to.manifestPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return s.fs.SyncDir(dir)
}
