package replica

import (
	"fmt"
	"slices"
	"strings"
)

const notAMember = "waiting to be added to the group"

// Status is a member's view of itself and its group.
type Status struct {
	ID, Leader, Term uint64 // Leader is 0 if none is known
	Voters, Learners []uint64
	// Vote is whom it backs in this term, once that is saved. Its own ID also
	// stands for abstaining.
	Vote uint64
	// Ready says that the member has caught up since it started, is in touch
	// with a leader that holds a quorum, and can write.
	Ready bool
	// Stores is Ready but for the Machine, which may be closed or behind.
	Stores bool
	// Blank says that it has no data, and knows of no group.
	Blank bool
	// Waiting says in plain words why it is not ready.
	Waiting string
	// First and Last bound the log on disk.
	First, Last, Commit, Applied uint64
	// Checkpoint is the last entry of the one that the member can lend, or 0.
	Checkpoint uint64
	// LogBytes is the log's size on disk, and BacklogBytes its unapplied part.
	LogBytes, BacklogBytes int64
	Counts
}

// Counts are totals since the start.
type Counts struct {
	// Elections counts the terms in which a leader was seen.
	Elections uint64
	// Refused counts proposals turned away, and Repairs damage found.
	Refused, Repairs uint64
}

// Status is Replica.Status.
func (c *Core) Status() Status {
	first, last := c.log.Bounds()
	s := Status{
		ID: c.cfg.ID, Leader: c.leader, Term: c.state.term,
		Voters: c.state.members.voters, Learners: c.state.members.learners,
		First: first, Last: last, Commit: c.commit, Applied: c.applier.applied,
		LogBytes: c.log.BytesFrom(0), BacklogBytes: c.Backlog(),
		Ready: c.ready(), Stores: c.takesPart() && c.logIsCurrent(), Counts: c.counts,
		Blank: c.report(0).empty() && len(c.state.members.voters) == 0 && !c.repair.damaged,
	}
	if a := &c.applier; a.open && !a.mustClose {
		s.Checkpoint = a.saved.Index
	}
	if !c.writer.savingState() {
		s.Vote = c.state.vote
	}
	if !s.Ready {
		s.Waiting = c.whyNotReady()
	}
	return s
}

// Leader is Replica.Leader.
func (c *Core) Leader() (id, term uint64) { return c.leader, c.state.term }

func (c *Core) takesPart() bool {
	return c.leader != 0 && c.recovery.whole && c.writer.err == nil && !c.stalled()
}

func (c *Core) near() bool {
	a := &c.applier
	return c.takesPart() && a.open && !a.mustClose && c.now-c.barriers.passed.askedAt < barrierFreshFor
}

// ready asks more of a learner, since that then takes the place of a voter, and of its clients and its judge.
func (c *Core) ready() bool {
	return c.near() && (c.barriers.arrived || c.state.members.votes(c.cfg.ID))
}

func (c *Core) whyNotReady() string {
	switch a := &c.applier; {
	case c.writer.err != nil:
		return fmt.Sprintf("cannot write the log: %v", c.writer.err)
	case a.outdated != nil:
		return a.outdated.Error()
	case c.raft == nil:
		return c.recovery.waiting
	case c.leader == 0 && len(c.forks()) > 0:
		return c.whyApart(c.forks())
	case c.leader == 0 && !slices.Contains(c.state.members.all(), c.cfg.ID):
		return notAMember
	case c.leader == 0 && c.end.before(c.recovery.floor):
		return fmt.Sprintf("waiting for a leader that holds entry %d of term %d, which may have been acknowledged; `skewmon trust-disk` goes on without it",
			c.recovery.floor.index, c.recovery.floor.term)
	case c.leader == 0:
		return "no leader: waiting for most members to be reachable"
	case c.stalled():
		return "nothing is being committed: most members cannot write"
	case c.fetch.offer != nil:
		return "copying a checkpoint from " + c.cfg.Name(c.fetch.lender)
	case c.beyondRepair():
		return "the checkpoint is damaged or missing, and is left as it is, since it is the only one; " + c.afreshAdvice()
	case a.damaged && !a.open:
		return "the checkpoint is damaged, and is left as it is until another member has a good one"
	case a.fault != nil:
		return a.fault.Error()
	case a.err != nil:
		return fmt.Sprintf("cannot apply the log: %v", a.err)
	case !a.open && c.lacksCheckpoint() && c.logIsCurrent():
		return "this member has no usable checkpoint, and is looking for one that has"
	case c.now-c.barriers.answered.askedAt >= barrierFreshFor:
		return "the leader is not answering"
	}
	return fmt.Sprintf("catching up: saved to entry %d and applied to %d, of %d", c.state.commit, c.applier.applied, c.barriers.answered.index)
}

func (c *Core) names(ids []uint64) string {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = c.cfg.Name(id)
	}
	return strings.Join(names, " and ")
}

// announcement is what Config.Notify reports changes of.
type announcement struct {
	leader, term, members uint64
	ready                 bool
	// ledTerm is the last term in which a leader was seen.
	ledTerm uint64
}

func (c *Core) announce() {
	now := announcement{c.leader, c.state.term, c.state.members.index, c.ready(), c.announced.ledTerm}
	if now == c.announced {
		return
	}
	if now.leader != 0 && now.ledTerm != now.term {
		now.ledTerm = now.term
		c.counts.Elections++
		c.cfg.Logger.Info("a leader was elected", "leader", c.cfg.Name(now.leader), "term", now.term)
	}
	c.announced = now
	c.cfg.Notify()
}
