package track

import (
	"errors"
	"fmt"

	"github.com/skewmon/skewmon/internal/model/event"
)

// writer appends frames to a chunk in two passes: decode, which may refuse the
// frame, and label, which cannot. A batch lies between them.
type writer struct {
	// keyEvents and keyFrames count from the last key frame.
	keyEvents, keyFrames int
	unpacker             event.Unpacker
	head
}

// decode unpacks a frame into the batch and c's table.
func (w *writer) decode(c *Chunk, f *event.Frame, batch *event.Batch) error {
	switch {
	case f.Key:
		w.keyEvents, w.keyFrames = 0, 0
	case len(c.Points) == 0 || w.keyEvents >= event.KeyEvents || w.keyFrames >= event.KeyFrames:
		return errors.New("a key frame was due")
	}
	if len(c.Points) == 0 {
		c.seq, c.incarnation, c.carry.incarnation = f.Seq, f.Incarnation, f.Incarnation
	}
	w.keyEvents, w.keyFrames = w.keyEvents+f.Count, w.keyFrames+1
	c.frames++
	if err := w.unpacker.Unpack(f, &c.table, batch); err != nil {
		return err
	}
	return w.followHLC(f, batch.Records)
}

// followHLC checks that the HLC rises from frame to frame, which an unpacker does
// not see across a key frame.
func (w *writer) followHLC(f *event.Frame, records []event.Record) error {
	first, last := 0, len(records)-1
	for first <= last && records[first].HLC.IsZero() {
		first++
	}
	if first > last {
		return nil
	}
	if !w.hlc.Less(records[first].HLC) {
		return fmt.Errorf("event %d has an hlc that does not rise", f.Seq+uint64(first))
	}
	for records[last].HLC.IsZero() {
		last--
	}
	w.hlc = records[last].HLC
	return nil
}
