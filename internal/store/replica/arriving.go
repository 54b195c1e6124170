package replica

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// On a slow link a large message takes longer than an election timeout, and the heartbeats wait
// behind it. Its bytes show that the sender lives, so they stand in for those and their answers.

// listening tells a leader that this follower is receiving from it.
type listening struct{ term uint64 }

// Arriving says that a message from a member, for any group, is slowly coming in.
func (r *Replica) Arriving(from uint64) { r.do(func(c *Core) { c.Arriving(from) }) }

// Arriving is Replica.Arriving.
func (c *Core) Arriving(from uint64) {
	c.step(func() {
		if c.leads() {
			c.noteActive(from)
		} else if from != 0 && c.leader == from {
			c.election.leaderAt = c.now
			c.send(from, listening{c.state.term})
		}
	})
}

func (l listening) deliver(c *Core, from uint64) {
	if c.leads() && l.term == c.state.term {
		c.noteActive(from)
	}
}

// noteActive counts a follower towards the leader's quorum of the living. A heartbeat's answer would
// have the large message sent again, so this is a rejection that the library finds out of date.
func (c *Core) noteActive(follower uint64) {
	var stale uint64
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		if id == follower && pr.State != tracker.StateReplicate {
			stale = pr.Next
		}
	})
	// It fails only for a stranger.
	_ = c.raft.Step(&pb.Message{Type: pb.MsgAppResp.Enum(), From: &follower, To: &c.cfg.ID, Term: new(c.state.term), Index: &stale, Reject: new(true)})
}
