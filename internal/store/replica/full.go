package replica

import (
	"errors"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/store/wal"
)

// A member whose disk is full cannot save the entries that would let it expire its history. So it tells
// the leader where its log ends. Once all of that has expired, the leader has it start again from what is kept.

// diskFull gives the sender's last entry, saved or not.
type diskFull uint64

func (c *Core) tickFull() {
	if c.now%second == 0 && vfs.IsFull(c.writer.err) && c.leader != 0 && !c.leads() {
		c.send(c.leader, diskFull(c.end.index))
	}
}

// deliver goes by the checkpoint. The log's oldest segment may have more that has expired than the sender can hold.
func (end diskFull) deliver(c *Core, from uint64) {
	expired := min(max(c.applier.saved.Oldest, 1)-1, c.state.commit)
	if term, known := c.log.Term(expired); c.leads() && known && uint64(end) < expired {
		snapshot := newSnapshot(position{term, expired}, c.state.members)
		c.send(from, raftMessage{&pb.Message{Type: pb.MsgSnap.Enum(), Term: new(c.state.term), Snapshot: snapshot}})
	}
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
	if first, _ := c.log.Bounds(); a.saved.Index > 0 && a.saved.Index+1 < first && !a.damaged {
		c.discardMachine()
	}
}
