package node

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/cluster/transport"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

const (
	// savingFile holds a savingMark, as of each shard's first event, rules or retirement in the last run that saved any.
	savingFile = "saving"
	// birthFile is empty and is written once, so its vfs.Birth changes only if it is copied. The
	// folder's own would not, since a restore may only empty that.
	birthFile = "birth"
	// An entry that is older than lateAfter marks the folder only until a fresh one does.
	lateAfter = time.Second
)

// savingMark says when the node last began to save events.
type savingMark struct {
	since atomic.Int64
	// runs are those on disk.
	runs atomic.Pointer[placement.Runs]
	// restoredAt is the version of the roster under which the folder first saved events after it was unpacked, or 0.
	restoredAt atomic.Uint64
	// unpacked says that it has saved none since then.
	unpacked bool
	// last says when each shard last began to save.
	last atomic.Pointer[map[int]save]
	mu   sync.Mutex
	// current says that this run is among the runs, and late that since is of an old entry.
	current, late bool
}

// save is the first of a run.
type save struct {
	Time  int64
	Run   uint32
	Entry replica.Landmark
}

func (s *savingMark) read(cfg *Config) {
	var since, recorded int64
	var restoredAt uint64
	var runs, last []byte
	text, _ := vfs.ReadSealed(cfg.FS, path.Join(cfg.Dir, savingFile)) // Without it no roster is doubted.
	_, _ = fmt.Sscan(string(text), &since, &recorded, &restoredAt, &runs, &last)
	s.last.Store(&map[int]save{})
	_ = json.Unmarshal(last, s.last.Load()) // An earlier release noted none.
	s.runs.Store(new(placement.Runs))
	_, unused := vfs.ReadFile(cfg.FS, path.Join(cfg.Dir, rosterFiles[0]))
	if json.Unmarshal(runs, s.runs.Load()) != nil && unused == nil {
		// An earlier release named none. Every copy of its folder gives them the same name.
		s.runs.Store(new(placement.Runs{}.With(0)))
	}
	s.since.Store(since)
	born := vfs.Birth(cfg.FS, path.Join(cfg.Dir, birthFile))
	if s.unpacked = born != 0 && recorded != 0 && born != recorded; !s.unpacked {
		s.restoredAt.Store(restoredAt)
	}
}

func (s *savingMark) write(cfg *Config, shard int, at int64, entry replica.Landmark) error {
	birth := path.Join(cfg.Dir, birthFile)
	if _, err := vfs.ReadFile(cfg.FS, birth); err != nil {
		if err := vfs.WriteFile(cfg.FS, birth, nil); err != nil {
			return err
		}
	}
	runs, last := *s.runs.Load(), maps.Clone(*s.last.Load())
	if !s.current {
		runs = runs.With(rand.Uint32())
	}
	last[shard] = save{at, runs.Latest[len(runs.Latest)-1], entry}
	listed, _ := json.Marshal(runs) // Numbers always encode.
	byShard, _ := json.Marshal(last)
	text := fmt.Appendf(nil, "%d %d %d %s %s", s.since.Load(), vfs.Birth(cfg.FS, birth), s.restoredAt.Load(), listed, byShard)
	err := vfs.WriteFile(cfg.FS, path.Join(cfg.Dir, savingFile), vfs.Seal(text))
	if err == nil {
		s.runs.Store(&runs)
		s.last.Store(&last)
		s.current = true
	}
	return err
}

// apart reports whether a node with that version of the roster may have saved events after the cluster grew.
func (s *savingMark) apart(version uint64, grown int64, known placement.Runs) bool {
	return s.since.Load() > grown || s.undated(version, grown) || known.Lack(*s.runs.Load())
}

// undated reports whether the node has saved since a restore, and its clock is too early to say when. That
// it was restored is no sign by itself, since the whole cluster may have been, long before it grew.
// Nor is a clock that has gone back since the save.
func (s *savingMark) undated(version uint64, grown int64) bool {
	now := time.Now().UnixNano()
	return s.restoredAt.Load() == version && s.since.Load() <= now && now < grown
}

// shardsApart lists the shards that may have saved the events which make the node apart.
func (s *savingMark) shardsApart(version uint64, grown int64, known placement.Runs) (shards []int) {
	unknown := known.Lack(*s.runs.Load())
	for shard, last := range *s.last.Load() {
		if last.Time > grown || s.undated(version, grown) || unknown && !slices.Contains(known.Latest, last.Run) {
			shards = append(shards, shard)
		}
	}
	return shards
}

const askRuns = transport.Method[none, placement.Runs]("runs")

func (n *Node) tellRuns(context.Context, none) (placement.Runs, error) {
	return *n.saving.runs.Load(), nil
}

// gatherRuns returns those of the node, of the members that are in touch, and of some that have left.
func (n *Node) gatherRuns(ctx context.Context) map[uint64]placement.Runs {
	ctx, cancel := context.WithTimeout(ctx, quickWait)
	defer cancel()
	v := n.view.Load()
	members, all := v.roster.Members, v.roster.Departed()
	for i, runs := range inParallel(len(members), func(i int) (runs placement.Runs) {
		if p := v.peers[members[i].ID]; p == nil || p.link.State().Lively {
			runs, _ = askRuns.Call(ctx, n.calls, members[i].Address, false) // Its clock must then do.
		}
		return runs
	}) {
		if runs.Count > 0 {
			all[members[i].ID] = runs
		}
	}
	return all
}

// noteSaving sees the entries that are applied once a replica has caught up.
func (h *held) noteSaving(o *shard.Outcome) {
	if h.noted.Load() || !o.Ordered && !slices.ContainsFunc(o.Results, func(r track.Result) bool { return r.Status == track.Saved }) {
		return
	}
	now := time.Now().UnixNano()
	at := now
	if !h.Leads() {
		at = arrivalOf(o, now)
	}
	late := time.Duration(now-at) > lateAfter
	if late && h.notedLate.Load() {
		return
	}
	s, entry := &h.n.saving, h.Replica.Landmark(o.Index)
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.current || s.late && at > s.since.Load() {
		s.since.Store(at)
		s.late = late
		if s.unpacked {
			s.restoredAt.Store(h.n.view.Load().rosterVersion())
		}
	}
	// After a failure the next entry tries again.
	if s.write(&h.n.cfg, h.shard, at, entry) == nil {
		h.noted.Store(!late)
		h.notedLate.Store(late)
	}
}

// hasSaved reports whether a replica has saved anything since it caught up.
func (v *view) hasSaved() bool {
	return slices.ContainsFunc(v.held, func(h *held) bool { return h != nil && h.noted.Load() })
}

// arrivalOf dates an entry. A follower that was frozen applies it long after the cluster saved it.
func arrivalOf(o *shard.Outcome, now int64) (at int64) {
	for i := range o.Frames {
		at = max(at, cmp.Or(o.Frames[i].Measured.Arrived, now))
	}
	if o.Ordered {
		return now
	}
	return min(at, now)
}
