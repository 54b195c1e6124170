package stretch

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/track"
)

// Another member can only add to a count. So its proofs outlast a change of members, as far as those on whom they rely stay.

// carriedProof is a groupProof between two sets of members.
type carriedProof struct {
	widest int64
	since  track.Moments
	shares []carriedShare
}

// carriedShare is the weight that the track of an index surely has up to the event at position next.
type carriedShare struct {
	track int
	next  uint64
	sure  Weight
}

// carryProofs keeps those that hold where the sweep has come to.
func (g *group) carryProofs(group Group) {
	if g.carried = nil; g.of == nil || group.Unanimous() {
		return
	}
	for _, p := range g.proofs {
		kept := carriedProof{widest: p.widest, since: p.since}
		for i, m := range p.shares {
			if m.sure > 0 {
				kept.shares = append(kept.shares, carriedShare{group.Track(i).Index, g.members[i].next, m.sure})
			}
		}
		g.carried = append(g.carried, kept)
	}
}

// resumeProofs puts each that still holds in the place of its new like.
func (g *group) resumeProofs(group Group) {
	seats := make(map[int]int, len(g.members))
	for i := range g.members {
		seats[group.Track(i).Index] = i
	}
	for _, kept := range g.carried {
		p := groupProof{widest: kept.widest, since: kept.since, shares: make([]share, len(g.members))}
		for _, m := range kept.shares {
			if i, stays := seats[m.track]; stays && g.members[i].next < m.next {
				p.offer(i, g.members[i].weight)
				p.rely(i, min(m.sure, g.members[i].weight))
			}
		}
		if p.sure.reaches(group.Need()) {
			g.proofs = append(slices.DeleteFunc(g.proofs, func(each groupProof) bool { return each.widest == p.widest }), p)
		}
	}
}

// Renumber takes each track's new index, which is negative if it was forgotten.
func (t *Tracker) Renumber(indexes []int32) {
	for _, p := range t.group.carried {
		for i, m := range p.shares {
			if m.track >= 0 {
				p.shares[i].track = int(indexes[m.track])
			}
		}
	}
}

func (p *carriedProof) visit(c *serial.Codec) {
	serial.Ints(c, &p.widest)
	p.since.Visit(c)
	serial.Slice(c, &p.shares, func(m *carriedShare) {
		serial.Ints(c, &m.track)
		serial.Ints(c, &m.next)
		serial.Ints(c, &m.sure)
	})
}
