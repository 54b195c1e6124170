package track

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
)

// recentLinks is how many of the stamps that a process received last are looked at for a direct message.
const recentLinks = 32

// Inbox tells quickly what the events of one chunk had received from one sender. It takes stamps
// on trust. The zero value has none.
type Inbox struct {
	links []event.PackedLink
	ends  []event.Ends
	// skipped is the index that the caller has for the chunk's first event.
	skipped int
	// zero would be the link to the sender's seq 0. Its saved events with links are those from first up to end.
	zero, first, end uint64
}

// Open makes the inbox c's, for the stamps of the other chunk's incarnation up to its end.
// Events are then indexed from position base.
func (in *Inbox) Open(c, from *Chunk, base uint64) {
	in.links, in.ends, in.skipped, in.end = c.table.Links, c.table.Ends, int(c.base-base), 0
	peer, found := c.peerOf(from)
	if !found {
		return
	}
	last := from.seq + uint64(len(from.Points)) - 1
	if l := c.table.Pack(peer, last); l.Packed() {
		in.zero, in.first, in.end = uint64(l)-last, c.table.Peers[peer].Base, last+1
	}
}

// peerOf finds the incarnation of another chunk among this one's senders.
func (c *Chunk) peerOf(from *Chunk) (peer uint32, found bool) {
	senders := c.senders
	for i := len(senders) - 1; i >= 0; i-- {
		t := senders[i].Load()
		if t == nil {
			t = c.sender(event.Link{Peer: uint32(i)})
		}
		if t == from.track && c.table.Peers[i].Incarnation == from.incarnation {
			return uint32(i), true
		}
	}
	return 0, false
}

// Has reports whether the stamp of a seq, or a later one, had lately been received by event i.
func (in *Inbox) Has(i int, seq uint64) bool {
	const block = recentLinks / 2
	if seq, i = max(seq, in.first), i-in.skipped; seq >= in.end || uint(i) >= uint(len(in.ends)) {
		return false
	}
	want, span := event.PackedLink(in.zero+seq), event.PackedLink(in.end-seq)
	links := in.links[:in.ends[i].Links]
	if len(links) < recentLinks {
		return slices.ContainsFunc(links, func(l event.PackedLink) bool { return l-want < span })
	}
	last := (*[recentLinks]event.PackedLink)(links[len(links)-recentLinks:])
	return nearest((*[block]event.PackedLink)(last[block:]), want) < span || nearest((*[block]event.PackedLink)(last[:]), want) < span
}

// nearest returns the least by which a link exceeds w. Which it is comes at random, so all are looked at without a branch.
func nearest(l *[recentLinks / 2]event.PackedLink, w event.PackedLink) event.PackedLink {
	return min(min(l[0]-w, l[1]-w, l[2]-w, l[3]-w), min(l[4]-w, l[5]-w, l[6]-w, l[7]-w),
		min(l[8]-w, l[9]-w, l[10]-w, l[11]-w), min(l[12]-w, l[13]-w, l[14]-w, l[15]-w))
}

// Heard reports whether f's process had, by f and in its chunk, received a stamp of e or of a later
// event in e's chunk. It is a quick way to the most common Yes of HappenedBefore.
func Heard(e, f At) bool {
	if !e.Point().HLC.Less(f.Point().HLC) || e.Point().HLC.IsZero() {
		return false
	}
	c, from := f.Chunk, e.Chunk
	l, found := c.lastLink(from, f.linksEnd())
	index := l.Seq - from.seq
	return found && l.Seq >= e.Seq() && index < uint64(len(from.Points)) && (l.Full == 0 || !contradicts(c.table.Fulls[l.Full-1], At{from, int(index)}))
}

// lastLink looks among the links before end for the last from the incarnation of another chunk.
func (c *Chunk) lastLink(from *Chunk, end uint32) (_ event.Link, found bool) {
	recent := end - min(end, recentLinks)
	for n := end; n > recent; n-- {
		if l := c.table.Link(n - 1); c.sender(l) == from.track && c.table.Peers[l.Peer].Incarnation == from.incarnation {
			return l, true
		}
	}
	// A hub hears hundreds of others between two messages of one neighbour.
	if peer, known := c.peerOf(from); known {
		for n, l := range slices.Backward(c.table.Links[:recent]) {
			if l.Peer() == peer && l.Packed() {
				return c.table.Link(uint32(n)), true
			}
		}
	}
	return event.Link{}, false
}
