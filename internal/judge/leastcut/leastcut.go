// Package leastcut rules out witnesses of an `all` rule by messages, where clock bounds are too wide to.
//
// A Cut has a position for each member, before which no witness's interval can end. A member that
// does not satisfy the rule there moves on to where it does. The messages that it has received by then show
// that their senders had got as far as sending them, so those move too. This is Garg and Waldecker's search
// for the least consistent cut, with stamps in place of vector clocks.
//
// Positions never go back, so each event is read at most once. No witness starts before the furthest
// of them. A Cut may overlook a message, so where it comes to rest only the exact search can decide.
package leastcut

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/track"
)

// A visit to a member is a unit of work, as package budget counts it, and so are unitKeys events or unitStamps stamps.
const unitKeys, unitStamps = 64, 16

// Group is the members of a rule, whose events of class Holds satisfy it. A Cut must always be given the same.
type Group struct {
	Members []*track.Track
	By      *track.Classifier
	Holds   uint16
}

// Cut rules out the witnesses whose latest starts have labels from one up to another.
type Cut struct {
	from, to int64
	// The label to is that of member furthest, at position furthestAt.
	furthest   int32
	furthestAt uint64
	places     []place
	// queue lists the members that can move, and waiting those that can once they have more events.
	queue, waiting []int32

	// These are scratch space. memberOf is indexed by track, and has one more than the member's number.
	memberOf []int32
	sources  []track.Source
}

// place is one member's part of the cut.
type place struct {
	// wanted is the position that it must come to, and the stamps before position read have been followed.
	wanted, read uint64
	// run is the start of its newest run. Messages order nothing across a restart.
	run uint64
	// listed says that it is in a list, or takes no part.
	listed bool
}

// New begins a cut for the witnesses from a label on. None of their intervals may end by its member's position.
func New(g Group, from int64, positions []uint64) *Cut {
	c := &Cut{from: from, to: from, places: make([]place, len(g.Members))}
	for i, t := range g.Members {
		c.places[i] = place{wanted: positions[i], read: positions[i] + 1, run: t.RunStart(), listed: true}
		if positions[i] >= t.RunStart() {
			c.queue = append(c.queue, int32(i))
		}
	}
	return c
}

// Holds reports whether the cut is still true. A restart ends that, and so does the return of a clock that had leapt ahead.
func (c *Cut) Holds(g Group) bool {
	if c.to > c.from {
		e := g.Members[c.furthest].At(c.furthestAt)
		if !e.OK() || e.Label() != c.to {
			return false
		}
	}
	return slices.EqualFunc(c.places, g.Members, func(p place, t *track.Track) bool { return p.run == t.RunStart() })
}

// Reach returns the label up to which witnesses are ruled out from the given one on.
func (c *Cut) Reach(label int64) int64 {
	if label < c.from {
		return label
	}
	return max(label, c.to)
}

// Moving reports whether Advance has anything to do.
func (c *Cut) Moving() bool { return len(c.queue) > 0 }

// Spent reports whether the cut will rule out nothing from a label on, whatever is saved.
func (c *Cut) Spent(label int64) bool { return len(c.queue)+len(c.waiting) == 0 && c.to <= label }

// Wake takes in that the members may have more events.
func (c *Cut) Wake(g Group) {
	c.waiting = slices.DeleteFunc(c.waiting, func(i int32) bool {
		more := g.Members[i].ReadyEnd() > c.places[i].read
		if more {
			c.queue = append(c.queue, i)
		}
		return more
	})
}

// Advance moves the cut until it rests, or has done about the given work. It returns the work done.
func (c *Cut) Advance(g Group, limit int) (work int) {
	clear(c.memberOf)
	for i, t := range g.Members {
		c.memberOf = append(c.memberOf, make([]int32, max(t.Index+1-len(c.memberOf), 0))...)
		c.memberOf[t.Index] = int32(i + 1)
	}
	for len(c.queue) > 0 && work < limit {
		i := c.queue[0]
		c.queue, c.sources = c.queue[1:], c.sources[:0]
		work += 1 + c.move(g, i)/unitKeys
		work += len(c.sources) / unitStamps
		for _, s := range c.sources {
			c.push(s)
		}
	}
	return work
}

// move takes a member towards its first satisfying event from the wanted one on, within one chunk.
// It lists the sources of what the member received on the way, and returns how many events it passed over.
func (c *Cut) move(g Group, member int32) (passed int) {
	p, t := &c.places[member], g.Members[member]
	pos := min(p.wanted, t.ReadyEnd()-1)
	chunk, keys, _ := t.ReadyKeys(pos, g.By)
	if chunk == nil {
		p.listed = false
		return 0
	}
	base := chunk.Base()
	i := int(pos - base)
	for i+1 < len(keys) && keys[i].Class() != g.Holds {
		i, passed = i+1, passed+1
	}
	pos += uint64(passed)
	satisfies := keys[i].Class() == g.Holds
	if label := chunk.Points[i].Label; label > c.to && (keys[i].Opens() || !satisfies) {
		c.to, c.furthest, c.furthestAt = label, member, pos
	}
	if pos >= p.read {
		c.sources = chunk.AppendSources(c.sources, int(max(p.read, base)-base), i+1)
		p.read = pos + 1
	}
	if !satisfies {
		p.wanted = max(p.wanted, pos+1)
	}
	switch {
	case p.wanted <= pos:
		p.wanted, p.listed = pos, false
	case t.IsReady(pos + 1):
		c.queue = append(c.queue, member)
	default:
		c.waiting = append(c.waiting, member)
	}
	return passed
}

func (c *Cut) push(s track.Source) {
	if s.Track.Index >= len(c.memberOf) || c.memberOf[s.Track.Index] == 0 {
		return
	}
	member := c.memberOf[s.Track.Index] - 1
	p := &c.places[member]
	if s.Pos > p.wanted && !p.listed {
		p.listed, c.queue = true, append(c.queue, member)
	}
	p.wanted = max(p.wanted, s.Pos)
}

// Visit saves or restores the cut.
func (c *Cut) Visit(codec *serial.Codec) {
	serial.Ints(codec, &c.from, &c.to)
	if codec.Since(22) {
		serial.Ints(codec, &c.furthest)
		serial.Ints(codec, &c.furthestAt)
	}
	serial.Slice(codec, &c.places, func(p *place) {
		serial.Ints(codec, &p.wanted, &p.read, &p.run)
		codec.Bools(&p.listed)
	})
	for _, list := range []*[]int32{&c.queue, &c.waiting} {
		serial.Slice(codec, list, func(member *int32) { serial.Ints(codec, member) })
	}
}
