package track

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
)

// recentLinks is how many of the stamps that a process received last are looked at for a direct message.
const recentLinks = 24

// Peer is a sender's place in one chunk's table of peers.
type Peer uint32

const noPeer = Peer(math.MaxUint32)

// PeerOf finds the incarnation of another chunk among this one's senders.
func (c *Chunk) PeerOf(from *Chunk) Peer {
	for i := len(c.senders) - 1; i >= 0; i-- { //nolint:modernize // slices.Backward would copy the atomics, which other hands set.
		if c.sender(event.Link{Peer: uint32(i)}) == from.track && c.table.Peers[i].Incarnation == from.incarnation {
			return Peer(i)
		}
	}
	return noPeer
}

func (e At) recentLinks() []event.Link {
	end := e.Point().links
	return e.Chunk.table.Links[end-min(end, recentLinks) : end]
}

// NewestHeard returns the highest seq below a limit that e's process had lately received from a
// peer of e's chunk, or 0. The stamps are taken on trust.
func (e At) NewestHeard(from Peer, limit uint64) (seq uint64) {
	// Which stamp it is comes at random, so all are looked at without a branch.
	for _, l := range e.recentLinks() {
		candidate := l.Seq
		if l.Peer != uint32(from) {
			candidate = 0
		}
		seq = max(seq, candidate)
	}
	if seq >= limit {
		return 0
	}
	return seq
}

// Heard reports whether f's process had, shortly before f, received a stamp of e or of a later
// event in e's chunk. It is a quick way to the most common Yes of HappenedBefore.
func Heard(e, f At) bool {
	if !e.Point().HLC.Less(f.Point().HLC) || e.Point().HLC.IsZero() {
		return false
	}
	c, from := f.Chunk, e.Chunk
	for _, l := range slices.Backward(f.recentLinks()) {
		if c.sender(l) == from.track && c.table.Peers[l.Peer].Incarnation == from.incarnation {
			index := l.Seq - from.seq
			return l.Seq >= e.Seq() && index < uint64(len(from.Points)) && (l.Full == 0 || !contradicts(c.table.Fulls[l.Full-1], At{from, int(index)}))
		}
	}
	return false
}
