package replica

import (
	"errors"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/store/wal"
)

// A member whose disk is full cannot save or apply the entries that would let it expire its history. So it asks the leader what
// has expired. It deletes that much, and goes on from a peer's checkpoint. If that is all of its log, it gets a snapshot.

// fullPatience spares a member the copy, if its disk is full only for a moment.
const fullPatience = 3 * second

// shortage is the state of a member whose disk is full.
type shortage struct {
	// since and last bound the present spell of failed writes.
	since, last ticks
	// expired is the leader's last entry that is so.
	expired uint64
	// unapplied is the commit index as of when the Machine last ran out of room, and cause its error.
	unapplied uint64
	cause     error
}

// diskFull gives the sender's last entry, saved or not, and expiredTo answers it.
type (
	diskFull  uint64
	expiredTo uint64
)

func (c *Core) tickFull() {
	c.noteFull(c.writer.err)
	c.noteFull(c.applier.err)
}

func (c *Core) noteFull(err error) {
	if !vfs.IsFull(err) {
		return
	}
	s := &c.writer.shortage
	if c.now-s.last > fullPatience {
		s.since = c.now
	}
	if s.last = c.now; c.now-s.since >= fullPatience && c.leader != 0 && !c.leads() {
		s.since = c.now
		c.send(c.leader, diskFull(c.end.index))
	}
}

// deliver goes by the checkpoint. The log's oldest segment may have more that has expired than the sender can hold.
func (end diskFull) deliver(c *Core, from uint64) {
	expired := min(max(c.applier.saved.Oldest, 1)-1, c.state.commit)
	switch term, known := c.log.Term(expired); {
	case !c.leads() || !known:
	case uint64(end) < expired:
		snapshot := newSnapshot(position{term, expired}, c.state.members)
		c.send(from, raftMessage{&pb.Message{Type: pb.MsgSnap.Enum(), Term: new(c.state.term), Snapshot: snapshot}})
	case c.fitWithout(from):
		c.send(from, expiredTo(expired))
	}
}

// fitWithout reports whether most voters are ready, and so have checkpoints, even if one gives its own up.
func (c *Core) fitWithout(absent uint64) bool {
	fit := 1
	for _, id := range c.state.members.voters {
		if id != absent && c.isFit(id) {
			fit++
		}
	}
	return c.ready() && fit >= c.state.members.quorum()
}

func (index expiredTo) deliver(c *Core, from uint64) {
	expired := min(uint64(index), c.state.commit)
	if from == c.leader && c.log.CanDrop(expired+1) {
		c.writer.shortage.expired = expired
	}
}

func (c *Core) noteMachineFull(err error) {
	if s := &c.writer.shortage; vfs.IsFull(err) {
		s.unapplied, s.cause = c.state.commit, err
	}
}

// roomIsTheMachines reports whether the log must not grow. A Machine that goes back to its checkpoint
// frees room that it will need again. If the log took that each time, no expiry would ever be reached.
func (c *Core) roomIsTheMachines() bool {
	a, w := &c.applier, &c.writer
	if a.applied >= min(w.shortage.unapplied, c.state.commit) {
		w.shortage.unapplied = 0
		return false
	}
	replays := a.outdated == nil && a.fault == nil && !a.damaged && !c.lacksCheckpoint() && !c.awaitsCopy()
	return replays && len(w.next.entries) > 0 && !w.restarting()
}

// forsaken returns the entry before which a full disk has the log dropped, whatever the checkpoint needs, or 0.
func (c *Core) forsaken() uint64 {
	s := &c.writer.shortage
	expired := min(s.expired, c.state.commit)
	if s.expired = 0; expired == 0 {
		return 0
	}
	c.applier.mustClose, c.applier.openAt = true, c.now+reopenAfter
	return expired + 1
}

// makesRoom reports whether a message is worth taking though the disk is full.
func (c *Core) makesRoom(m *pb.Message) bool {
	return m.GetType() == pb.MsgSnap && vfs.IsFull(c.writer.err) && len(c.writer.next.then) <= maxWaitingAcks
}

// restartLog deletes the committed entries first if there is no other room.
func restartLog(log *wal.Log, at position, commit uint64) error {
	if err := log.Reset(at.index, at.term); !vfs.IsFull(err) || !log.CanDrop(commit+1) {
		return err
	}
	trash, err := log.Drop(commit + 1)
	if err := errors.Join(err, trash.Close()); err != nil {
		return err
	}
	return log.Reset(at.index, at.term)
}

// shedCheckpoint deletes one that the log has left behind. A peer's would replace it only once the log is current.
func (c *Core) shedCheckpoint() {
	a := &c.applier
	if first, _ := c.log.Bounds(); a.saved.Index > 0 && !a.saved.suits(first) && !a.damaged {
		c.discardMachine()
	}
}
