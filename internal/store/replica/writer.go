package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/store/wal"
)

const (
	retryWriteAfter = second / 20
	maxWaitingAcks  = 4 * maxInflight
)

// batch is all that Raft has asked to save since the last write began.
type batch struct {
	saveState bool
	// restart, if set, empties the log so that it continues from there.
	restart *position
	entries []wal.Entry
	bytes   int64
	// then is delivered once the batch is durable.
	then []*pb.Message
}

func (b *batch) hasWork() bool { return b.saveState || b.restart != nil || len(b.entries) > 0 }

// add puts a later batch on top of b.
func (b *batch) add(later batch) {
	if later.restart != nil {
		b.restart, b.entries, b.bytes = later.restart, nil, 0
	}
	if len(b.entries) > 0 && len(later.entries) > 0 {
		b.entries = b.entries[:max(later.entries[0].Index, b.entries[0].Index)-b.entries[0].Index]
	}
	b.saveState = b.saveState || later.saveState
	b.entries = append(b.entries, later.entries...)
	b.bytes += later.bytes
	b.then = append(b.then, later.then...)
}

// writer feeds the log lane. While one batch is being synced the next gathers,
// which is all that group commit takes.
type writer struct {
	current, next batch
	startedAt     ticks
	// err is why the last write failed. It is tried again until it works.
	err      error
	retryAt  ticks
	shortage shortage
}

func (w *writer) unsavedBytes() int64 { return w.current.bytes + w.next.bytes }
func (w *writer) savingState() bool   { return w.current.saveState || w.next.saveState }
func (w *writer) restarting() bool    { return w.current.restart != nil || w.next.restart != nil }

func (c *Core) writerIsFull() bool {
	w := &c.writer
	return w.err != nil || w.unsavedBytes() > c.cfg.MaxBacklogBytes || len(w.next.then) > maxWaitingAcks
}

func (c *Core) queueWrite(m *pb.Message) {
	var b batch
	if c.commit >= c.end.index {
		c.admission.movedAt = c.now
	}
	if snap := m.GetSnapshot(); !raft.IsEmptySnap(snap) {
		r := varint.NewReader(snap.GetData())
		c.end, c.state.members = snapshotPosition(snap), readMembership(&r)
		b.restart, b.saveState, c.applier.mustClose = new(c.end), true, true
	}
	for _, e := range m.GetEntries() {
		b.entries = append(b.entries, stored(e))
		b.bytes += int64(len(e.GetData()))
		c.end = position{e.GetTerm(), e.GetIndex()}
		if e.GetType() == pb.EntryConfChange {
			c.early.lastChange = e.GetIndex()
		}
	}
	c.earnRefill(2 * b.bytes)
	c.writer.next.add(b)
	c.afterWrite(m.GetResponses())
}

// afterWrite delivers messages once all that was queued before them is durable.
func (c *Core) afterWrite(messages []*pb.Message) {
	switch w := &c.writer; {
	case w.next.hasWork():
		w.next.then = append(w.next.then, messages...)
	case w.current.hasWork():
		w.current.then = append(w.current.then, messages...)
	default:
		for _, m := range messages {
			c.route(m)
		}
	}
}

func (c *Core) nextWrite() *Job {
	w := &c.writer
	switch {
	case c.now < w.retryAt:
		return nil
	case c.repair.mayCut || c.repair.wipe:
		return c.repairJob()
	case c.mending.copies != nil:
		return c.mendLogJob()
	case c.repair.unsaved:
		return c.saveDamageJob()
	case c.raft == nil:
		return nil
	case c.upkeep.mustRelink && !w.restarting():
		return c.relinkJob()
	}
	// Dropping goes first because it may make room, but must not starve writes.
	if job := c.dropJob(); job != nil {
		return job
	}
	if c.roomIsTheMachines() {
		c.noteWrite(w.shortage.cause)
	} else if w.next.hasWork() {
		return c.writeJob()
	}
	return nil
}

func (c *Core) writeJob() *Job {
	w := &c.writer
	w.current, w.next, w.startedAt = w.next, batch{}, c.now
	b, state, boot, keep := w.current, c.state, c.boot, c.keeperFor(&w.current)
	recordRestore := c.restoreRecorder()
	return &Job{
		run: func() error {
			recordRestore()
			if err := keep(); err != nil {
				return err
			}
			return save(c.log, b, state)
		},
		done: func(err error) {
			b, w.current = w.current, batch{}
			switch c.noteWrite(err); {
			case boot != c.boot:
			case err != nil:
				b.add(w.next)
				w.next = b
			default:
				c.noteSaved(b)
			}
		},
	}
}

func save(log *wal.Log, b batch, state durableState) error {
	if b.saveState {
		if err := log.SaveState(state.encode()); err != nil {
			return err
		}
	}
	if b.restart != nil {
		if err := restartLog(log, *b.restart, state.commit); err != nil {
			return err
		}
	}
	return log.Append(b.entries)
}

func (c *Core) noteWrite(err error) {
	w := &c.writer
	if err != nil && w.err == nil {
		c.cfg.Logger.Warn("cannot write the log; refusing until it works again", "error", err)
	} else if err == nil && w.err != nil {
		c.cfg.Logger.Info("the log can be written again")
	}
	if w.err = err; err != nil {
		w.retryAt = c.now + retryWriteAfter
	}
	if vfs.IsFull(err) {
		c.shedCheckpoint()
	}
}

func (c *Core) noteSaved(b batch) {
	if b.restart != nil {
		c.state.commit = b.restart.index
	}
	c.checkWhole()
	for _, m := range b.then {
		c.route(m)
	}
	if n := len(b.entries); n > 0 {
		c.announceSaved(position{b.entries[n-1].Term, b.entries[n-1].Index})
		c.inferCommit()
	}
}

// dropJob drops the segments that nobody needs any more.
func (c *Core) dropJob() *Job {
	u := &c.upkeep
	if c.now < u.dropAt || c.writer.restarting() {
		return nil
	}
	u.dropAt = c.now + second/10
	keep := c.forsaken()
	forsakes := keep > 0
	if !forsakes && (c.applier.open || vfs.IsFull(c.applier.err)) {
		keep = c.oldestWanted()
	}
	if !c.log.CanDrop(keep) {
		return nil
	}
	state := c.state
	var trash vfs.Trash
	return &Job{
		run: func() (err error) {
			// The members must be saved before the entries that changed them go.
			if err = c.log.SaveState(state.encode()); err == nil {
				trash, err = c.log.Drop(keep)
			}
			return err
		},
		done: func(err error) {
			if forsakes {
				c.shedCheckpoint()
			}
			if u.trash = append(u.trash, trash...); err != nil {
				c.cfg.Logger.Warn("cannot drop old history", "error", err)
				u.dropAt = c.now + second
			}
		},
	}
}

// oldestWanted is the oldest entry to keep. A leader keeps a little extra for
// a follower that is catching up, which would otherwise have to start again.
func (c *Core) oldestWanted() uint64 {
	oldest := min(c.applier.saved.Oldest, c.state.commit+1)
	if !c.leads() || c.writer.err != nil {
		return oldest
	}
	needed := c.log.BytesFrom(oldest)
	limit := needed + max(needed/4, 2*c.cfg.SegmentBytes)
	keep := []uint64{oldest}
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		if p := c.peers[id]; p != nil && c.now-p.heardAt < second && c.log.BytesFrom(pr.Match+1) <= limit {
			keep = append(keep, pr.Match+1)
		}
	})
	return slices.Min(keep)
}
