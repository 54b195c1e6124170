package track

import (
	"slices"
	"sort"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
)

// ChainSearch follows the messages that one process received back through their senders. It can stop anywhere and
// go on later, and for the next receipt it reads only what it has not read yet. The zero value is ready.
type ChainSearch struct {
	// Stamps holds the newest of each process that is new with the receipt.
	Stamps []event.Stamp
	// Routes has the way by which each came.
	Routes []Route
	// hashes has that of each one's process.
	hashes []uint64
	// Cut says that it has come to events that are not kept, and Uncopied that some never were.
	Cut, Uncopied bool
	// named is the highest seq that it has met of each stream.
	named seqs
	// unread is what it has yet to read, and absent what it cannot, since that is not saved.
	unread, absent []passage
	// end is the position after the receipt, and time its reading.
	end  uint64
	time int64
}

// passage is a stream's events from just after one seq up to a stamp.
type passage struct {
	event.Stamp
	after uint64
	// sender, if it is set, spares a search by name. It may since have been forgotten.
	sender *Track
	// route leads from the stamp's event to the receipt.
	route Route
}

// Reset forgets all.
func (u *ChainSearch) Reset() {
	u.named.reset()
	*u = ChainSearch{Stamps: u.Stamps[:0], Routes: u.Routes[:0], hashes: u.hashes[:0], named: u.named, unread: u.unread[:0], absent: u.absent[:0]}
}

// At reports whether e is the receipt that it followed last.
func (u *ChainSearch) At(e At) bool { return u.end == e.Pos()+1 }

// Follow reads back from the receipt e, for about so many events and stamps. It returns how many it
// read, and whether that was all that are saved. A later receipt must seek nothing older.
func (u *ChainSearch) Follow(e At, q *ChainQuery, limit int) (steps int, done bool) {
	if u.At(e) && u.misled(e.Track().store, q) {
		u.Reset()
	}
	if u.At(e) {
		if len(u.unread) == 0 {
			u.unread, u.absent = u.absent, u.unread
		}
		return u.read(e.Track(), q, limit)
	}
	if e.Pos() < u.end || e.Point().Time < u.time || len(u.unread) > 0 || q.setBack() {
		u.Reset()
	}
	u.Cut, u.Uncopied, u.hashes, u.Routes = false, false, u.hashes[:0], u.Routes[:0]
	u.Stamps, u.absent, u.end, u.time = u.Stamps[:0], u.absent[:0], e.Pos()+1, e.Point().Time
	// A message that has its time is no chain, and EarlyStamps gives it.
	own := u.meet(e, e.Track(), q, false, Route{})
	steps, done = u.read(e.Track(), q, limit)
	return steps + own, done
}

// standsIn reports whether s may have taken the place of p's event.
// While the event that a stamp without a time names is not saved, its sender's last one stands in for it.
func (p *passage) standsIn(s event.Stamp) bool {
	return !p.Full && s.Stream == p.Stream && s.Seq < p.Seq
}

// misled reports whether an event has come that was missing from a route. So it does if one that stood in for it
// is among the Stamps, and it is not sought itself.
func (u *ChainSearch) misled(store *Store, q *ChainQuery) bool {
	partial := slices.ContainsFunc(u.Routes, func(r Route) bool { return r.partial })
	return slices.ContainsFunc(u.absent, func(p passage) bool {
		if !partial && !slices.ContainsFunc(u.Stamps, p.standsIn) {
			return false
		}
		named := store.saved(p.Stamp)
		return named.OK() && (partial || named.Point().Time < q.since)
	})
}

// meet queues what one event's stamps add, and returns their number.
func (u *ChainSearch) meet(x At, receiver *Track, q *ChainQuery, relayed bool, route Route) (stamps int) {
	route.hops++
	table := &x.Chunk.table
	start, end := table.Start(x.Index).Links, x.linksEnd()
	for n := start; n < end; n++ {
		l := table.Link(n)
		sender, stream := x.Chunk.sender(l), table.Peers[l.Peer].Stream
		if sender == receiver || l.Full > 0 && q.excludesStamp(event.Stamp{Full: true, HLC: table.Fulls[l.Full-1].HLC}) {
			continue
		}
		var hash uint64
		if sender != nil {
			// Names that share their bytes compare at once.
			stream.Process, hash = sender.Name, sender.hash
		} else {
			hash = hashName(stream.Process)
		}
		named := u.named.of(stream, hash)
		if l.Seq <= *named {
			continue
		}
		u.unread = append(u.unread, passage{after: *named, sender: sender, route: route})
		s := &u.unread[len(u.unread)-1].Stamp
		s.Stream, s.Seq, *named = stream, l.Seq, l.Seq
		if l.Full == 0 {
			continue
		}
		s.Full, s.Time, s.HLC = true, table.Fulls[l.Full-1].Time, table.Fulls[l.Full-1].HLC
		if relayed && s.Time >= q.since {
			u.note(s, hash, route)
		}
	}
	return int(end - start)
}

func (u *ChainSearch) read(receiver *Track, q *ChainQuery, limit int) (steps int, done bool) {
	// Even with no steps, it learns which of those that are queued are absent.
	i := 0
	for queued := len(u.unread); i < len(u.unread) && (steps < limit || limit == 0 && i < queued); i++ {
		p := u.unread[i]
		sent := u.enter(&p, receiver.store, q)
		p.route.partial = p.route.partial || sent.OK() && sent.Seq() != p.Seq
		for x := sent; x.OK() && x.Chunk.incarnation == p.Incarnation && x.Seq() > p.after && !q.excludes(x); x = x.Prev() {
			if steps >= limit {
				u.unread = append(u.unread, passage{event.Stamp{Stream: p.Stream, Seq: x.Seq()}, p.after, p.sender, p.route.via(x, sent)})
				break
			}
			if q.leaps {
				x = x.riseOfHLC(x.Seq() - p.after - 1)
			}
			if x.Receives() {
				steps += u.meet(x, receiver, q, true, p.route.via(x, sent))
			}
			if steps++; x.Seq() == p.after+1 {
				break
			}
			u.Uncopied = u.Uncopied || x.Index == 0 && x.followsUncopied()
			u.Cut = u.Cut || u.Uncopied || x.Pos() == x.Track().floor
		}
	}
	u.unread = slices.Delete(u.unread, 0, i)
	return steps + i, len(u.unread) == 0
}

// riseOfHLC returns the first kept event whose HLC has the physical part of e's, at most so many back.
// It gallops, since old events are dear to read.
func (e At) riseOfHLC(most uint64) At {
	t, pos := e.Track(), e.Pos()
	beyond := func(back int) bool {
		if uint64(back) > min(most, pos-t.floor) {
			return true
		}
		x := t.At(pos - uint64(back))
		return !x.OK() || x.Chunk.incarnation != e.Chunk.incarnation || x.Point().HLC.L != e.Point().HLC.L
	}
	far := 1
	for !beyond(far) {
		far *= 2
	}
	return t.At(pos + 1 - uint64(sort.Search(far, beyond)))
}

// enter returns the newest event of a passage that is kept, and sets aside what is not saved.
func (u *ChainSearch) enter(p *passage, store *Store, q *ChainQuery) At {
	x := p.sender.named(p.Stamp)
	if !x.OK() {
		x = store.saved(p.Stamp)
	}
	if !x.OK() && (store.Awaits(p.Stamp) || store.lost(p.Stamp)) {
		if sender := store.byName[p.Process]; sender != nil {
			if r, end := sender.locate(p.Incarnation, p.Seq); r != nil {
				x = sender.At(end - 1)
			}
		}
		absent := *p
		if x.OK() {
			absent.after = max(p.after, x.Seq())
		}
		u.absent = append(u.absent, absent)
	} else if !x.OK() && !q.excludesSkipped(store, p.Stamp) {
		u.Cut, u.Uncopied = true, u.Uncopied || store.precedesCopy(p.Stamp)
	}
	if x.OK() && !p.Full && x.Point().Time >= q.since {
		u.note(new(x.stamp()), x.Track().hash, p.route)
	}
	return x
}

func (u *ChainSearch) note(s *event.Stamp, hash uint64, route Route) {
	for i, known := range u.hashes {
		if known == hash && u.Stamps[i].Process == s.Process {
			if earlierStamp(u.Stamps[i], *s) {
				u.Stamps[i], u.Routes[i] = *s, route
			}
			return
		}
	}
	u.Stamps, u.Routes, u.hashes = append(u.Stamps, *s), append(u.Routes, route), append(u.hashes, hash)
}

// Absent yields the stamps that name events which are not saved, and which the receipt is the first to follow.
func (u *ChainSearch) Absent(yield func(event.Stamp) bool) {
	for _, p := range u.absent {
		if !yield(p.Stamp) {
			return
		}
	}
}

// worstAbsent returns the one that may hide the earliest chain, of those that count.
func (u *ChainSearch) worstAbsent(counts func(event.Stamp) bool) (worst event.Stamp, ok bool) {
	for s := range u.Absent {
		if counts(s) && (!ok || worst.HLC.Less(s.HLC)) {
			worst, ok = s, true
		}
	}
	return worst, ok
}

// Visit saves or restores the chain search.
func (u *ChainSearch) Visit(c *serial.Codec) {
	serial.Ints(c, &u.end)
	serial.Ints(c, &u.time)
	c.Bools(&u.Cut, &u.Uncopied)
	serial.Slice(c, &u.Stamps, func(s *event.Stamp) {
		VisitStamp(c, s)
		if c.Reading() {
			u.Routes, u.hashes = append(u.Routes, Route{}), append(u.hashes, hashName(s.Process))
		}
	})
	for i := range u.Routes {
		u.Routes[i].visit(c)
	}
	for _, list := range []*[]passage{&u.unread, &u.absent} {
		serial.Slice(c, list, func(p *passage) {
			VisitStamp(c, &p.Stamp)
			serial.Ints(c, &p.after)
			p.route.visit(c)
		})
	}
	named := slices.SortedFunc(slices.Values(u.named.entries), func(a, b streamSeq) int { return compareStreams(a.Stream, b.Stream) })
	serial.Slice(c, &named, func(entry *streamSeq) {
		s := event.Stamp{Stream: entry.Stream, Seq: entry.seq}
		VisitStamp(c, &s)
		if c.Reading() {
			*u.named.of(s.Stream, hashName(s.Process)) = s.Seq
		}
	})
}

// VisitStamp saves or restores a stamp.
func VisitStamp(c *serial.Codec, s *event.Stamp) {
	c.String(&s.Process)
	serial.Ints(c, &s.Incarnation, &s.Seq)
	if c.Bools(&s.Full); s.Full {
		serial.Ints(c, &s.HLC.C)
		serial.Ints(c, &s.Time, &s.HLC.L)
	}
}
