package detect

import (
	"errors"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/rules"
	"github.com/skewmon/skewmon/internal/snap"
	"github.com/skewmon/skewmon/internal/track"
)

const (
	// A registry keeps closed intervals for shelfLife, but between fewestEach and mostEach
	// for each guest. A look at one class goes back through at most shelfRoom of them.
	shelfLife            = longestSpan / 3
	fewestEach, mostEach = 16, 4096
	shelfRoom            = 256
	// An interval that ends farAhead of nearly all guests is not kept. When it was
	// dropped, they would all be in doubt until its time.
	farAhead = 2 * longestSpan
)

// registry files the recent intervals of a `pairs` rule's processes by class. One
// look then shows which of a process's hundreds of pairs an interval concerns, and
// the others need not read it.
type registry struct {
	guests []*guest
	// closed is a ring of the intervals numbered from oldest up to next, in order of arrival.
	closed       []filed
	oldest, next uint64
	// dropped is the latest end of those that are gone, and front a label that several guests have reached.
	dropped, front int64
	// shelves is indexed by the two bytes of a class.
	shelves [256]*[256]shelf
}

func newRegistry() *registry {
	return &registry{oldest: 1, next: 1, dropped: math.MinInt64, front: math.MinInt64}
}

// shelf holds the intervals of one class.
type shelf struct {
	closed link
	open   *guest
}

// link leads to a closed interval, and gives the latest end of it and all before it on its shelf.
type link struct {
	number uint64
	high   int64
}

// stay is one interval. It has an end only if closed.
type stay struct {
	// start and end are labels. If bounded, the interval lies from earliest to latest on reference ref.
	start, end, earliest, latest int64
	ref                          uint64
	// track is the index of its process.
	track           int32
	class           uint16
	closed, bounded bool
}

// filed is a closed interval, and the one before it on its shelf.
type filed struct {
	stay
	before link
}

// stayFrom returns the interval that e opens.
func stayFrom(e track.At, class uint16) stay {
	earliest, _ := span(e)
	bound, _ := e.Clock().Primary()
	return stay{start: e.Label(), earliest: earliest.at, ref: bound.Ref, track: int32(e.Track().Index), class: class, bounded: e.Clock().Sure()}
}

// closeAt ends the interval at e.
func (s *stay) closeAt(e track.At) {
	_, latest := span(e)
	bound, _ := e.Clock().Primary()
	s.closed, s.end, s.latest, s.bounded = true, e.Label(), latest.at, s.bounded && e.Clock().Sure() && s.ref == bound.Ref
}

// over reports whether s plainly ended before o began.
func (s *stay) over(o *stay, r *rule) bool {
	return s.closed && (s.end < o.start-r.reach() || r.refute && s.bounded && o.bounded && s.ref == o.ref && s.latest < o.earliest)
}

func (g *registry) shelf(class uint16) *shelf {
	page := &g.shelves[class>>8]
	if *page == nil {
		*page = new([256]shelf)
	}
	return &(*page)[uint8(class)]
}

func (g *registry) at(number uint64) *filed { return &g.closed[number&uint64(len(g.closed)-1)] }

// add keeps a closed interval, and reports whether it could.
func (g *registry) add(s *stay) bool {
	if s.end-farAhead > g.front {
		if g.findFront(); s.end-farAhead > g.front {
			return false
		}
	}
	for n := uint64(len(g.guests)); g.next-g.oldest > fewestEach*n; g.oldest++ {
		end := g.at(g.oldest).end
		if end >= s.end-shelfLife && g.next-g.oldest <= mostEach*n {
			break
		}
		g.dropped = max(g.dropped, end)
	}
	g.shelve(s)
	return true
}

func (g *registry) shelve(s *stay) {
	if g.next-g.oldest == uint64(len(g.closed)) {
		// A number's place in a ring of twice the size is in one half or the other.
		g.closed = append(g.closed, g.closed...)
		if len(g.closed) == 0 {
			g.closed = make([]filed, 1)
		}
	}
	on, high := g.shelf(s.class), s.end
	if on.closed.number != 0 {
		high = max(high, on.closed.high)
	}
	*g.at(g.next), on.closed = filed{*s, on.closed}, link{g.next, high}
	g.next++
}

func (g *registry) findFront() {
	labels := make([]int64, len(g.guests))
	for i, each := range g.guests {
		labels[i] = each.label
	}
	slices.Sort(labels)
	g.front = labels[max(len(labels)-2-len(labels)/16, 0)]
}

// meet calls found for each interval that s may overlap. It returns the latest end
// among those that it could not look at.
func (g *registry) meet(r *rule, s *stay, found func(*stay)) (unseen int64) {
	unseen, horizon := g.dropped, s.start-r.reach()
	for aside := -int(r.near); aside <= int(r.near); aside++ {
		on := g.shelf(uint16(rules.Class(s.class).Aside(aside)))
		for each := on.open; each != nil; each = each.nextOpen {
			if !s.over(&each.open, r) {
				found(&each.open)
			}
		}
		for to, n := on.closed, 0; to.number >= g.oldest && to.high >= horizon; n++ {
			if n == shelfRoom {
				unseen = max(unseen, to.high)
				break
			}
			other := g.at(to.number)
			if to = other.before; !other.over(s, r) && !s.over(&other.stay, r) {
				found(&other.stay)
			}
		}
	}
	return unseen
}

func (g *registry) visit(d *Detector, c *snap.Codec) {
	snap.Slice(c, &g.guests, func(each **guest) { snap.Optional(c, each, func(each *guest) { each.visit(d, c) }) })
	snap.Ints(c, &g.dropped, &g.front)
	count, last := c.Len(int(g.next-g.oldest)), stay{}
	if c.Reading() {
		g.oldest, g.next = 1, 1
	}
	for i := range uint64(count) {
		var s stay
		if !c.Reading() {
			s = g.at(g.oldest + i).stay
		}
		if s.visit(d, c, &last); c.Reading() {
			g.shelve(&s)
		}
		last = s
	}
}

// visit saves or restores an interval, which is likely to resemble another.
func (s *stay) visit(d *Detector, c *snap.Codec, like *stay) {
	c.Bools(&s.closed, &s.bounded)
	snap.Ints(c, &s.track)
	snap.Ints(c, &s.class)
	ref := int64(s.ref)
	snap.Near(c, &ref, int64(like.ref))
	snap.Near(c, &s.start, like.start)
	snap.Near(c, &s.earliest, s.start+like.earliest-like.start)
	if s.ref = uint64(ref); s.closed {
		snap.Near(c, &s.end, s.start)
		snap.Near(c, &s.latest, s.earliest+s.end-s.start)
	}
	if s.track < 0 || int(s.track) >= len(d.store.Tracks) {
		c.Fail(errors.New("a process is missing"))
	}
}
