package track

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
)

// recentLinks is how many of the stamps that a process received last are looked at for a direct message.
const recentLinks = 24

const (
	// tabledPeers is how many of a chunk's senders have a column in its table of what was heard.
	tabledPeers = 8
	// Bounds narrower than tabledWidth rule out most of what direct messages would, and need no table.
	tabledWidth = 250_000
)

// heardTable says, for each event of a chunk, the newest stamp so far from each of its first senders.
// It takes a ninth of the memory of the events and their stamps, which a join need then not read.
type heardTable struct {
	// A cell is how far that stamp's seq lies above the sender's base, or 0 if there is none.
	rows [][tabledPeers]uint16
	base [tabledPeers]uint64
	// seen has a bit for each sender whose base is set.
	seen uint8
}

// tabulate adds the chunk's new events to its table, if it needs one.
func (c *Chunk) tabulate() {
	t := &c.heard
	if !c.clocks[0].Measured() || c.clocks[0].bounds[0].Width() < tabledWidth || len(c.table.Links) == 0 {
		return
	}
	from, next := len(t.rows), uint32(0)
	t.rows = slices.Grow(t.rows, len(c.Points)-from)[:len(c.Points)]
	var row [tabledPeers]uint16
	if from > 0 {
		row, next = t.rows[from-1], c.Points[from-1].links
	}
	for i := from; i < len(c.Points); i++ {
		for end := c.Points[i].links; next < end; next++ {
			l := &c.table.Links[next]
			if l.Peer >= tabledPeers {
				continue
			}
			if t.seen>>l.Peer&1 == 0 {
				t.seen, t.base[l.Peer] = t.seen|1<<l.Peer, l.Seq-1
			}
			row[l.Peer] = max(row[l.Peer], uint16(min(max(int64(l.Seq-t.base[l.Peer]), 0), math.MaxUint16)))
		}
		t.rows[i] = row
	}
}

// ListHeard says, for e and each event after it, the newest event of another chunk's incarnation that its
// process had a stamp of. Each is counted from seq first, and is negative unless it is one of the count from there.
// The stamps are taken on trust. It reports whether e's chunk has a table.
func (e At) ListHeard(list []int32, from *Chunk, first uint64, count int) bool {
	c := e.Chunk
	if len(c.heard.rows) == 0 {
		return false
	}
	peer := 0
	for peer < min(len(c.senders), tabledPeers) &&
		(c.sender(event.Link{Peer: uint32(peer)}) != from.track || c.table.Peers[peer].Incarnation != from.incarnation) {
		peer++
	}
	base := int64(math.MinInt32)
	if peer < min(len(c.senders), tabledPeers) {
		base = min(max(int64(c.heard.base[peer]-first), math.MinInt32), math.MaxInt32)
	}
	for i, row := 0, c.heard.rows[e.Index:]; i < len(list); i++ {
		cell := int64(row[i][peer%tabledPeers])
		heard := base + cell
		if cell == 0 {
			heard = -1
		}
		if heard >= int64(count) {
			heard = -1
		}
		list[i] = int32(heard)
	}
	return true
}

// Heard reports whether f's process had, shortly before f, received a stamp of e or of a later
// event in e's chunk. It is a quick way to the most common Yes of HappenedBefore.
func Heard(e, f At) bool {
	if !e.Point().HLC.Less(f.Point().HLC) || e.Point().HLC.IsZero() {
		return false
	}
	c, from := f.Chunk, e.Chunk
	end := f.Point().links
	for _, l := range slices.Backward(c.table.Links[end-min(end, recentLinks) : end]) {
		if c.sender(l) == from.track && c.table.Peers[l.Peer].Incarnation == from.incarnation {
			index := l.Seq - from.seq
			return l.Seq >= e.Seq() && index < uint64(len(from.Points)) && (l.Full == 0 || !contradicts(c.table.Fulls[l.Full-1], At{from, int(index)}))
		}
	}
	return false
}
