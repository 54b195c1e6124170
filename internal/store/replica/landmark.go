package replica

import (
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/skewmon/skewmon/internal/base/varint"
)

// Backups that have run apart from their group use the same terms and indexes again, so Raft cannot tell
// the two histories apart. An entry's contents can. A member whose owner doubts that the group has some
// committed entry asks each peer for it, and follows none that has another in its place.

// Landmark names a committed entry by its contents. The zero value names none.
type Landmark struct {
	Index uint64
	Sum   uint32
}

func (l Landmark) append(b []byte) []byte    { return varint.AppendUints(b, l.Index, uint64(l.Sum)) }
func readLandmark(r *varint.Reader) Landmark { return Landmark{r.Uint(), uint32(r.Uint())} }

// Finding is what a log shows of a Landmark.
type Finding byte

// A log Differs if it has committed another entry there, and is Unsure if it has not got that far.
const (
	Unsure Finding = iota
	Holds
	Differs
	Expired
)

// Guard is a Landmark that a member must not give up.
type Guard struct {
	Landmark
	// Apart says that a group with other voters is known to lack it, even if their logs no longer show that.
	Apart bool
}

// guard is the state behind Config.Guard.
type guard struct {
	// Guard is asked, or zero if this log has itself lost that entry.
	Guard
	asked Guard
	// members are this log's own. One that is waiting to join may have taken up a peer's.
	members membership
}

// sighting is a Finding in a report.
type sighting struct {
	Landmark
	Finding
}

// readEntry returns an entry's Landmark, and whether it is a proposal. Raft's own look alike in any history.
func (c *Core) readEntry(index uint64) (l Landmark, proposal bool) {
	if c.repair.mayCut || c.repair.wipe || index > c.state.commit && c.busy[LogLane] {
		return l, false // It may be being replaced.
	}
	entries, err := c.log.Entries(index, index+1, 0)
	if err != nil {
		return l, false
	}
	e := entries[0]
	return Landmark{index, varint.Sum(uint32(e.Term), e.Data)}, pb.EntryType(e.Kind) == pb.EntryNormal && len(e.Data) > 0
}

// Landmark is Replica.Landmark.
func (c *Core) Landmark(upTo uint64) Landmark {
	for index := min(upTo, max(c.state.commit, c.applier.saved.Index)); ; index-- {
		if l, proposal := c.readEntry(index); proposal || l.Index == 0 {
			return l
		}
	}
}

// Find is Replica.Find.
func (c *Core) Find(l Landmark) Finding {
	if l.Index == 0 {
		return Unsure
	}
	first, _ := c.log.Bounds()
	switch own, _ := c.readEntry(l.Index); {
	case own == l:
		return Holds
	case l.Index < first:
		return Expired
	case own.Index != 0 && l.Index <= c.state.commit:
		return Differs
	}
	return Unsure
}

func (c *Core) updateGuard() {
	g := &c.guard
	if c.raft != nil {
		g.members = c.state.members
	}
	asked := c.cfg.Guard(g.members.voters)
	switch {
	case asked.Index == 0, asked.Index > c.end.index, asked != g.asked && c.Find(asked.Landmark) == Differs:
		g.Guard = Guard{}
	case asked != g.asked:
		g.Guard, c.recovery.askAt = asked, 0
		for _, p := range c.peers {
			p.report = nil
		}
	}
	g.asked = asked
}

// finding says what a peer's log has of the guarded entry. If there is none, every peer Holds it.
func (c *Core) finding(id uint64) Finding {
	g, p := &c.guard, c.peers[id]
	if g.Index == 0 {
		return Holds
	}
	if p == nil || p.report == nil {
		return Unsure
	}
	theirs := p.report.members
	// A member that has lost its record of the voters cannot tell a move.
	moved := len(g.members.voters) > 0 && theirs.index > g.members.index &&
		slices.ContainsFunc(theirs.voters, func(id uint64) bool { return !g.members.votes(id) })
	switch found := p.report.sighting.Finding; {
	// This log would have had a move from before that entry.
	case moved && (found == Unsure && theirs.index <= g.Index || found == Expired && g.Apart):
		return Differs
	case found == Expired:
		// So it is for any member that has been away for long.
		return Holds
	default:
		return found
	}
}

// endangersGuarded reports whether a message could make this member follow a log without
// the guarded entry, or be elected to overwrite one.
func (c *Core) endangersGuarded(m *pb.Message) bool {
	switch m.GetType() {
	case pb.MsgApp, pb.MsgSnap, pb.MsgHeartbeat, pb.MsgPreVote, pb.MsgVote:
		return c.finding(m.GetFrom()) != Holds
	case pb.MsgPreVoteResp, pb.MsgVoteResp:
		return c.finding(m.GetFrom()) == Differs
	default:
		return false
	}
}

// whyApart names the peers that have another history, or says nothing.
func (c *Core) whyApart() string {
	var rivals []uint64
	for id := range c.peers {
		if c.finding(id) == Differs {
			rivals = append(rivals, id)
		}
	}
	if len(rivals) == 0 {
		return ""
	}
	slices.Sort(rivals)
	return fmt.Sprintf("this copy has saved events apart from %s, and is kept as it is; to go on with theirs, empty this shard's folder here; "+
		"to go on with this one, stop the shard's nodes, empty its folder there, and start them with --trust-disk", c.names(rivals))
}
