package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// election times campaigns. The library's own timer is never run: it draws from
// an unseeded source, and waits out a lease even when the leader is known dead.
// Campaigns start with a pre-vote, which disturbs nobody, so they can be eager.
type election struct {
	// leaderAt is when a leader last spoke.
	leaderAt   ticks
	campaignAt ticks
	// ballotUntil is how long a real election is left to finish. It doubles
	// with each of the fruitless ballots, to outlast a slow network or disk.
	ballotUntil ticks
	ballots     int
	// acked is the last entry acknowledged to this term's leader since boot.
	acked   uint64
	ackedAt ticks
	// roundTrip is how far the other members are said to be.
	roundTrip ticks
	lapses    lapses
	// reluctant says that another member would lead better. It gets until yieldUntil to be elected.
	reluctant  bool
	yieldUntil ticks
	// outrunUntil is how long a candidate with a shorter log is remembered. It may notice a dead leader first.
	outrunUntil ticks
	// broken is the leader whose link last broke. It is remembered until brokenUntil.
	broken      uint64
	brokenUntil ticks
}

const maxDoublings = 4

func (c *Core) timeout() ticks { return toTicks(c.cfg.ElectionTimeout) }

// SetRoundTrip is Replica.SetRoundTrip.
func (c *Core) SetRoundTrip(d time.Duration) { c.election.roundTrip = ticks(d / TickEvery) }

// SetReluctant is Replica.SetReluctant.
func (c *Core) SetReluctant(reluctant bool) { c.election.reluctant = reluctant }

// handsOverFar reports whether the lead is being passed on, and that takes too long for the leader's usual patience.
// If it gave up, it would take more entries, and its heir would lose the election that has already begun.
func (c *Core) handsOverFar() bool {
	return c.election.roundTrip > c.timeout()/2 && c.raft.BasicStatus().LeadTransferee != 0
}

func (c *Core) tickElection() {
	e := &c.election
	switch {
	case c.leads():
		e.leaderAt = c.now
		// A new leader's clock runs slow, or on a slow network it would step
		// down for want of a quorum before the first answers could arrive.
		if c.committedInTerm() && !c.handsOverFar() || c.now%3 == 0 {
			c.raft.Tick()
		}
	case c.leader != 0:
		if c.now-e.leaderAt >= c.patience() {
			e.lapses.suspect = c.leader
			c.suspectLeader()
		}
	case c.writer.savingState():
		// The ballot has not begun, and the voters' disks may be as slow as this one.
		e.ballotUntil += 3
	case c.now >= e.campaignAt:
		c.campaign()
	}
}

func (c *Core) committedInTerm() bool {
	term, _ := c.log.Term(c.state.commit)
	return term == c.state.term
}

// PeerDown is Replica.PeerDown.
func (c *Core) PeerDown(id uint64) {
	c.step(func() {
		switch {
		case c.raft == nil:
		case c.leads():
			c.raft.ReportUnreachable(id)
		case c.leader == id:
			c.election.broken, c.election.brokenUntil = id, c.now+c.timeout()/2
			c.suspectLeader()
		}
	})
}

func (c *Core) suspectLeader() {
	_ = c.raft.ForgetLeader() // cannot fail
	if e := &c.election; c.now >= e.outrunUntil {
		e.yieldUntil = c.now + c.timeout()/2 + 2*e.roundTrip
	}
	c.campaign()
}

func (c *Core) mayCampaign() bool {
	return c.state.members.votes(c.cfg.ID) && !c.end.before(c.recovery.floor) && c.writer.err == nil
}

// campaign asks for pre-votes, unless it is better to wait.
func (c *Core) campaign() {
	e := &c.election
	givesWay := !c.fitToLead() && c.now-e.leaderAt < 2*c.timeout() || (e.reluctant || c.cfg.provisional()) && c.now < e.yieldUntil
	if c.now >= e.ballotUntil && c.mayCampaign() && !givesWay && !c.writerIsFull() {
		e.campaignAt = c.now + 2 + ticks(c.rand.IntN(4))
		_ = c.raft.Campaign() // cannot fail
	}
}

// considerCandidate reports whether Raft may see a request for a vote.
func (c *Core) considerCandidate(m *pb.Message) bool {
	theirs := position{m.GetLogTerm(), m.GetIndex()}
	if theirs.before(c.recovery.floor) {
		return false
	}
	if theirs.before(c.end) {
		// It cannot win without this member's vote, so its head start is of no use.
		c.election.yieldUntil, c.election.outrunUntil = 0, c.now+c.timeout()/2
	}
	e := &c.election
	if m.GetType() == pb.MsgPreVote && c.leader == e.broken && c.now < e.brokenUntil {
		// A dead leader's last messages can arrive after its link broke. Now another member has lost it too.
		c.suspectLeader()
	}
	// Two followers notice a dead leader at the same moment. So that they do
	// not split the vote, the better one asks again rather than answer.
	better := theirs.before(c.end) || theirs == c.end && c.cfg.ID < m.GetFrom()
	// It insists only for a while, in case it cannot win.
	insists := c.now < max(e.leaderAt, e.ballotUntil)+2*c.timeout()<<min(e.ballots, maxDoublings)
	if better && insists && c.raft.BasicStatus().RaftState == raft.StatePreCandidate && m.GetType() == pb.MsgPreVote && m.GetTerm() == c.state.term+1 {
		c.campaign()
		return false
	}
	return true
}

func (c *Core) noteLeaderSpoke(m *pb.Message) {
	if m.GetTerm() >= c.state.term {
		c.election.leaderAt, c.election.ballotUntil = c.now, 0
	}
}

// noteBallot gives the election that changed the term or the vote time to finish.
func (c *Core) noteBallot(newTerm bool) {
	e := &c.election
	if newTerm {
		e.acked = 0
		e.ballots++
	}
	wait := c.timeout() / 2 << min(max(e.ballots-1, 0), maxDoublings)
	e.ballotUntil = c.now + e.roundTrip*3/2 + wait + ticks(c.rand.Int64N(int64(wait)+1))
}

func (c *Core) noteRole(s *raft.SoftState) {
	if s.Lead == c.leader {
		return
	}
	c.leader = s.Lead
	if c.leader == 0 {
		return
	}
	c.election.ballots, c.election.ballotUntil = 0, 0
	c.admission = admission{movedAt: c.now}
	c.barriers.askAt, c.recovery.askAt = 0, 0
}
