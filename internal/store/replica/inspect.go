package replica

import (
	"iter"
	"path"

	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/store/wal"
)

// Stored is what can be read of a member's folder.
type Stored struct {
	// Checkpoint is zero if there is none, or it is damaged.
	Checkpoint Checkpoint
	// Log is nil if there is none, or it cannot be opened.
	Log *wal.Log
	// Members counts the group's, or is 0 if that is unknown.
	Members int
}

// Inspect changes nothing, so another process may be using the folder.
func Inspect(fsys vfs.FS, dir string) (s Stored) {
	fsys = vfs.ReadOnly(fsys)
	if m, err := (shelf{fsys, dir}).read(); err == nil {
		s.Checkpoint = m.Checkpoint
	}
	log, err := wal.Open(fsys, path.Join(dir, logDir), wal.Options{Oldest: s.Checkpoint.Oldest})
	if err != nil {
		return s
	}
	s.Log = log
	if state, err := decodeState(log.State()); err == nil {
		s.Members = len(state.members.all())
	}
	return s
}

// Close releases the log.
func (s Stored) Close() {
	if s.Log != nil {
		_ = s.Log.Close() // Nothing was written.
	}
}

// ProposalsAfter yields the data of the entries after an index, as far as they can be read. log may be nil.
func ProposalsAfter(log *wal.Log, index uint64) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if log == nil {
			return
		}
		first, _ := log.Bounds()
		for at := max(first, index+1); yieldProposal(log, at, yield); {
			at++
		}
	}
}

// ProposalsBackFrom is ProposalsAfter, from an index or the log's end towards its start.
func ProposalsBackFrom(log *wal.Log, index uint64) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if log == nil {
			return
		}
		_, last := log.Bounds()
		for at := min(last, index); yieldProposal(log, at, yield); {
			at--
		}
	}
}

func yieldProposal(log *wal.Log, index uint64, yield func([]byte) bool) (more bool) {
	if first, last := log.Bounds(); index < first || index > last {
		return false
	}
	entries, err := log.Entries(index, index+1, 0)
	return err == nil && (!isProposal(entries[0]) || yield(entries[0].Data))
}
