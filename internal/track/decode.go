package track

import (
	"errors"
	"fmt"
	"slices"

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
	if d.Open(f); d.Err() != nil {
		return d.Err()
	}
	from := len(c.Points)
	c.Points = slices.Grow(c.Points, f.Count)[:from+f.Count]
	for i := from; d.Next(); i++ {
		ev, p := &d.Head, &c.Points[i]
		if !ev.HLC.IsZero() {
			if !w.hlc.Less(ev.HLC) {
				return fmt.Errorf("event %d has an hlc that does not rise", ev.Seq)
			}
			w.hlc.L, w.hlc.C = ev.HLC.L, ev.HLC.C
		}
		var flags Flags
		if ev.Gap {
			flags = Break
		}
		if ev.HasState {
			flags |= Opens
			c.appendState(ev.State.Shape, ev.State.Values)
		} else if w.inherit && i == 0 && !ev.Gap {
			flags |= Opens
			c.appendState(c.carry.shapes[0], c.carry.values)
			c.inherited = c.carry.seq
		}
		if ev.HasOffset || ev.Step != 0 {
			w.notes = append(w.notes, note{i, ev.Step, ev.HasOffset, ev.Offset})
		}
		if len(d.Links) > 0 {
			flags |= w.appendLinks(c)
		}
		// Setting fields one by one is much faster here than copying a Point.
		p.Time, p.HLC.L, p.HLC.C, p.Flags = ev.Time, ev.HLC.L, ev.HLC.C, flags
		p.links, p.values, p.shape = uint32(len(c.links)), uint32(len(c.values)), uint16(len(c.shapes)-1)
	}
	for _, s := range d.Peers[len(c.peers)-w.peerBase:] {
		c.peers = append(c.peers, peer{Stream: s})
	}
	return d.Err()
}

func (c *Chunk) appendState(shape string, values []byte) {
	if n := len(c.shapes); n == 0 || c.shapes[n-1] != shape {
		c.shapes = append(c.shapes, shape)
	}
	// Most states are a byte or two, which one fixed move covers without a call.
	if n := len(c.values); len(values) > 0 && len(values) <= 2 && n+2 <= cap(c.values) {
		c.values = append(c.values, values[0], values[len(values)-1])[:n+len(values)]
	} else {
		c.values = append(c.values, values...)
	}
}

// appendLinks copies the current event's stamps. It returns Early if one of
// them has a reading, which label then compares with epsilon.
func (w *writer) appendLinks(c *Chunk) Flags {
	d := &w.decoder
	n := len(c.links)
	c.links = slices.Grow(c.links, len(d.Links))[:n+len(d.Links)]
	for i := range d.Links {
		from, to := &d.Links[i], &c.links[n+i]
		if to.Seq, to.Peer, to.Full = from.Seq, from.Peer+uint32(w.peerBase), from.Full; from.Full > 0 {
			to.Full += uint32(len(c.fulls))
		}
	}
	if len(d.Fulls) == 0 {
		return 0
	}
	c.fulls = append(c.fulls, d.Fulls...)
	return Early
}
