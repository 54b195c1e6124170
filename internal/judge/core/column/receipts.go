package column

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/prefetch"
	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Receipts is all that most walks read of a page's events, in a fifth of the memory.
type Receipts struct {
	Of []Receipt
	// Base is added to each Rank. Unless the ranks are exact, that puts them above any HLC's.
	Base int64
	// Ceiling is then lifted too.
	Ceiling clock.Ceiling
}

// Receipt is one event's.
type Receipt struct {
	Rank uint32
	// stamps is twice the end of its links, plus one if any of them is full.
	stamps uint32
}

// End is the index at which its links end.
func (r Receipt) End() uint32 { return r.stamps >> 1 }

// Full is 1 if any of its stamps is, and else 0.
func (r Receipt) Full() uint32 { return r.stamps & 1 }

const (
	countBits = 8
	inexact   = 1 << 60
)

// RankOf returns a number that compares with exact ranks as the HLC does with theirs.
func RankOf(h event.HLC) int64 {
	count := min(h.C, 1<<countBits-1)
	if h.L%event.HLCGrain != 0 {
		count = 1<<countBits - 1
	}
	return h.L&-event.HLCGrain/(event.HLCGrain>>countBits) | int64(count)
}

func (r *Receipts) exact() bool { return r.Base != inexact }

// addReceipts enters the page's new events. Their ranks are exact if each stands for one HLC, and all links are packed.
// That holds for a page of minutes, from an SDK that is not dragged far.
func (p *Page) addReceipts() {
	r, first := &p.Receipts, len(p.Receipts.Of)
	records := p.Records[first:]
	if len(records) == 0 {
		return
	}
	if first == 0 {
		r.Base, r.Ceiling = RankOf(records[0].HLC), clock.NoCeiling
	}
	r.Of = slices.Grow(r.Of, len(records))[:len(p.Records)]
	of, ends, base := r.Of[first:][:len(records)], p.Table.Ends[first:][:len(records)], uint32(r.Base)
	times, counts, drag := uint64(0), uint64(0), int64(-event.MaxTime)
	for i := range records {
		rec := &records[i]
		times, counts, drag = times|uint64(rec.HLC.L), counts|rec.HLC.C, max(drag, rec.HLC.L-rec.Time)
		of[i] = Receipt{uint32(uint64(rec.HLC.L)/(event.HLCGrain>>countBits)+rec.HLC.C) - base, ends[i].Links<<1 | uint32(rec.Facts&event.HasFull/event.HasFull)}
	}
	for i := p.run(first); i < len(p.Runs); i++ {
		r.Ceiling.Add(&p.Runs[i].Clock, drag)
	}
	if times%event.HLCGrain != 0 || counts>>countBits != 0 || (RankOf(records[len(records)-1].HLC)-r.Base)>>32 != 0 || !p.Table.AllPacked() {
		r.Base = inexact
		r.Ceiling.Lift()
	}
}

// FetchReceipts fetches what walks will read around a row. It guesses where the stamps lie.
func (p *Page) FetchReceipts(row int) {
	const before, after, senders = 24, 56, 8
	of := p.Receipts.Of
	from, to := max(row-before, 0), min(row+after, len(of))
	prefetch.Slice(of[from:to])
	prefetch.Slice(p.Senders[:min(len(p.Senders), senders)])
	fetchPart(p.Table.Links, float32(from)/float32(len(of)), float32(to)/float32(len(of)), before)
}

// Stamp returns what one of its links names, with the reading if it is full. It may be known to be plain.
func (p *Page) Stamp(n uint32, plain bool) (_ *Stream, seq uint64, full *event.Reading) {
	t := &p.Table
	if plain {
		s := &p.Senders[t.Links[n].Peer()]
		return s.Stream, s.Base + t.Links[n].Rise(), nil
	}
	link := t.Link(n)
	if link.Full != 0 {
		full = &t.Fulls[link.Full-1]
	}
	return p.Senders[link.Peer].Stream, link.Seq, full
}
