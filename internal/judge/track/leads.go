package track

import "github.com/skewmon/skewmon/internal/model/event"

// Most stamps that a walk meets name an event too old to matter, which it must still read
// to know that. Each lies in memory that no cache holds. So a walk gathers the stamps of
// several stretches, and reads their events together. See Warm.

// stretchesAtOnce is how many stretches are scanned before their stamps are followed.
const stretchesAtOnce = 16

// lead is a stamp that the walk has yet to follow.
type lead struct {
	receiver At
	link     event.Link
	// sent is where its event is saved, if that alone decides where it leads.
	// in is the chunk there, if that is in memory.
	sent Cursor
	in   *Chunk
}

// seqs is a range of one sender's events that more stamps could add nothing to.
type seqs struct{ from, count uint64 }

// gather lists the stamps that e received. One from the target's process may end
// the walk, and is followed at once.
func (w *Walker) gather(e At) {
	c := e.Chunk
	for l := range c.table.LinksOf(e.Index) {
		known := &w.gathered[l.Peer]
		if l.Seq-known.from < known.count && l.Full == 0 {
			continue
		}
		t, next := c.sender(l), lead{receiver: e, link: l}
		if t == w.target.Track() {
			w.follow(e, l)
			continue
		}
		if t != nil && l.Full == 0 {
			if r, end := t.locate(c.table.Peers[l.Peer].Incarnation, l.Seq); r != nil && l.Seq-r.seq < end-r.pos {
				*known, next.sent = seqs{r.seq, l.Seq - r.seq + 1}, Cursor{t, r.pos + l.Seq - r.seq}
			}
		}
		w.leads = append(w.leads, next)
	}
}

// followLeads does the same whichever chunks are in memory, but sooner if they are.
func (w *Walker) followLeads() {
	leads, sum := w.leads, uint64(0)
	for i := range leads {
		if l := &leads[i]; l.sent.Track != nil {
			l.in = l.sent.Track.peek(l.sent.Pos)
		}
	}
	for i := range leads {
		if l := &leads[i]; l.in != nil {
			hlc := &l.in.Points[l.sent.Pos-l.in.base].HLC
			sum += uint64(hlc.L) + hlc.C
		}
	}
	Keep(sum)
	for i := range leads {
		if l := &leads[i]; l.in == nil || !w.tooOld(At{l.in, int(l.sent.Pos - l.in.base)}) {
			w.follow(l.receiver, l.link)
		}
	}
	w.followed, w.leads = w.followed+len(leads), leads[:0]
}

// tooOld reports whether e's HLC shows that it does not follow the target.
func (w *Walker) tooOld(e At) bool {
	return e.OK() && !e.Point().HLC.IsZero() && !w.hlc.Less(e.Point().HLC)
}

// warmEnds fetches what it takes to begin scanning the stretches.
func warmEnds(stretches []stretch) (sum uint64) {
	var ends [stretchesAtOnce]At
	for i := range stretches {
		s := &stretches[i]
		if c := s.track.peek(s.to); c != nil {
			ends[i] = At{c, int(s.to - c.base)}
			sum += uint64(len(c.clocks)+len(c.table.Links)+len(c.table.Peers)+len(c.senders)) + uint64(ends[i].linksEnd()) + uint64(c.Points[max(ends[i].Index-1, 0)].Flags)
		}
	}
	for _, e := range ends[:len(stretches)] {
		if e.OK() && e.linksEnd() > 0 {
			table := &e.Chunk.table
			sum += uint64(e.Clock().warm()) + uint64(table.Links[e.linksEnd()-1]) + table.Peers[0].Incarnation
			if e.Chunk.senders[0].Load() == nil {
				sum++
			}
		}
	}
	return sum
}
