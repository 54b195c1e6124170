package track

import (
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/bounds"
)

// Conviction is what a dispute shows of one clock, where the other was narrowly measured. It holds without that other.
type Conviction struct {
	// The clock must move so far, one way, from where it stood.
	by, way int64
	stood   standing
}

// witness is the end of an early message that was narrowly measured, if the other was not.
type witness struct {
	// way is the one in which the other clock must move, or 0 if there is no witness. at is where the witness's stood.
	way, at int64
}

// witness returns that of the dispute's message. One frame that was held up takes back nothing of what earlier ones showed.
func (d *Dispute) witness() witness {
	switch {
	case d.AddsNothing():
		return witness{}
	case d.acquitsSender:
		return witness{forward, d.sender.at.Mid()}
	case d.acquitsReceiver:
		return witness{backward, d.receiver.at.Mid()}
	}
	return d.earlier
}

// Replaces takes in that d follows another dispute with the same sender, which nothing has ended.
func (d *Dispute) Replaces(earlier *Dispute) { d.earlier = earlier.witness() }

// Convicts returns the end of a dispute that is known to be wrong, or nil. receiver is the process that has it.
func (d Dispute) Convicts(receiver *Track, epsilon int64) (*Track, Conviction) {
	d.noteEnds(receiver)
	w := d.witness()
	wrong, c := receiver, Conviction{d.skew() - w.way*w.at, w.way, d.receiver}
	if w.way == backward {
		wrong, c.stood = receiver.store.byName[d.Sent.Process], d.sender
	}
	if w.way == 0 || c.by <= epsilon || d.misquotes(receiver.store.saved(d.Sent)) {
		return nil, Conviction{}
	}
	return wrong, c
}

// ConvictionAt returns that of a clock which is so far ahead at an event.
func ConvictionAt(e At, ahead int64) Conviction {
	if ahead < 0 {
		return Conviction{-ahead, forward, standingAt(e)}
	}
	return Conviction{ahead, backward, standingAt(e)}
}

// Ahead returns how far ahead the clock was shown to be.
func (c *Conviction) Ahead() int64 { return -c.way * bounds.Clamp(c.by) }

// Slow reports whether the clock is behind, and not ahead.
func (c *Conviction) Slow() bool { return c.way == forward }

// EndsAt takes in the clock's next event, and reports whether its moves or its bounds leave nothing to doubt.
func (c *Conviction) EndsAt(e At, epsilon int64) bool {
	if e.Pos() < c.stood.from || !e.settled() {
		return false
	}
	if c.stood.rough() && e.fine() {
		return true
	}
	c.stood.follow(e, c.way)
	moved, _ := c.stood.explains(e, c.way)
	left, r := bounds.Clamp(c.by)-moved, e.Clock().Spread
	return left <= epsilon || e.Clock().Measured() && (bounds.Narrow(r, epsilon) || max(-r.Lo, r.Hi) < left/2)
}

// HearsInTime reports whether e received a message that was sent from a label on, by a sender that counts, and
// was not early, with neither clock gone wrong to meet the other.
func (e At) HearsInTime(counts func(*Track) bool, since, epsilon int64) bool {
	for l := range e.Chunk.table.LinksOf(e.Index) {
		if sender := e.Chunk.sender(l); !e.early(l, epsilon) && sender != nil && sender != e.Track() && counts(sender) {
			sent := sender.named(e.Chunk.table.Stamp(l))
			if sent.OK() && sent.Label() >= since && sent.Point().Time-e.Point().Time <= epsilon && !masks(sent, e, epsilon) {
				return true
			}
		}
	}
	return false
}

// Visit saves or restores the conviction.
func (c *Conviction) Visit(codec *serial.Codec) {
	serial.Ints(codec, &c.by, &c.way)
	c.stood.visit(codec)
}
