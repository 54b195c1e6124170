package detect

import (
	"errors"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/rules"
)

const (
	// A registry keeps a closed interval until the running guests have passed it. It waits
	// shelfLife for a few stragglers, and farAhead for many. It keeps between fewestEach and
	// about mostEach for each guest. A look goes back through at most shelfRoom in one chain.
	shelfLife            = longestSpan / 3
	fewestEach, mostEach = 16, 4096
	shelfRoom            = 256
	// An interval that ends farAhead of nearly all guests is not kept. When it was
	// dropped, they would all be in doubt until its time.
	farAhead = 2 * longestSpan
	// usualStayBytes is a little more than an interval takes in a checkpoint.
	usualStayBytes = 24
)

// registry files the recent intervals of a `pairs` rule's processes by class. One
// look then shows which of a process's hundreds of pairs an interval concerns, and
// the others need not read it.
type registry struct {
	// closed is a ring of the intervals numbered from oldest up to next, in order of arrival.
	closed       []filed
	oldest, next uint64
	// newest is the latest end of any, and dropped of those that are gone. front is a label
	// that several guests have reached.
	newest, dropped, front int64
	// room is how many more are filed before the next clearing.
	room int
	// news counts towards the next merge.
	news int
	// toCome is as in Expect. A trace has no checkpoints, so it is not saved.
	toCome int64
	// shelves is indexed by the two bytes of a class.
	shelves [256]*[256]shelf
	slices  *sliceTable
}

func newRegistry() *registry {
	return &registry{oldest: 1, next: 1, newest: math.MinInt64, dropped: math.MinInt64, front: math.MinInt64, toCome: forever}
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
	// track is the index of its process, or nobody if that is forgotten.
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
	bound, _ := e.Clock().Primary()
	return stay{start: e.Label(), earliest: e.Point().Time - bound.Hi, ref: bound.Ref, track: int32(e.Track().Index), class: class, bounded: e.Clock().Sure()}
}

// closeAt ends the interval at e.
func (s *stay) closeAt(e track.At) {
	bound, _ := e.Clock().Primary()
	s.closed, s.end, s.latest, s.bounded = true, e.Label(), e.Point().Time-bound.Lo, s.bounded && e.Clock().Sure() && s.ref == bound.Ref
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
func (g *registry) add(d *Detector, j *join, s *stay) bool {
	if g.room <= 0 || g.farAhead(s.end) {
		g.clear(d, j)
	}
	if g.farAhead(s.end) {
		return false
	}
	g.room--
	g.shelve(s)
	return true
}

func (g *registry) farAhead(label int64) bool { return label-farAhead > g.front }

// clear finds the front, and drops the intervals that are no longer worth keeping.
func (g *registry) clear(d *Detector, j *join) {
	n, r := len(j.guests), j.rule
	all, running := make([]int64, 0, n), make([]int64, 0, n+1)
	live := 0
	for _, each := range j.guests {
		all = append(all, each.position())
		if !each.deferred && (!each.begun || each.track.Closed()) {
			continue
		}
		running = append(running, each.position())
		// However many have died, they do not hold the front back.
		if each.deferred || each.clocks.Open || !d.config.Trace && each.track.Silence() < longSilence {
			live++
		}
	}
	slices.Sort(all)
	g.front, g.room = all[max(n-2-live/16, 0)], fewestEach*n/2
	running = append(running, g.front)
	slices.Sort(running)
	for ; g.next-g.oldest > uint64(fewestEach*n); g.oldest++ {
		end := g.at(g.oldest).end
		if last := end + r.reach(); last >= running[0] && last+shelfLife >= running[len(running)/16] && last+farAhead >= g.front &&
			g.next-g.oldest <= uint64(mostEach*n) {
			break
		}
		g.dropped = max(g.dropped, end)
	}
	if g.slices == nil && g.next-g.oldest > sliceAbove {
		g.slice()
	}
}

func (g *registry) shelve(s *stay) {
	if g.next-g.oldest == uint64(len(g.closed)) {
		// A number's place in a ring of twice the size is in one half or the other.
		g.closed = append(g.closed, g.closed...)
		if len(g.closed) == 0 {
			g.closed = make([]filed, 1)
		}
	}
	g.at(g.next).stay, g.newest = *s, max(g.newest, s.end)
	g.chain(g.next)
	g.next++
}

// meet calls found for each interval that s may overlap. It returns the latest end
// among those that it could not look at.
func (g *registry) meet(r *rule, s *stay, found func(*stay)) (unseen int64) {
	unseen, from, to := g.dropped, s.start-r.reach(), g.newest
	if s.closed {
		to = s.end + r.reach()
	}
	var room [1 + sliceCount]link
	for aside := -int(r.near); aside <= int(r.near); aside++ {
		class := uint16(rules.Class(s.class).Aside(aside))
		for each := g.shelf(class).open; each != nil; each = each.nextOpen {
			if !s.over(&each.open, r) {
				found(&each.open)
			}
		}
		for _, next := range g.heads(room[:0], class, from, to) {
			for n := 0; next.number >= g.oldest && next.high >= from; n++ {
				if n == shelfRoom {
					unseen = max(unseen, next.high)
					break
				}
				other := g.at(next.number)
				if next = other.before; !other.over(s, r) && !s.over(&other.stay, r) {
					found(&other.stay)
				}
			}
		}
	}
	return unseen
}

func (g *registry) visit(d *Detector, c *serial.Codec) {
	serial.Ints(c, &g.newest, &g.dropped, &g.front)
	serial.Ints(c, &g.room)
	if c.Since(21) {
		serial.Ints(c, &g.news)
	}
	serial.Optional(c, &g.slices, func(*sliceTable) {})
	count, last := c.Len(int(g.next-g.oldest)), stay{}
	if c.Reading() {
		g.oldest, g.next = 1, 1
	} else {
		c.Grow(count * usualStayBytes)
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
func (s *stay) visit(d *Detector, c *serial.Codec, like *stay) {
	c.Bools(&s.closed, &s.bounded)
	serial.Ints(c, &s.track)
	serial.Ints(c, &s.class)
	ref := int64(s.ref)
	serial.Near(c, &ref, int64(like.ref))
	serial.Near(c, &s.start, like.start)
	serial.Near(c, &s.earliest, s.start+like.earliest-like.start)
	if s.ref = uint64(ref); s.closed {
		serial.Near(c, &s.end, s.start)
		serial.Near(c, &s.latest, s.earliest+s.end-s.start)
	}
	if s.track < nobody || int(s.track) >= len(d.store.Tracks) {
		c.Fail(errors.New("a process is missing"))
	}
}
