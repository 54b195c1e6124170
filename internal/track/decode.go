package track

import (
	"errors"
	"fmt"

	"github.com/skewmon/skewmon/internal/event"
)

// writer appends frames to a chunk in two passes: decode, which may refuse the
// frame, and label, which cannot.
type writer struct {
	head
	decoder event.Decoder
	// peerBase is where the decoder's peers start among the chunk's.
	peerBase int
	// keyEvents and keyFrames count from the last key frame.
	keyEvents, keyFrames int
	// notes hold the rare facts of the frame between the two passes.
	notes []note
}

type note struct {
	index     int
	step      int64
	hasOffset bool
	offset    event.Range
}

// decode appends a frame's raw facts to c.
func (w *writer) decode(c *Chunk, f *event.Frame) error {
	switch {
	case f.Key:
		w.peerBase, w.keyEvents, w.keyFrames = len(c.peers), 0, 0
	case len(c.Points) == 0 || w.keyEvents >= event.KeyEvents || w.keyFrames >= event.KeyFrames:
		return errors.New("a key frame was due")
	}
	if len(c.Points) == 0 {
		c.seq, c.incarnation = f.Seq, f.Incarnation
		c.carry.incarnation = f.Incarnation
	}
	w.keyEvents, w.keyFrames, w.notes = w.keyEvents+f.Count, w.keyFrames+1, w.notes[:0]
	c.frames++
	d := &w.decoder
	for d.Open(f); d.Next(); {
		ev := &d.Head
		if !ev.HLC.IsZero() {
			if !w.hlc.Less(ev.HLC) {
				return fmt.Errorf("event %d has an hlc that does not rise", ev.Seq)
			}
			w.hlc = ev.HLC
		}
		var flags Flags
		if ev.Gap {
			flags = Break
		}
		if ev.HasState {
			flags |= Opens
			c.appendState(ev.State)
		} else if w.inherit && len(c.Points) == 0 && !ev.Gap {
			flags |= Opens
			c.appendState(c.carry.state(0))
			c.inherited = c.carry.seq
		}
		if ev.HasOffset || ev.Step != 0 {
			w.notes = append(w.notes, note{len(c.Points), ev.Step, ev.HasOffset, ev.Offset})
		}
		if len(d.Links) > 0 {
			flags |= w.appendLinks(c)
		}
		c.Points = append(c.Points, Point{
			Time: ev.Time, HLC: ev.HLC, Flags: flags,
			links: uint32(len(c.links)), values: uint32(len(c.values)), shape: uint16(len(c.shapes) - 1),
		})
	}
	for _, s := range d.Peers[len(c.peers)-w.peerBase:] {
		c.peers = append(c.peers, peer{Stream: s})
	}
	return d.Err()
}

func (c *Chunk) appendState(s event.State) {
	if n := len(c.shapes); n == 0 || c.shapes[n-1] != s.Shape {
		c.shapes = append(c.shapes, s.Shape)
	}
	if len(s.Values) == 1 {
		c.values = append(c.values, s.Values[0])
	} else {
		c.values = append(c.values, s.Values...)
	}
}

// appendLinks copies the current event's stamps. It returns Early if one of
// them has a reading, which label then compares with epsilon.
func (w *writer) appendLinks(c *Chunk) Flags {
	d := &w.decoder
	for _, l := range d.Links {
		if l.Peer += uint32(w.peerBase); l.Full > 0 {
			l.Full += uint32(len(c.fulls))
		}
		c.links = append(c.links, l)
	}
	if len(d.Fulls) == 0 {
		return 0
	}
	c.fulls = append(c.fulls, d.Fulls...)
	return Early
}
