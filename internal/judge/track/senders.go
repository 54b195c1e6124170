package track

import (
	"sync/atomic"

	"github.com/skewmon/skewmon/internal/base/simd"
	"github.com/skewmon/skewmon/internal/model/event"
)

// fewSenders are searched one by one, which spares reading their hashes. A hub's chunk has hundreds.
const fewSenders = 16

// listSenders takes in the peers that are new in the table.
func (c *Chunk) listSenders() {
	peers := c.table.Peers
	for len(c.senders) < len(peers) {
		c.senders = append(c.senders, atomic.Pointer[Track]{})
	}
	for len(peers) > fewSenders && len(c.senderHashes) < len(peers) {
		c.senderHashes = append(c.senderHashes, uint32(hashName(peers[len(c.senderHashes)].Process)))
	}
}

// peerOf finds the incarnation of another chunk among this one's senders. Each key frame lists it anew, and the last counts.
func (c *Chunk) peerOf(from *Chunk) (peer uint32, found bool) {
	for i := c.lastLike(from.track, len(c.senders)); i >= 0; i = c.lastLike(from.track, i) {
		if c.sender(event.Link{Peer: uint32(i)}) == from.track && c.table.Peers[i].Incarnation == from.incarnation {
			return uint32(i), true
		}
	}
	return 0, false
}

// lastLike returns the last index below end of a sender that may be t, or else -1.
func (c *Chunk) lastLike(t *Track, end int) int {
	if len(c.senders) > fewSenders {
		return simd.LastIn(c.senderHashes[:end], uint32(t.hash), 1)
	}
	// Which it is comes at random, so all are looked at without a branch.
	last, senders := -1, c.senders[:end]
	for i := range senders {
		sender := senders[i].Load()
		if sender == t {
			last = i
		}
		if sender == nil {
			last = i
		}
	}
	return last
}
