package replica

import (
	"path"
	"slices"
	"strconv"

	"github.com/skewmon/skewmon/internal/store/vfs"
)

// An old copy of a folder has the same bytes as a folder that has lagged. But a member writes down
// when its folder was made, and one that was unpacked from an archive was made later. If that is true of
// most members and not of all, it is no restore of the group, and what only those had saved may be gone.

// birthFile holds the folder's vfs.Birth, as of when the member was last ready.
const birthFile = "birth"

// restoredFile holds the folder's vfs.Birth if, as a copy, it has joined a group of which no member had kept its own.
// Members become ready one by one, and after a power cut the first would otherwise take the rest for old copies.
const restoredFile = "restored"

// No folder was born at adoptedBirth, so a member that AdoptCopy has made knows that it has been put back.
const unknownBirth, adoptedBirth = "0", "1"

// origin is what a member knows of its folder, or 0.
type origin byte

const (
	// original is a folder in which the member has been ready, and unpacked a copy of one.
	original origin = iota + 1
	unpacked
)

// birth is the state behind origin.
type birth struct {
	origin origin
	// unwritten is what birthFile should hold and does not, or nil.
	unwritten []byte
	writeAt   ticks
	// restored is what restoredFile should hold and does not, or nil.
	restored []byte
}

func (c *Core) readBirth() {
	born := vfs.Birth(c.cfg.FS, c.cfg.Dir)
	if born == 0 {
		// The file's own time then serves as the stamp.
		if c.cfg.stamp() == 0 {
			c.birth.unwritten = []byte(unknownBirth)
		}
		return
	}
	actual := strconv.AppendInt(nil, born, 10)
	switch recorded, err := vfs.ReadSealed(c.cfg.FS, path.Join(c.cfg.Dir, birthFile)); {
	case err == nil && string(recorded) == string(actual):
		c.birth = birth{origin: original}
	case err != nil, string(recorded) == unknownBirth, c.wasRestoredAt(actual):
		c.birth = birth{unwritten: actual}
	default:
		c.birth = birth{origin: unpacked, unwritten: actual}
	}
}

func (c *Core) wasRestoredAt(born []byte) bool {
	recorded, err := vfs.ReadSealed(c.cfg.FS, path.Join(c.cfg.Dir, restoredFile))
	return err == nil && string(recorded) == string(born)
}

// noteRestore is for a member that joins. If the whole group is restored, its folder has from now on all that it acknowledges.
func (c *Core) noteRestore(reports []*report) {
	if b := &c.birth; b.origin == unpacked && !anyKept(reports) {
		b.origin, b.restored = 0, b.unwritten
	}
}

// restoreRecorder returns what precedes a write of the log. So a quorum has restoredFile before any member is ready.
func (c *Core) restoreRecorder() func() {
	born, cfg := c.birth.restored, c.cfg
	if c.birth.restored = nil; born == nil {
		return func() {}
	}
	// Its lack can only make the group wait.
	return func() { _ = vfs.WriteFile(cfg.FS, path.Join(cfg.Dir, restoredFile), vfs.Seal(slices.Clone(born))) }
}

// AsAdopted reports whether a member that is not running was made by AdoptCopy, and has logged no proposal since.
func AsAdopted(cfg Config) bool {
	if recorded, _ := vfs.ReadSealed(cfg.FS, path.Join(cfg.Dir, birthFile)); string(recorded) != adoptedBirth {
		return false
	}
	// That file stays under a release or a file system that knows no births.
	c, err := NewCore(cfg, 0)
	if err != nil {
		return false // Its start will report that.
	}
	defer func() { _ = c.Close() }()
	first, err := c.tracer().firstProposal(c.state.members.index+1, c.savedEnd().index)
	return err == nil && first.Index == 0
}

func (c *Core) birthJob() *Job {
	b := &c.birth
	if b.unwritten == nil || c.now < b.writeAt || !c.ready() {
		return nil
	}
	if string(b.unwritten) != unknownBirth {
		b.origin = original
	}
	data := vfs.Seal(append([]byte(nil), b.unwritten...))
	return &Job{
		run: func() error { return vfs.WriteFile(c.cfg.FS, path.Join(c.cfg.Dir, birthFile), data) },
		done: func(err error) {
			if b.writeAt = c.now + second; err == nil {
				b.unwritten = nil
			}
		},
	}
}

// putBack counts the members that have been put back to a copy. An unpacked one counts only if another has kept its own data.
func putBack(reports []*report) (count int) {
	kept := anyKept(reports)
	for _, r := range reports {
		if kept && r.lost != unknownEnd && r.origin == unpacked || r.belowMark(reports) {
			count++
		}
	}
	return count
}

func anyKept(reports []*report) bool {
	return slices.ContainsFunc(reports, func(r *report) bool { return r.lost != unknownEnd && r.origin == original })
}

const mostPutBack = "most members have been emptied or put back to copies, so saved events may be missing from the rest; " +
	"give one its own folder back, or accept that with `skewmon trust-disk`"
