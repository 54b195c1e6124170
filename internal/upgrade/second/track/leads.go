package track

import (
	"github.com/skewmon/skewmon/internal/base/prefetch"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Most stamps that a walk meets name an event too old to matter, which it must still read
// to know that. Each lies in memory that no cache holds. So a walk gathers the stamps of
// several stretches, and fetches their events together.

// stretchesAtOnce is how many stretches are scanned before their stamps are followed.
const stretchesAtOnce = 16

// lead is a saved event, of its process's newest run, that a stamp without a time names.
type lead struct {
	track *Track
	pos   uint64
	// point is the event, if that is in memory.
	point *Point
}

// gather lists the stamps that e received. One that takes more than a look at its event
// is followed at once, as is one from the target's process, which may end the walk.
func (w *Walker) gather(e At) {
	table := &e.Chunk.table
	for n, end := table.Start(e.Index).Links, e.linksEnd(); n < end; n++ {
		switch l := table.Links[n]; {
		case !table.Plain(n):
			w.follow(e, table.Link(n))
		case l < w.gathered[l.Peer()]:
		case w.addLead(e.Chunk, l.Peer(), table.Seq(l)):
			w.gathered[l.Peer()] = l + 1
		default:
			w.follow(e, table.Link(n))
		}
	}
}

// addLead reports whether it has dealt with a stamp, and with all lower ones of that peer.
func (w *Walker) addLead(c *Chunk, peer uint32, seq uint64) bool {
	t, from := c.sender(event.Link{Peer: peer}), &c.table.Peers[peer]
	if t == nil || t == w.target.Track() || len(t.runs) == 0 {
		return false
	}
	r := &t.runs[len(t.runs)-1]
	pos := r.pos + seq - r.seq
	if r.incarnation != from.Incarnation || r.seq > max(from.Base, 1) || pos >= t.count {
		return false
	}
	if int(r.id) < len(w.covered) && w.covered[r.id].serial == w.serial && pos <= w.covered[r.id].to {
		return true
	}
	var point *Point
	if in := t.peek(pos); in != nil {
		point = &in.Points[pos-in.base]
		prefetch.Object(&point.HLC)
	}
	w.leads = append(w.leads, lead{t, pos, point})
	return true
}

// followLeads does the same whichever chunks are in memory, but sooner if they are.
func (w *Walker) followLeads() {
	for _, l := range w.leads {
		if l.point == nil {
			if e := l.track.At(l.pos); e.OK() {
				l.point = e.Point()
			}
		}
		if l.point == nil || !w.tooOld(l.point) {
			w.push(l.track, &l.track.runs[len(l.track.runs)-1], l.pos)
		}
	}
	w.followed, w.leads = w.followed+len(w.leads), w.leads[:0]
}

// tooOld reports whether an event's HLC shows that it does not follow the target.
func (w *Walker) tooOld(p *Point) bool { return !p.HLC.IsZero() && !w.hlc.Less(p.HLC) }

// prefetchEnds fetches what it takes to begin scanning the stretches.
func prefetchEnds(stretches []stretch) {
	for i := range stretches {
		if c := stretches[i].track.peek(stretches[i].to); c != nil {
			e := At{c, int(stretches[i].to - c.base)}
			prefetch.Object(e.Clock())
			prefetch.Object(&c.table.Ends[e.Index])
			prefetch.Slice(c.senders)
			prefetch.Slice(c.table.Peers)
		}
	}
}
