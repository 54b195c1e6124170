package registry

import (
	"errors"
	"math"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// Under a rule that needs a shared item, the registry files by element. It does not file each interval under
// each of its elements, but only each holding: one interval that covers a run of those which all have the element.
// So a change to a long list files one entry for each element that went.

// Holdings are those of one process that have yet to end. The zero value has none.
type Holdings struct {
	// held is in the order of its elements.
	held, spare []*holding
}

type holding struct {
	Interval
	element rules.Element
	// owner is the process's open interval.
	owner *Interval
	shelf *shelf
	// next and previous link the open holdings of an element.
	next     *holding
	previous **holding
}

// shelf has the holdings of an element, without and with rules.OfB.
type shelf [2]struct {
	closed link
	open   *holding
}

func sideOf(e rules.Element) int { return int(e / rules.OfB) }

func (g *Registry) shelfOf(e rules.Element) *shelf {
	s := g.shelves[e&^rules.OfB]
	if s == nil {
		s = new(shelf)
		g.shelves[e&^rules.OfB] = s
	}
	return s
}

// tidyShelf drops that of an element if it has nothing from a closed interval's number on.
func (g *Registry) tidyShelf(e rules.Element, oldest uint64) {
	if s := g.shelves[e&^rules.OfB]; s != nil && s[0].open == nil && s[1].open == nil && max(s[0].closed.number, s[1].closed.number) < oldest {
		delete(g.shelves, e&^rules.OfB)
	}
}

// elementAt returns that of a closed interval, or 0 if it is filed by class.
func (g *Registry) elementAt(number uint64) rules.Element {
	if g.elements == nil {
		return 0
	}
	return g.elements[number&uint64(len(g.elements)-1)]
}

// setElement follows push, which may have made the ring longer.
func (g *Registry) setElement(number uint64, e rules.Element) {
	if g.elements == nil {
		g.elements = make([]rules.Element, len(g.closed))
	} else if len(g.elements) < len(g.closed) {
		g.elements = append(g.elements, g.elements...)
	}
	g.elements[number&uint64(len(g.elements)-1)] = e
}

func (g *Registry) shelve(h *holding) {
	h.shelf = g.shelfOf(h.element)
	h.previous = &h.shelf[sideOf(h.element)].open
	h.next, *h.previous = *h.previous, h
	if h.next != nil {
		h.next.previous = &h.next
	}
}

func (g *Registry) unshelve(h *holding) {
	*h.previous = h.next
	if h.next != nil {
		h.next.previous = h.previous
	}
	g.tidyShelf(h.element, g.oldest)
}

// AddHoldings lists restored holdings, of the process whose open interval is given.
func (g *Registry) AddHoldings(hs *Holdings, open *Interval) {
	for _, h := range hs.held {
		h.owner = open
		g.shelve(h)
	}
}

// RemoveHoldings undoes AddHoldings and Hold.
func (g *Registry) RemoveHoldings(hs *Holdings) {
	for _, h := range hs.held {
		g.unshelve(h)
	}
}

// Cover widens the holdings to take in one of their process's intervals.
func (hs *Holdings) Cover(s *Interval) {
	for _, h := range hs.held {
		h.cover(s)
	}
}

func (h *holding) cover(s *Interval) {
	h.earliest, h.bounded = min(h.earliest, s.earliest), h.bounded && s.bounded && h.ref == s.ref
	if s.Closed {
		h.End, h.latest, h.Track, h.Class = s.End, max(h.latest, s.latest), s.Track, s.Class
	}
}

// Hold makes the holdings those of an open interval, which has the given sorted elements. The interval
// before it must have been passed to Cover. Each holding that thus ends is passed to ended, to be added.
func (g *Registry) Hold(hs *Holdings, open *Interval, elements []rules.Element, ended func(*Interval, rules.Element)) {
	old, held := hs.held, hs.spare[:0]
	for len(old)+len(elements) > 0 {
		switch {
		case len(elements) == 0 || len(old) > 0 && old[0].element < elements[0]:
			old[0].Closed = true
			ended(&old[0].Interval, old[0].element)
			g.unshelve(old[0])
			old = old[1:]
		case len(old) == 0 || elements[0] < old[0].element:
			h := &holding{Interval: *open, element: elements[0], owner: open}
			h.latest = math.MinInt64
			g.shelve(h)
			held, elements = append(held, h), elements[1:]
		default:
			old[0].cover(open)
			held, old, elements = append(held, old[0]), old[1:], elements[1:]
		}
	}
	clear(hs.held)
	hs.held, hs.spare = held, hs.held
}

// MeetHolders is Meet for the newest interval of the process with these holdings. Of each interval that
// it finds, only Track and Start are set. Start is the latest at which one that matches may have opened.
func (g *Registry) MeetHolders(hs *Holdings, s *Interval, flip rules.Element, reach int64, refute bool, found func(*Interval)) (unseen int64) {
	unseen, from := g.dropped, s.Start-reach
	closed := func(other *Interval) { found(&Interval{Start: other.End, Track: other.Track}) }
	for _, h := range hs.held {
		others := &h.shelf[sideOf(h.element^flip)]
		for each := others.open; each != nil; each = each.next {
			if each.owner != s && !s.Precedes(&each.Interval, reach, refute) {
				found(each.owner)
			}
		}
		if others.closed.high >= from {
			unseen = max(unseen, g.meetChain(others.closed, s, reach, refute, closed))
		}
	}
	return unseen
}

// Visit saves or restores the holdings, which are then not listed until AddHoldings.
func (hs *Holdings) Visit(c *serial.Codec) {
	last := new(holding)
	serial.Slice(c, &hs.held, func(each **holding) {
		if c.Reading() {
			*each = new(holding)
		}
		h := *each
		c.Bools(&h.bounded)
		serial.Ints(c, (*uint32)(&h.element))
		ref := int64(h.ref)
		serial.Near(c, &ref, int64(last.ref))
		serial.Near(c, &h.Start, last.Start)
		serial.Near(c, &h.earliest, last.earliest)
		serial.Near(c, &h.latest, last.latest)
		if h.element <= last.element {
			c.Fail(errors.New("a process's elements are out of order"))
		}
		h.ref, last = uint64(ref), h
	})
}
