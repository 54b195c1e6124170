package detect

import (
	"maps"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/rules"
	"github.com/skewmon/skewmon/internal/snap"
	"github.com/skewmon/skewmon/internal/track"
)

// A shelf keeps closed intervals for shelfLife, and at most shelfRoom of them.
const (
	shelfLife = longestSpan / 2
	shelfRoom = 256
)

// registry files the recent intervals of a `pairs` rule's processes by class. One
// look then shows which of a process's hundreds of pairs an interval concerns, and
// the others need not read it.
type registry struct {
	guests  []*guest
	shelves map[uint16]*shelf
}

// shelf holds the intervals of one class. The closed ones are in order of arrival.
type shelf struct {
	open, closed []stay
	// dropped is the latest end of the intervals that are gone.
	dropped int64
}

// stay is one interval. It has an end only if closed.
type stay struct {
	track      *track.Track
	closed     bool
	start, end edge
	// high is the latest end on its shelf, up to and including its own.
	high int64
}

// edge is the earliest that an interval can have begun, or the latest that it can
// have ended. That is on reference ref, if its clock is bounded.
type edge struct {
	label, at int64
	ref       uint64
	bounded   bool
}

func edgesOf(e track.At) (start, end edge) {
	earliest, latest := span(e)
	bound, _ := e.Clock().Primary()
	ok := e.Clock().Sure()
	return edge{e.Label(), earliest.at, bound.Ref, ok}, edge{e.Label(), latest.at, bound.Ref, ok}
}

// over reports whether s plainly ended before o began.
func (s *stay) over(o *stay, r *rule) bool {
	end, start := &s.end, &o.start
	return s.closed && (end.label < start.label-r.reach() ||
		r.refute && end.bounded && start.bounded && end.ref == start.ref && end.at < start.at)
}

func (g *registry) add(class uint16, s *stay) {
	on := g.shelves[class]
	if on == nil {
		on = &shelf{dropped: math.MinInt64}
		g.shelves[class] = on
	}
	if !s.closed {
		on.open = append(on.open, *s)
		return
	}
	old := 0
	for ; old < len(on.closed) && (len(on.closed)-old >= shelfRoom || on.closed[old].end.label < s.end.label-shelfLife); old++ {
		on.dropped = max(on.dropped, on.closed[old].end.label)
	}
	if s.high = s.end.label; old < len(on.closed) {
		s.high = max(s.high, on.closed[len(on.closed)-1].high)
	}
	on.closed = append(on.closed[old:], *s)
}

// take removes and returns a process's open interval, which has the given class.
func (g *registry) take(class uint16, t *track.Track) stay {
	on := g.shelves[class]
	i := slices.IndexFunc(on.open, func(s stay) bool { return s.track == t })
	s := on.open[i]
	on.open = slices.Delete(on.open, i, i+1)
	return s
}

// meet calls found for each interval that one of the given class may overlap. It
// returns the latest end among those of meeting classes that are gone.
func (g *registry) meet(r *rule, class uint16, s *stay, found func(*stay)) (dropped int64) {
	dropped, horizon := math.MinInt64, s.start.label-r.reach()
	for aside := -int(r.near); aside <= int(r.near); aside++ {
		on := g.shelves[uint16(rules.Class(class).Aside(aside))]
		if on == nil {
			continue
		}
		dropped = max(dropped, on.dropped)
		recent := len(on.closed)
		for recent > 0 && on.closed[recent-1].high >= horizon {
			recent--
		}
		for _, stays := range [2][]stay{on.open, on.closed[recent:]} {
			for i := range stays {
				if other := &stays[i]; !other.over(s, r) && !s.over(other, r) {
					found(other)
				}
			}
		}
	}
	return dropped
}

func (g *registry) visit(d *Detector, c *snap.Codec) {
	snap.Slice(c, &g.guests, func(each **guest) { snap.Optional(c, each, func(each *guest) { each.visit(d, c) }) })
	classes := slices.Sorted(maps.Keys(g.shelves))
	if snap.Slice(c, &classes, func(class *uint16) { snap.Ints(c, class) }); c.Reading() {
		g.shelves = map[uint16]*shelf{}
	}
	for _, class := range classes {
		if c.Reading() {
			g.shelves[class] = &shelf{}
		}
		on := g.shelves[class]
		snap.Ints(c, &on.dropped)
		last := &stay{}
		for _, stays := range []*[]stay{&on.open, &on.closed} {
			snap.Slice(c, stays, func(s *stay) {
				d.store.VisitTrack(c, &s.track)
				c.Bools(&s.closed, &s.start.bounded, &s.end.bounded)
				if s.start.visit(c, &last.start); s.closed {
					s.end.visit(c, &s.start)
					snap.Near(c, &s.high, s.end.label)
				}
				last = s
			})
		}
	}
}

func (e *edge) visit(c *snap.Codec, like *edge) {
	ref := int64(e.ref)
	snap.Near(c, &e.label, like.label)
	snap.Near(c, &e.at, like.at)
	snap.Near(c, &ref, int64(like.ref))
	e.ref = uint64(ref)
}
