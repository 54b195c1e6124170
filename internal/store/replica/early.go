package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"
)

// Among three voters, an entry of the leader's own term is committed as soon as the leader
// and one follower have it on disk. So the leader says how far its disk has got, and a
// follower sees the commit a round trip before the leader could tell it.

// leaderSaved says that the leader of a term has its entries up to an index on disk.
type leaderSaved position

// earlyCommit is what a member knows of the leader's disk.
type earlyCommit struct {
	// saved is the newest position that a leader has announced, be it this member or another.
	saved position
	// lastChange is the newest entry that changes the members.
	lastChange uint64
}

// announceSaved tells the followers of a write, if the leader and any one of them are a quorum.
func (c *Core) announceSaved(end position) {
	m := &c.state.members
	settled := c.committedInTerm() && c.early.lastChange <= c.state.commit
	if !c.leads() || !settled || end.term != c.state.term || end.index <= c.commit || len(m.voters) > 3 || !m.votes(c.cfg.ID) {
		return
	}
	c.early.saved = end
	for _, id := range m.voters {
		if id != c.cfg.ID {
			c.send(id, leaderSaved(end))
		}
	}
}

// repeatsCommit notes an outgoing append, and reports whether it only tells of a new commit which the follower
// will infer. One with no news is a probe, and must go. If an announcement is lost, the next heartbeat makes up for it.
func (c *Core) repeatsCommit(m *pb.Message) bool {
	p, saved := c.peers[m.GetTo()], c.early.saved
	if m.GetType() != pb.MsgApp || p == nil || m.GetCommit() == p.toldCommit {
		return false
	}
	p.toldCommit = m.GetCommit()
	return len(m.GetEntries()) == 0 && saved.term == m.GetTerm() && m.GetCommit() <= min(saved.index, m.GetIndex()) && c.state.members.votes(m.GetTo())
}

func (s leaderSaved) deliver(c *Core, from uint64) {
	if c.raft != nil && from == c.leader && s.term == c.state.term && c.early.saved.before(position(s)) {
		c.early.saved = position(s)
		c.inferCommit()
	}
}

// inferCommit commits what both the leader and this follower have on disk.
func (c *Core) inferCommit() {
	both := position{c.early.saved.term, min(c.early.saved.index, c.election.acked)}
	if c.leader == 0 || c.leads() || both.term != c.state.term || both.index <= c.commit {
		return
	}
	// An entry of an earlier term can still be overruled, however many hold it.
	if term, ok := c.log.Term(both.index); !ok || term != both.term {
		return
	}
	_ = c.raft.Step(&pb.Message{ // only proposals can fail
		Type: pb.MsgApp.Enum(), From: new(c.leader), To: &c.cfg.ID, Term: &both.term,
		LogTerm: &both.term, Index: &both.index, Commit: &both.index,
	})
}

// readIndex raises the commit index that a leader gives to a barrier, since a follower may
// have acknowledged more than the leader yet knows to be committed.
func (c *Core) readIndex(commit uint64) uint64 {
	if c.leads() && c.early.saved.term == c.state.term {
		return max(commit, c.early.saved.index)
	}
	return commit
}
