package track

import (
	"math/bits"
	"slices"

	"github.com/skewmon/skewmon/internal/base/prefetch"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Most stamps that a walk meets name an event too old to matter, which it must still read
// to know that. Each lies in memory that no cache holds. So a walk gathers the stamps of
// several stretches, and fetches their events together.

const (
	// stretchesAtOnce is how many stretches are scanned before their stamps are followed.
	stretchesAtOnce = 16
	// eventsAtOnce is how far a scan goes back before it looks at the stamps, of which one may end the walk.
	eventsAtOnce = 32
)

// lead is a saved event, of its process's newest run, that a stamp without a time names.
type lead struct {
	track *Track
	pos   uint64
	// point is the event, if that is in memory.
	point *Point
}

// newestLinks picks, from the stamps of one chunk, those that are the newest of their senders so far.
type newestLinks struct {
	picked []event.PackedLink
	// above is indexed by peer. Links below it add nothing.
	above [1 << 12]event.PackedLink
}

// pick returns those of the links that are news, last first. Which they are comes at random, so it does not branch on that.
func (g *newestLinks) pick(links []event.PackedLink) []event.PackedLink {
	old := len(g.picked)
	g.picked = slices.Grow(g.picked, len(links))
	news, n := g.picked[old:old+len(links)], uint64(0)
	for _, l := range slices.Backward(links) {
		above := g.above[l.Peer()]
		news[n], g.above[l.Peer()] = l, max(above, l+1)
		n += (uint64(above) - uint64(l) - 1) >> 63
	}
	g.picked = g.picked[:old+int(n)]
	return news[:n]
}

func (g *newestLinks) clear() {
	for _, l := range g.picked {
		g.above[l.Peer()] = 0
	}
	g.picked = g.picked[:0]
}

// gather lists the stamps that a chunk's events from index i up to j received. One that takes more than
// a look at its event is followed at once, as is one from the target's process, which may end the walk.
func (w *Walker) gather(c *Chunk, i, j int) {
	table := &c.table
	start, end := table.Start(i).Links, table.Start(j).Links
	for e := (At{c, j - 1}); end > start && w.found.Answer != Yes; {
		plain := table.PlainFrom(start, end)
		news := w.gathered.pick(table.Links[plain:end])
		c.prefetchTracks(news)
		for _, l := range news {
			if !w.addLead(c, l) && w.followPeer(e, l.Peer(), plain, end) {
				return
			}
		}
		if end = plain; end > start {
			end--
			e = e.receiverOf(end)
			w.follow(e, table.Link(end))
		}
	}
}

// followPeer follows one peer's links from start up to end, which e or earlier events received. It reports whether the walk is over.
func (w *Walker) followPeer(e At, peer, start, end uint32) (over bool) {
	table, above := &e.Chunk.table, &w.gathered.above[peer]
	*above = 0
	for n := table.LastOf(peer, start, end); n >= 0; n = table.LastOf(peer, start, uint32(n)) {
		switch l := table.Links[n]; {
		case l < *above:
		case w.addLead(e.Chunk, l):
			*above = l + 1
		default:
			e = e.receiverOf(uint32(n))
			w.follow(e, table.Link(uint32(n)))
			if w.found.Answer == Yes {
				return true
			}
		}
	}
	return false
}

// receiverOf returns the event, e or an earlier one, that has its chunk's n-th link.
func (e At) receiverOf(n uint32) At {
	for e.Chunk.table.Start(e.Index).Links > n {
		e.Index--
	}
	return e
}

// addLead reports whether it has dealt with a stamp, and with all lower ones of that peer.
func (w *Walker) addLead(c *Chunk, l event.PackedLink) bool {
	t, from, seq := c.sender(event.Link{Peer: l.Peer()}), &c.table.Peers[l.Peer()], c.table.Seq(l)
	if t == w.target.Track() {
		return from.Incarnation == w.target.Chunk.incarnation && seq < w.target.Seq()
	}
	if t == nil || len(t.runs) == 0 {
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
	t.prefetchPoints()
	w.leads = append(w.leads, lead{track: t, pos: pos})
	return true
}

// followLeads does the same whichever chunks are in memory, but sooner if they are.
func (w *Walker) followLeads() {
	for i := range w.leads {
		l := &w.leads[i]
		if c := l.track.peek(l.pos); c != nil {
			n := int(l.pos - c.base)
			l.point = &c.Points[n]
			prefetch.Lines(prefetch.Item(c.Points, n), prefetch.Item(c.Points, n+1)-1, prefetch.Item(c.Points, n-1), prefetch.Item(c.table.Ends, n), prefetch.Item(c.table.Ends, n-2), prefetch.Of(&c.senders))
		}
	}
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
func (w *Walker) tooOld(p *Point) bool { return !w.hlcAllows(p) && !p.HLC.IsZero() }

// hlcAllows is w.hlc.Less, without a branch. Whether two neighbours' HLCs differ only in their counters comes at random.
func (w *Walker) hlcAllows(p *Point) bool {
	_, borrow := bits.Sub64(w.hlc.C, p.HLC.C, 0)
	return w.hlc.L-int64(borrow) < p.HLC.L
}

// prefetchTracks fetches what addLead reads for each of the links.
func (c *Chunk) prefetchTracks(links []event.PackedLink) {
	for _, l := range links {
		if t := c.senders[l.Peer()].Load(); t != nil {
			peer := prefetch.Of(&c.table.Peers[l.Peer()].Base)
			prefetch.Lines(prefetch.Of(&t.count), prefetch.Of(&t.tail), prefetch.Of(&t.runs), prefetch.Of(&t.firstRun), prefetch.Of(&t.firstRun[0].id), peer)
		}
	}
}

// prefetchPoints fetches the parts of the newest chunk that say where its events are.
func (t *Track) prefetchPoints() {
	if c := t.tail.Load(); c != nil {
		prefetch.Lines(prefetch.Of(&c.Points), prefetch.Of(&c.base), prefetch.Of(&c.clocks), prefetch.Of(&c.table.Ends), prefetch.Of(&c.table.Values), prefetch.Of(&c.table.Peers))
	}
}

// prefetchEnds fetches what it takes to begin scanning the stretches.
func prefetchEnds(stretches []stretch) {
	for i := range stretches {
		if c := stretches[i].track.peek(stretches[i].to); c != nil {
			e := At{c, int(stretches[i].to - c.base)}
			end := int(e.linksEnd())
			counts, second, third := e.Clock().HotLines()
			prefetch.Lines(counts, second, third, prefetch.Item(c.table.Links, end-1), prefetch.Item(c.table.Links, end-8), prefetch.Item(c.Points, e.Index-3))
			c.prefetchSenders()
		}
	}
}
