package node

import (
	"fmt"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

const (
	// savingFile holds a savingMark, as of the first event of the last run that saved any.
	savingFile = "saving"
	// birthFile is empty and is written once, so its vfs.Birth changes only if it is copied. The
	// folder's own would not, since a restore may only empty that.
	birthFile = "birth"
)

// savingMark says when the node last began to save events.
type savingMark struct {
	since atomic.Int64
	// restoredAt is the version of the roster under which the folder first saved events after it was unpacked, or 0.
	restoredAt atomic.Uint64
	// unpacked says that it has saved none since then.
	unpacked bool
	mu       sync.Mutex
	// current says that it is of this run.
	current atomic.Bool
}

func (s *savingMark) read(cfg *Config) {
	var since, recorded int64
	var restoredAt uint64
	text, _ := vfs.ReadSealed(cfg.FS, path.Join(cfg.Dir, savingFile)) // Without it no roster is doubted.
	_, _ = fmt.Sscan(string(text), &since, &recorded, &restoredAt)
	s.since.Store(since)
	born := vfs.Birth(cfg.FS, path.Join(cfg.Dir, birthFile))
	if s.unpacked = born != 0 && recorded != 0 && born != recorded; !s.unpacked {
		s.restoredAt.Store(restoredAt)
	}
}

func (s *savingMark) write(cfg *Config) error {
	birth := path.Join(cfg.Dir, birthFile)
	if _, err := vfs.ReadFile(cfg.FS, birth); err != nil {
		if err := vfs.WriteFile(cfg.FS, birth, nil); err != nil {
			return err
		}
	}
	text := fmt.Append(nil, s.since.Load(), vfs.Birth(cfg.FS, birth), s.restoredAt.Load())
	return vfs.WriteFile(cfg.FS, path.Join(cfg.Dir, savingFile), vfs.Seal(text))
}

// apart reports whether a node with that version of the roster may have saved events after the cluster grew.
func (s *savingMark) apart(version uint64, grown int64) bool {
	return s.since.Load() > grown || s.restoredAt.Load() == version
}

// noteSaving sees the entries that are applied once a replica has caught up.
func (n *Node) noteSaving(o *shard.Outcome) {
	s := &n.saving
	if s.current.Load() || !slices.ContainsFunc(o.Results, func(r track.Result) bool { return r.Status == track.Saved }) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current.Load() {
		return
	}
	s.since.Store(time.Now().UnixNano())
	if s.unpacked {
		s.restoredAt.Store(n.view.Load().rosterVersion())
	}
	// After a failure the next entry tries again.
	s.current.Store(s.write(&n.cfg) == nil)
}
