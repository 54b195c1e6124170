// Package registry indexes the recent intervals of a `pairs` rule's processes by class, the hash of their state.
//
// One look then shows which of a process's hundreds of pairs an interval concerns, and the others need
// not read it. Its memory is bounded, so a look also says up to when it may have missed something.
package registry

import (
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/rules"
)

const (
	// StragglerWait is how long a closed interval is kept for a few running processes that have yet to pass it.
	// For many it is kept until MostAhead.
	StragglerWait = int64(time.Second) / 3
	// Between fewestEach and about mostEach intervals are kept for each process.
	fewestEach, mostEach = 16, 4096
	// A look goes back through at most longestChain in one chain.
	longestChain = 256
	// MostAhead is how far ahead of nearly all processes an interval may end and be kept. When
	// a later one was dropped, they would all be in doubt until its time.
	MostAhead = 2 * int64(time.Second)
	// usualBytes is a little more than an interval takes in a checkpoint.
	usualBytes = 24
	// forgotten is the track of an interval whose process is no longer known.
	forgotten = -1
)

// Registry holds the intervals of one rule.
type Registry struct {
	// closed is a ring of the intervals numbered from oldest up to next, in order of arrival.
	closed       []entry
	oldest, next uint64
	// ahead has those that are not yet in the ring, in order of arrival.
	ahead []*parked
	// newest is the latest end of any in the ring, and dropped of those that are gone. front is a label
	// that several processes have reached.
	newest, dropped, front int64
	// room is how many more are filed before the next clearing.
	room int
	// News counts towards the owner's next merge of backlogs.
	News int
	// ToCome is as in detect.Detector.Expect. A trace has no checkpoints, so it is not saved.
	ToCome int64
	// buckets is indexed by the two bytes of a class.
	buckets [256]*[256]bucket
	slices  *sliceTable
	// families has those of which any interval was ever filed. It only spares looks that would find nothing.
	families [rules.Families]bool
	// elements runs beside closed once an interval is filed by element, and shelves then takes the place of buckets.
	elements []rules.Element
	shelves  map[rules.Element]*shelf
}

// New returns an empty registry.
func New() *Registry {
	return &Registry{shelves: map[rules.Element]*shelf{}, oldest: 1, next: 1, newest: math.MinInt64, dropped: math.MinInt64, front: math.MinInt64, ToCome: math.MaxInt64}
}

// bucket holds the intervals of one class.
type bucket struct {
	closed link
	open   *Node
}

// link leads to a closed interval, and gives the latest end of it and all before it in its chain.
type link struct {
	number uint64
	high   int64
}

// entry is a closed interval, and the one before it in its chain.
type entry struct {
	Interval
	before link
}

func (g *Registry) bucket(class uint16) *bucket {
	page := &g.buckets[class>>8]
	if *page == nil {
		*page = new([256]bucket)
	}
	return &(*page)[uint8(class)]
}

func (g *Registry) bucketToFile(class uint16) *bucket {
	g.families[rules.Class(class).Family()] = true
	return g.bucket(class)
}

func (g *Registry) at(number uint64) *entry { return &g.closed[number&uint64(len(g.closed)-1)] }

// NeedsClearing reports whether Clear should be called before an interval is added.
func (g *Registry) NeedsClearing(s *Interval) bool { return g.room <= 0 || g.FarAhead(s.End) }

// Add keeps a closed interval under an element, or under its class if that is 0, and reports whether it could.
func (g *Registry) Add(s *Interval, e rules.Element) bool {
	if g.FarAhead(s.End) {
		return false
	}
	g.room--
	g.push(s, e)
	return true
}

// File keeps a closed interval under its class, however far ahead it is.
func (g *Registry) File(s *Interval) { g.push(s, 0) }

// Empty undoes each File.
func (g *Registry) Empty() {
	for ; g.oldest < g.next; g.oldest++ {
		g.bucket(g.at(g.oldest).Class).closed = link{}
	}
	g.newest = math.MinInt64
}

// DropClosed drops all the closed intervals.
func (g *Registry) DropClosed() {
	g.unpark(math.MaxInt64)
	g.oldest, g.dropped = g.next, max(g.dropped, g.newest)
}

// Node lists an open interval, whose memory stays the caller's.
type Node struct {
	interval *Interval
	next     *Node
	// from is the pointer that leads to it, since a class may have thousands.
	from **Node
}

// AddOpen lists an open interval by a node. Its class must not change until RemoveOpen.
func (g *Registry) AddOpen(n *Node, s *Interval) {
	b := g.bucketToFile(s.Class)
	*n, b.open = Node{s, b.open, &b.open}, n
	if n.next != nil {
		n.next.from = &n.next
	}
}

// RemoveOpen undoes AddOpen.
func (g *Registry) RemoveOpen(n *Node) {
	*n.from = n.next
	if n.next != nil {
		n.next.from = n.from
	}
}

// Front is a label that several processes had reached at the last Clear.
func (g *Registry) Front() int64 { return g.front }

// Dropped is the latest end of the intervals that are no longer kept.
func (g *Registry) Dropped() int64 { return g.dropped }

// Renumber gives the closed intervals their tracks' new indexes, of which -1 stands for a forgotten one.
func (g *Registry) Renumber(indexes []int32) {
	for number := g.oldest; number < g.next; number++ {
		if s := g.at(number); s.Track != forgotten {
			s.Track = indexes[s.Track]
		}
	}
	for _, s := range g.ahead {
		if s.Track != forgotten {
			s.Track = indexes[s.Track]
		}
	}
}

// FarAhead reports whether an interval that ends at a label is too far past the front to be kept.
func (g *Registry) FarAhead(label int64) bool { return label-MostAhead > g.front }

// Clear finds the front, and drops the intervals that are no longer worth keeping.
// It sorts the labels that all the processes have reached, and those that the running ones have, of which so many are live.
func (g *Registry) Clear(all, running []int64, live int, reach int64) {
	n := len(all)
	slices.Sort(all)
	g.front, g.room = all[max(n-2-live/16, 0)], fewestEach*n/2
	g.unpark(g.front + MostAhead)
	running = append(running, g.front)
	slices.Sort(running)
	for ; g.next-g.oldest > uint64(fewestEach*n); g.oldest++ {
		end := g.at(g.oldest).End
		if last := end + reach; last >= running[0] && last+StragglerWait >= running[len(running)/16] && last+MostAhead >= g.front &&
			g.next-g.oldest <= uint64(mostEach*n) {
			break
		}
		g.dropped = max(g.dropped, end)
		if e := g.elementAt(g.oldest); e != 0 {
			g.tidyShelf(e, g.oldest+1)
		}
	}
	if g.slices == nil && g.next-g.oldest > sliceAbove {
		g.Slice()
	}
}

func (g *Registry) push(s *Interval, e rules.Element) {
	if g.next-g.oldest == uint64(len(g.closed)) {
		// A number's place in a ring of twice the size is in one half or the other.
		g.closed = append(g.closed, g.closed...)
		if len(g.closed) == 0 {
			g.closed = make([]entry, 1)
		}
	}
	g.at(g.next).Interval, g.newest = *s, max(g.newest, s.End)
	if e != 0 || g.elements != nil {
		g.setElement(g.next, e)
	}
	g.chain(g.next)
	g.next++
}

// Meet calls found for each interval that s may overlap, in the classes that meet its own, given near. It returns the latest end
// among those that it could not look at.
func (g *Registry) Meet(s *Interval, near rules.Class, reach int64, refute bool, found func(*Interval)) (unseen int64) {
	unseen = g.dropped
	for f := range rules.Families {
		if g.families[f] {
			unseen = max(unseen, g.meetFamily(s, f, near, reach, refute, found))
		}
	}
	return unseen
}

func (g *Registry) meetFamily(s *Interval, f rules.Family, near rules.Class, reach int64, refute bool, found func(*Interval)) (unseen int64) {
	unseen, from, to := g.dropped, s.Start-reach, g.newest
	if s.Closed {
		to = s.End + reach
	}
	var room [1 + sliceCount]link
	for met := range rules.Class(s.Class).Among(f, near) {
		class := uint16(met)
		for each := g.bucket(class).open; each != nil; each = each.next {
			if s.mayOverlap(each.interval, reach, refute) {
				found(each.interval)
			}
		}
		for _, next := range g.heads(room[:0], class, from, to) {
			if next.high >= from {
				unseen = max(unseen, g.meetChain(next, s, reach, refute, found))
			}
		}
	}
	return unseen
}

// meetChain is Meet for one chain of closed intervals.
func (g *Registry) meetChain(next link, s *Interval, reach int64, refute bool, found func(*Interval)) (unseen int64) {
	for n := 0; next.number >= g.oldest && next.high >= s.Start-reach; n++ {
		if n == longestChain {
			return next.high
		}
		other := g.at(next.number)
		if next = other.before; s.mayOverlap(&other.Interval, reach, refute) {
			found(&other.Interval)
		}
	}
	return math.MinInt64
}

// Visit saves or restores the registry.
func (g *Registry) Visit(c *serial.Codec, tracks int) {
	serial.Ints(c, &g.newest, &g.dropped, &g.front)
	serial.Ints(c, &g.room)
	byElement := g.elements != nil
	if c.Since(21) {
		c.Bools(&byElement)
		serial.Ints(c, &g.News)
	}
	serial.Optional(c, &g.slices, func(*sliceTable) {})
	count, last := c.Len(int(g.next-g.oldest)), Interval{}
	if c.Reading() {
		g.oldest, g.next = 1, 1
	} else {
		c.Grow(count * usualBytes)
	}
	for i := range uint64(count) {
		var s Interval
		var e rules.Element
		if !c.Reading() {
			s, e = g.at(g.oldest+i).Interval, g.elementAt(g.oldest+i)
		}
		s.Visit(c, tracks, &last)
		if byElement {
			serial.Ints(c, (*uint32)(&e))
		}
		if c.Reading() {
			g.push(&s, e)
		}
		last = s
	}
	if c.Since(22) {
		g.visitAhead(c, tracks)
	}
}

// PrefetchBatch is how many events are worth fetching for at once.
const PrefetchBatch = 32

// Prefetch fetches what Meet will read for some events, the first at the given label. It goes back along all their chains at once.
func (g *Registry) Prefetch(keys []track.Key, first, reach int64) {
	links := make([]link, 0, 4*PrefetchBatch)
	for _, k := range keys {
		links = g.heads(links, k.Class(), k.Label(first)-reach, k.Label(first)+reach)
	}
	for depth := 0; len(links) > 0 && depth < longestChain; depth++ {
		n := 0
		for _, to := range links {
			if to.number >= g.oldest && to.high >= first-reach {
				links[n] = g.at(to.number).before
				n++
			}
		}
		links = links[:n]
	}
}
