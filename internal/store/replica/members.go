package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"
)

// phantomID is a voter that exists only inside forgetProgress.
const phantomID = raft.LocalApplyThread - 1

// A leader whose write has taken this long lets a member with a working disk lead.
const slowWrite = second / 2

// SetMembers is Replica.SetMembers.
func (c *Core) SetMembers(voters []uint64) { c.target = slices.Sorted(slices.Values(voters)) }

// TransferLeader is Replica.TransferLeader.
func (c *Core) TransferLeader(to uint64) { c.step(func() { c.handOver([]uint64{to}) }) }

func (c *Core) fitToLead() bool {
	w, a := &c.writer, &c.applier
	stuck := w.err != nil || w.current.hasWork() && c.now-w.startedAt > slowWrite
	return !stuck && a.open && !a.mustClose && c.Backlog() <= 2*c.cfg.MaxBacklogBytes
}

// isFit reports whether a peer has lately said that it is ready, and still follows.
func (c *Core) isFit(id uint64) bool {
	p := c.peers[id]
	return p != nil && p.report != nil && p.report.fit && c.now-p.reportedAt < 2*askSeldom && c.now-p.heardAt < c.timeout()
}

// isSilent reports whether another member has stopped answering its leader.
func (c *Core) isSilent(id uint64) bool {
	p := c.peers[id]
	return id != c.cfg.ID && (p == nil || c.now-p.heardAt >= c.timeout())
}

// keepsUp reports whether a follower has all that is committed, and knows of no loss.
func (c *Core) keepsUp(id uint64) bool {
	p := c.peers[id]
	return !c.isSilent(id) && p.report != nil && p.report.lost == position{} && c.raft.Status().Progress[id].Match >= c.commit
}

// handOver passes the lead to whichever fit candidate holds all that is committed.
func (c *Core) handOver(candidates []uint64) {
	if !c.leads() || c.raft.BasicStatus().LeadTransferee != 0 {
		return
	}
	var best, match uint64
	c.raft.WithProgress(func(id uint64, kind raft.ProgressType, pr tracker.Progress) {
		if kind == raft.ProgressTypePeer && slices.Contains(candidates, id) && c.isFit(id) &&
			pr.State == tracker.StateReplicate && pr.Match > match {
			best, match = id, pr.Match
		}
	})
	if best != 0 {
		c.raft.TransferLeader(best)
	}
}

func (c *Core) changingMembers() bool {
	m := c.state.members
	return len(c.target) > 0 && (len(m.learners) > 0 || !slices.Equal(m.voters, c.target))
}

func (c *Core) tickMembers() {
	if !c.leads() {
		return
	}
	// With a stuck disk, only hand over if the others are shown to be writing.
	if !c.fitToLead() && (c.writer.unsavedBytes() == 0 || c.commit > c.state.commit) {
		c.handOver(c.state.members.voters)
	}
	if c.changingMembers() && c.now%(second/10) == 0 && !c.stalled() {
		c.moveTowardsTarget()
	}
}

// moveTowardsTarget proposes the next single change. Raft turns it into an
// empty entry if the last one is still under way.
func (c *Core) moveTowardsTarget() {
	m := c.state.members
	unwanted := func(ids []uint64) []uint64 {
		return slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return slices.Contains(c.target, id) })
	}
	missing := slices.DeleteFunc(slices.Clone(c.target), func(id uint64) bool { return slices.Contains(m.all(), id) || c.unheardBySole(id) })
	readyLearner := slices.IndexFunc(m.learners, c.isFit)
	switch strays, leavers := unwanted(m.learners), unwanted(m.voters); {
	case len(strays) > 0:
		c.proposeChange(pb.ConfChangeRemoveNode, strays[0])
	case len(missing) > 0:
		c.proposeChange(pb.ConfChangeAddLearnerNode, missing[0])
	// A silent leaver goes before its successor is promoted. A voter that restarts waits to hear from all the others.
	case len(m.voters) > len(c.target), readyLearner >= 0 && len(m.voters) > 2 && slices.ContainsFunc(leavers, c.isSilent):
		c.removeOneOf(leavers)
	case readyLearner >= 0:
		c.proposeChange(pb.ConfChangeAddNode, m.learners[readyLearner])
	}
}

// removeOneOf removes a voter, a dead one for choice, if a quorum of the rest is fit. Beside a dead one it is
// enough that they store the log, as one does that waits for its upgrade. The group depends on them already.
func (c *Core) removeOneOf(leavers []uint64) {
	others := slices.DeleteFunc(leavers, func(id uint64) bool { return id == c.cfg.ID })
	if len(others) == 0 {
		c.handOver(c.target)
		return
	}
	leaver := others[max(0, slices.IndexFunc(others, func(id uint64) bool { return !c.isFit(id) }))]
	fit := 0
	for _, id := range c.state.members.voters {
		if id == c.cfg.ID || id != leaver && (c.isFit(id) || c.isSilent(leaver) && c.keepsUp(id)) {
			fit++
		}
	}
	if fit > (len(c.state.members.voters)-1)/2 {
		c.proposeChange(pb.ConfChangeRemoveNode, leaver)
	}
}

func change(kind pb.ConfChangeType, id uint64) *pb.ConfChange {
	return &pb.ConfChange{Type: &kind, NodeId: &id}
}

func (c *Core) proposeChange(kind pb.ConfChangeType, id uint64) {
	_ = c.raft.ProposeConfChange(change(kind, id)) // if it is dropped, a later tick tries again
}

func (c *Core) applyMemberChange(e *pb.Entry) {
	var cc pb.ConfChange
	if err := proto.Unmarshal(e.GetData(), &cc); err != nil {
		panic(err)
	}
	cs := c.raft.ApplyConfChange(&cc)
	c.state.members = membership{e.GetIndex(), cs.GetVoters(), cs.GetLearners()}
	c.writer.next.saveState = true
	c.cfg.Logger.Info("the members have changed", "voters", c.names(cs.GetVoters()), "learners", c.names(cs.GetLearners()))
}

// forgetProgress makes the leader find out afresh what a restarted member
// holds. The library never lowers that figure, so the member is removed and put
// back, here only. A phantom voter keeps the quorum from shrinking meanwhile.
func (c *Core) forgetProgress(id uint64) {
	back := pb.ConfChangeAddNode
	if slices.Contains(c.state.members.learners, id) {
		back = pb.ConfChangeAddLearnerNode
	} else if !c.state.members.votes(id) {
		return
	}
	c.raft.ApplyConfChange(change(pb.ConfChangeAddNode, phantomID))
	c.raft.ApplyConfChange(change(pb.ConfChangeRemoveNode, id))
	c.raft.ApplyConfChange(change(back, id))
	c.raft.ApplyConfChange(change(pb.ConfChangeRemoveNode, phantomID))
}
