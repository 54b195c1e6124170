package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// With entries waiting and no commit for this long, a quorum cannot write.
	stallAfter = 2 * second
	// A follower repeats the leader's refusal for this long.
	refusalLasts = 3
)

type admission struct {
	// movedAt is when the commit index last rose or had nothing to rise to.
	movedAt ticks
	// refusal is what the leader last answered to a forwarded proposal.
	refusal      error
	refusalUntil ticks
	// held is what the leader has gathered for its next round.
	held      []*pb.Entry
	heldBytes int64
	heldAt    ticks
}

// Propose is Replica.Propose.
func (c *Core) Propose(data []byte) (err error) {
	err = ErrNoLeader // in case the step is cut short
	c.step(func() { err = c.propose(data) })
	return err
}

func (c *Core) propose(data []byte) error {
	err := c.checkRoom(data)
	switch a := &c.admission; {
	case err != nil:
		c.counts.Refused++
	case c.leads():
		if len(a.held) == 0 {
			a.heldAt = c.now
		}
		a.held, a.heldBytes = append(a.held, &pb.Entry{Data: data}), a.heldBytes+int64(len(data))
	default:
		err = c.raft.Propose(data)
	}
	return err
}

// startRound gives Raft the held proposals, once all before them are committed or on
// this disk. A round costs a sync and two packets at each member whatever its size, so
// rounds should grow as the disks slow down, but need not wait for the network. A long
// round is not waited for.
func (c *Core) startRound() bool {
	a := &c.admission
	underWay := c.commit < c.end.index && c.writer.unsavedBytes() > 0
	if len(a.held) == 0 || underWay && a.heldBytes < int64(c.batchBytes()) && c.now-a.heldAt < 2 {
		return false
	}
	if c.leads() {
		// It drops them if it is handing over, and the new term tells the proposers.
		_ = c.raft.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: &c.cfg.ID, Entries: a.held})
	}
	a.held, a.heldBytes = nil, 0
	return true
}

func (c *Core) checkRoom(data []byte) error {
	switch {
	case len(data) == 0 || len(data) > MaxEntryBytes:
		return ErrTooLarge
	case c.writer.err != nil:
		return ErrDisk
	case c.leader == 0 || c.stalled():
		return ErrNoLeader
	case c.Backlog() > c.cfg.MaxBacklogBytes:
		return ErrOverloaded
	case c.now < c.admission.refusalUntil:
		return c.admission.refusal
	}
	return nil
}

func (c *Core) stalled() bool {
	return c.commit < c.end.index && c.now-c.admission.movedAt > stallAfter
}

// Backlog is the size of the entries that the Machine has yet to apply.
func (c *Core) Backlog() int64 {
	return c.admission.heldBytes + c.writer.unsavedBytes() + c.log.BytesFrom(c.applier.applied+1)
}

// proposeFor takes a follower's proposals, and tells it if they are refused.
func (c *Core) proposeFor(follower uint64, entries []*pb.Entry) {
	for _, e := range entries {
		if !c.leads() {
			return // the follower is about to hear of a new term
		}
		if err := c.propose(e.GetData()); err != nil {
			c.send(follower, refusal{err})
		}
	}
}

func (r refusal) deliver(c *Core, from uint64) {
	if from == c.leader {
		c.admission.refusal, c.admission.refusalUntil = r.reason, c.now+refusalLasts
	}
}
