package track

import "github.com/skewmon/skewmon/internal/model/event"

// stretchesAtOnce is how many stretches are scanned before their stamps are followed.
const stretchesAtOnce = 16

// lead is a stamp that the walk has yet to follow.
type lead struct {
	receiver At
	link     event.Link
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
				*known = seqs{r.seq, l.Seq - r.seq + 1}
			}
		}
		w.leads = append(w.leads, next)
	}
}

func (w *Walker) followLeads() {
	for _, l := range w.leads {
		w.follow(l.receiver, l.link)
	}
	w.followed, w.leads = w.followed+len(w.leads), w.leads[:0]
}

// tooOld reports whether e's HLC shows that it does not follow the target.
func (w *Walker) tooOld(e At) bool {
	return e.OK() && !e.Point().HLC.IsZero() && !w.hlc.Less(e.Point().HLC)
}
