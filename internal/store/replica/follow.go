package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"
)

// deliver lets a peer's Raft message in, unless it would be unsafe or pile up.
func (r raftMessage) deliver(c *Core, from uint64) {
	if c.raft == nil || c.strangerToSole(from) || !c.sharesHistory(from) {
		return
	}
	m := r.Message
	m.From, m.To = &from, &c.cfg.ID
	if c.admit(m) {
		_ = c.raft.Step(m) // a stranger's response is the only failure, and means nothing
	}
}

func (c *Core) admit(m *pb.Message) bool {
	switch m.GetType() {
	case pb.MsgProp:
		c.proposeFor(m.GetFrom(), m.GetEntries())
		return false
	case pb.MsgHeartbeat:
		// It names no entry that this member has not acknowledged.
		if c.recovery.whole && m.GetTerm() == c.state.term && m.GetCommit() > c.end.index {
			c.cfg.Logger.Warn("this node has forgotten entries that it acknowledged, as if it was rolled back with its memory; rejoining")
			c.leave()
			return false
		}
		c.noteLeaderSpoke(m)
		// The leader may remember acknowledgements that this disk has lost.
		if m.GetTerm() != c.state.term {
			m.Commit = nil
		}
		m.Commit = new(min(m.GetCommit(), c.election.acked))
	case pb.MsgApp, pb.MsgSnap:
		c.noteLeaderSpoke(m)
		// A snapshot replaces the whole log, and has no entries that could contradict it.
		if m.GetType() == pb.MsgSnap && !c.comparedUpTo(m.GetFrom(), snapshotPosition(m.GetSnapshot())) {
			c.ask(m.GetFrom())
			return false
		}
		if m.GetType() == pb.MsgApp && c.contradictsCommitted(m) {
			// Its next report shows the fork, if that is in a proposal.
			c.peers[m.GetFrom()].final = false
			if c.holdsOurData(m.GetFrom()) {
				c.abandonHistory(forcedOn)
			}
			return false
		}
		if m.GetType() == pb.MsgApp && m.GetTerm() >= c.state.term && !c.matchesAppend(m) {
			return false
		}
	case pb.MsgAppResp, pb.MsgHeartbeatResp:
		return !c.leads() || m.GetTerm() != c.state.term || c.matchesAnswer(m)
	case pb.MsgPreVote, pb.MsgVote:
		return !c.writerIsFull() && c.considerCandidate(m)
	case pb.MsgTimeoutNow:
		return c.mayCampaign()
	case pb.MsgReadIndex:
		return c.leads() && len(m.GetEntries()) == 1
	default:
		return true
	}
	// Every answer but a heartbeat's waits in the writer's queue.
	return !c.writerIsFull() || c.makesRoom(m) || m.GetType() == pb.MsgHeartbeat && m.GetTerm() >= c.state.term
}

// repeatsAck notes an outgoing acknowledgement, and reports whether it was just
// sent. Each notice of a commit would otherwise cost a packet back.
func (c *Core) repeatsAck(m *pb.Message) bool {
	e := &c.election
	if m.GetType() != pb.MsgAppResp || m.GetReject() || m.GetTerm() != c.state.term || m.GetIndex() == 0 {
		return false
	}
	if m.GetIndex() == e.acked && e.ackedAt == c.now {
		return true
	}
	e.acked, e.ackedAt = max(e.acked, m.GetIndex()), c.now
	return false
}

// contradictsCommitted reports whether a current leader's log differs from what
// is committed here. Raft assumes that it cannot, but TrustDisk can cause it.
func (c *Core) contradictsCommitted(m *pb.Message) bool {
	differs := func(index, term uint64) bool {
		if index > c.state.commit {
			return false
		}
		mine, ok := c.log.Term(index)
		return ok && mine != term
	}
	if m.GetTerm() < c.state.term {
		return false
	}
	for _, e := range m.GetEntries() {
		if differs(e.GetIndex(), e.GetTerm()) {
			return true
		}
	}
	return differs(m.GetIndex(), m.GetLogTerm())
}
