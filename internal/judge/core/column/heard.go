package column

import (
	"math"
	"slices"
	"sync"
)

// Dialogue is what some spells of one process tell of its messages with another. A spell ended before one of the other's
// began if its entry in Closes is at most that one's in Heard. Both count events from just before the first that closes one.
type Dialogue struct {
	// Closes rises, and is Unclosed for a spell that goes on. Heard never falls, and may miss a stamp.
	Closes, Heard []int16

	view          *View
	first, end    int
	stream        *Stream
	origin        uint64
	newest, ended []int16
}

// Unclosed is above every entry of Heard.
const Unclosed = math.MaxInt16

// Set finds the Closes of a view's spells from first up to end. It reports false if they are not of one run of events, or too many.
// None may be a gap.
func (d *Dialogue) Set(v *View, first, end int) bool {
	d.view, d.first, d.end, d.stream, d.Closes = v, first, end, nil, slices.Grow(d.Closes[:0], end-first)
	for spell := first + 1; spell <= end && spell < len(v.Classes); {
		p, i, n := v.opened(spell, end+1)
		if i == 0 || p.opens[i].row() < 0 || d.stream != nil && d.stream != p.stream {
			return false
		}
		if d.stream == nil {
			d.stream, d.origin = p.stream, p.Seq+uint64(p.opens[i].row())-1
		}
		if p.Seq+uint64(p.opens[i+n-1].row())-d.origin >= Unclosed {
			return false
		}
		closes := d.Closes[len(d.Closes):][:n]
		setCloses(closes, p.opens[i:][:n], int(p.Seq-d.origin))
		d.Closes, spell = d.Closes[:len(d.Closes)+n], spell+n
	}
	if len(d.Closes) < end-first {
		d.Closes = append(d.Closes, Unclosed)
	}
	return d.stream != nil
}

//go:noinline
func setCloses(closes []int16, opens []opening, shift int) {
	if n := len(opens); opens[n-1].row()-opens[0].row() == n-1 {
		// Each event has opened one, as is usual in a backlog.
		copy(closes, counting()[opens[0].row()+shift:])
		return
	}
	for k, o := range opens[:len(closes)] {
		closes[k] = int16(o.row() + shift)
	}
}

var counting = sync.OnceValue(func() []int16 {
	numbers := make([]int16, Unclosed)
	for i := range numbers {
		numbers[i] = int16(i)
	}
	return numbers
})

// Ended returns, for each count of events up to the last that closes a spell, how many spells they have closed.
func (d *Dialogue) Ended() []int16 {
	closes := d.Closes
	if closes[len(closes)-1] == Unclosed {
		closes = closes[:len(closes)-1]
	}
	if int(closes[len(closes)-1]) == len(closes) {
		return counting()[:len(closes)+1]
	}
	events := int(closes[len(closes)-1]) + 1
	d.ended = append(d.ended[:0], make([]int16, events)...)
	ended, most := d.ended, int16(0)
	for spell, count := range closes {
		ended[count] = int16(spell + 1)
	}
	for count, spells := range ended {
		most = max(most, spells)
		ended[count] = most
	}
	return ended
}

// opened returns the first of the view's pages that has a spell, the spell's index there, and how many it has from there up to end.
func (v *View) opened(spell, end int) (p *Page, i, n int) {
	if p, i = v.page(spell - 1); i+1 == len(p.opens) {
		return p, 0, 0
	}
	return p, i + 1, min(len(p.opens)-i-1, min(end, len(v.Classes))-spell)
}

// Hear finds what its spells had Heard of the other's, once both are Set. It reports false if a stamp is not what it seems.
func (d *Dialogue) Hear(other *Dialogue) bool {
	d.Heard = append(slices.Grow(d.Heard[:0], d.end-d.first), 0)
	for spell := d.first + 1; spell < d.end; {
		p, i, n := d.view.opened(spell, d.end)
		t, opens, heard := &p.Table, p.opens[i:][:n], d.Heard[len(d.Heard):][:n]
		from, to := p.Receipts.Of[opens[0].row()].End(), p.Receipts.Of[opens[n-1].row()].End()
		from -= min(from, heardStamps)
		// newest has what was heard before each stamp, and after the last.
		d.newest = slices.Grow(d.newest[:0], int(to-from)+1)[:to-from+1]
		newest, peer := d.newest, p.peerOf(other.stream)
		if newest[0] = d.Heard[len(d.Heard)-1]; peer < 0 {
			return false
		}
		for link := range t.Unusual(uint32(peer), from, to) {
			if stamp := p.mention(link, opens[n-1].row()); stamp.Seq > other.origin && !other.view.BearsOut(&stamp) {
				return false
			}
		}
		t.Newest(newest[1:], uint32(peer), from, to, other.origin, newest[0])
		if !other.bearsOut(heard, p, opens, newest, from) {
			return false
		}
		d.Heard, spell = d.Heard[:len(d.Heard)+n], spell+n
	}
	// Nothing can have heard of the end of a spell that goes on.
	for i := len(d.Heard) - 1; d.Heard[i] == Unclosed; i-- {
		d.Heard[i]--
	}
	return true
}

// bearsOut sets what some spells of a page had heard of its events, given what was before each link from one on.
// It reports whether its view has those events, and they can have come first.
func (d *Dialogue) bearsOut(heard []int16, receiver *Page, opens []opening, newest []int16, from uint32) bool {
	k, own := 0, &receiver.Receipts
	for ; k < len(opens) && newest[own.Of[opens[k].row()].End()-from] == 0; k++ {
		heard[k] = 0
	}
	for _, p := range d.view.pages {
		if p.stream != d.stream {
			continue
		}
		shift := int(d.origin - p.Seq)
		n, early := hearOf(heard[k:], opens[k:], own.Of, p.Receipts.Of, newest, from, shift, own.Base-p.Receipts.Base)
		if exact := own.exact() && p.Receipts.exact(); early || !exact {
			for i, count := range heard[k:][:n] {
				if receiver.Records[opens[k+i].row()].HLC.Precedes(p.Records[int(count)+shift].HLC) != 0 {
					return false
				}
			}
		}
		k += n
	}
	return k == len(opens)
}

// hearOf sets what spells had heard for as long as the events are among those sent, from which they lie a shift away, and counts those spells.
// It reports whether any ranks below what it had heard, given how far its base is above the sender's.
// Whether a spell has heard news comes at random, so each is checked, and nothing branches.
//
//go:noinline
func hearOf(heard []int16, opens []opening, own, sent []Receipt, newest []int16, from uint32, shift int, above int64) (n int, early bool) {
	heard = heard[:len(opens)]
	leads := int64(0)
	for ; n < len(opens); n++ {
		receipt := own[opens[n].row()]
		count := newest[receipt.End()-from]
		named := uint(int(count) + shift)
		if named >= uint(len(sent)) {
			break
		}
		heard[n] = count
		leads |= above + int64(receipt.Rank) - int64(sent[named].Rank)
	}
	return n, leads < 0
}

// mostSenders bounds a search among a page's.
const mostSenders = 1 << 10

// peerOf returns a stream's place among the page's first senders, or -1.
func (p *Page) peerOf(s *Stream) int {
	return slices.IndexFunc(p.Senders[:min(len(p.Senders), mostSenders)], func(sender Sender) bool { return sender.Stream == s })
}
