package replica

import (
	"fmt"
	"math"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/wal"
)

// position names a log's last entry.
type position struct{ term, index uint64 }

// unknownEnd stands for a log of which nothing is remembered.
var unknownEnd = position{math.MaxUint64, math.MaxUint64}

func (p position) before(q position) bool {
	return p.term < q.term || p.term == q.term && p.index < q.index
}

func later(p, q position) position {
	if p.before(q) {
		return q
	}
	return p
}

func (p position) append(b []byte) []byte    { return varint.AppendUints(b, p.term, p.index) }
func readPosition(r *varint.Reader) position { return position{r.Uint(), r.Uint()} }

// membership is the group as of a committed entry. Its lists are never changed in place.
type membership struct {
	index            uint64
	voters, learners []uint64
}

func (m membership) votes(id uint64) bool { return slices.Contains(m.voters, id) }
func (m membership) all() []uint64        { return slices.Concat(m.voters, m.learners) }
func (m membership) quorum() int          { return len(m.voters)/2 + 1 }

func (m membership) confState() *pb.ConfState {
	return &pb.ConfState{Voters: m.voters, Learners: m.learners, AutoLeave: new(false)}
}

func (m membership) append(b []byte) []byte {
	b = varint.AppendUints(b, m.index)
	for _, ids := range [][]uint64{m.voters, m.learners} {
		b = varint.AppendUints(varint.AppendUints(b, uint64(len(ids))), ids...)
	}
	return b
}

func readMembership(r *varint.Reader) membership {
	m := membership{index: r.Uint()}
	for _, ids := range []*[]uint64{&m.voters, &m.learners} {
		for range r.Count() {
			*ids = append(*ids, r.Uint())
		}
	}
	return m
}

const stateVersion = 1

// durableState is what a member saves beside its log.
type durableState struct {
	term, vote uint64
	// commit is an entry that is both committed and on this disk.
	commit  uint64
	members membership
	// lost is where the log ended before it was found damaged or missing. It
	// is zero if that never happened, or has been made good.
	lost position
}

func (s *durableState) raiseTerm(term uint64) {
	if term > s.term {
		s.term, s.vote = term, 0
	}
}

func (s *durableState) encode() []byte {
	return s.members.append(s.lost.append(varint.AppendUints(nil, stateVersion, s.term, s.vote, s.commit)))
}

func decodeState(b []byte) (durableState, error) {
	r := varint.NewReader(b)
	if r.Uint() != stateVersion {
		return durableState{}, wal.ErrVersion
	}
	s := durableState{term: r.Uint(), vote: r.Uint(), commit: r.Uint(), lost: readPosition(&r), members: readMembership(&r)}
	return s, r.Err()
}

func (c *Core) loadState() (err error) {
	if saved := c.log.State(); len(saved) == 0 {
		c.state = durableState{lost: unknownEnd, members: membership{voters: slices.Sorted(slices.Values(c.cfg.Members))}}
	} else if c.state, err = decodeState(saved); err != nil {
		return fmt.Errorf("read the state in %s: %w", c.cfg.Dir, err)
	}
	if _, last := c.log.Bounds(); c.state.commit > last || c.log.Damage() != nil && !c.log.Mendable() {
		c.state.lost = unknownEnd
	}
	return nil
}

func (c *Core) savedEnd() position {
	_, last := c.log.Bounds()
	term, _ := c.log.Term(last)
	return position{term, last}
}

// readLogEnd takes up the log as it is on disk.
func (c *Core) readLogEnd() {
	first, _ := c.log.Bounds()
	c.end = c.savedEnd()
	c.state.raiseTerm(c.end.term)
	c.state.commit = min(max(c.state.commit, first-1), c.end.index)
	c.commit = c.state.commit
}
