package track

import (
	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/model/event"
)

// At refers to one event. It is valid until the store's next Add, Tick or Release.
// The zero At refers to nothing.
type At struct {
	Chunk *Chunk
	Index int
}

// OK reports whether e refers to an event.
func (e At) OK() bool { return e.Chunk != nil }

// Point returns the event.
func (e At) Point() *Point { return &e.Chunk.Points[e.Index] }

// Has reports whether the event has any of the flags.
func (e At) Has(f Flags) bool { return e.Point().Flags&f != 0 }

// Odd reports whether the event needs a closer look than its time and state.
func (e At) Odd() bool { return e.Has(Odd) }

// Label is the event's corrected time.
func (e At) Label() int64 { return e.Point().Label }

// Clock returns what is known about the clock at the event.
func (e At) Clock() *skew.Clock { return &e.Chunk.clocks[e.Point().clock] }

// Arrived returns when the event's frame reached a node, or 0 if that is unknown or its bounds say more.
func (e At) Arrived() int64 { return e.Clock().Arrived() }

// Track returns the event's process.
func (e At) Track() *Track { return e.Chunk.track }

// Pos is the event's position in its process.
func (e At) Pos() uint64 { return e.Chunk.base + uint64(e.Index) }

// Seq is the event's number in its incarnation.
func (e At) Seq() uint64 { return e.Chunk.seq + uint64(e.Index) }

// Name returns the stream and seq that name the interval which e opens.
func (e At) Name() (event.Stream, uint64) {
	stream := event.Stream{Process: e.Track().Name, Incarnation: e.Chunk.incarnation}
	if e.Index == 0 && e.Chunk.inherited != 0 {
		return stream, e.Chunk.inherited
	}
	return stream, e.Seq()
}

// Opening returns the event that opened the interval in force after e, whose
// state must be known.
func (e At) Opening() At {
	if open := e.Point().open; open != carried {
		return At{e.Chunk, int(open)}
	}
	return At{e.Chunk.carry, 0}
}

// State returns the state in force after e, which must be known.
func (e At) State() event.State {
	open := e.Opening()
	return open.Chunk.state(open.Index)
}

// Class returns the class of the state in force after e.
func (e At) Class(by *Classifier) uint16 {
	keys, _ := e.Chunk.Keys(by)
	return keys[e.Index].Class()
}

// Next returns the process's next event, if it is ready to be judged.
func (e At) Next() At {
	if e.Index+1 < len(e.Chunk.Points) && e.Pos()+1 < e.Chunk.track.ready {
		return At{e.Chunk, e.Index + 1}
	}
	return e.Track().Ready(e.Pos() + 1)
}

// Prev returns the process's previous event, unless it has expired.
func (e At) Prev() At {
	if e.Index > 0 && e.Pos() > e.Chunk.track.floor {
		return At{e.Chunk, e.Index - 1}
	}
	return e.Track().At(e.Pos() - 1)
}

// Peak is the greatest reading from the event at position start up to e.
func (e At) Peak(start uint64) int64 {
	peak := e.Point().Time
	for e.Has(Dips) && e.Pos() > start {
		if e = e.Prev(); !e.OK() {
			break
		}
		peak = max(peak, e.Point().Time)
	}
	return peak
}

// EarlyStamps calls visit for each stamp that e received more than epsilon
// before it was sent.
func (e At) EarlyStamps(epsilon int64, visit func(event.Stamp)) {
	c := e.Chunk
	for l := range c.table.LinksOf(e.Index) {
		if e.early(l, epsilon) {
			visit(c.table.Stamp(l))
		}
	}
}

// EarlyStampsOf is EarlyStamps for those of one sender.
func (e At) EarlyStampsOf(sender *Track, epsilon int64, visit func(event.Stamp)) {
	c := e.Chunk
	for n, end := c.table.Start(e.Index).Links, e.linksEnd(); n < end; n++ {
		if l := c.table.Link(n); l.Full > 0 && c.sender(l) == sender && e.early(l, epsilon) {
			visit(c.table.Stamp(l))
		}
	}
}

// early reports whether one of e's stamps shows that it came more than epsilon before it was sent.
func (e At) early(l event.Link, epsilon int64) bool {
	return l.Full > 0 && e.Chunk.table.Fulls[l.Full-1].Time-e.Point().Time > epsilon
}

// linksEnd counts the stamps of e and the earlier events of its chunk.
func (e At) linksEnd() uint32 { return e.Chunk.table.Ends[e.Index].Links }

// Receives reports whether e has any stamps.
func (e At) Receives() bool { return e.linksEnd() > e.Chunk.table.Start(e.Index).Links }

// sender returns the track that a link names, or nil if there is none yet.
func (c *Chunk) sender(l event.Link) *Track {
	t := c.senders[l.Peer].Load()
	if t == nil {
		t = c.track.store.byName[c.table.Peers[l.Peer].Process]
		c.senders[l.Peer].Store(t)
	}
	return t
}
