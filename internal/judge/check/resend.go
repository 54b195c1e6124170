package check

import (
	"fmt"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
)

// resend handles a frame whose first event is already saved. Those that are must
// say the same as before, and the others are added.
func (c *checker) resend(f *frame, r track.Result) error {
	var d event.Decoder
	var rest jsonl.Framer
	d.Open(&f.Frame.Frame)
	for i := 0; d.Next(); i++ {
		ev := d.Event()
		saved, err := c.savedEvent(r.Process, &ev)
		switch {
		case err != nil:
			return err
		case saved == nil && ev.Seq < r.NextSeq && ev.Incarnation == r.Incarnation:
			err = lineError(f, i, fmt.Errorf("seq is %d, but its stream began further on: %s", ev.Seq, inOrder))
		case saved == nil:
			err = rest.Add(&ev, f.Lines[i])
		case !sameContent(saved, &ev):
			err = lineError(f, i, fmt.Errorf(`seq %d was given before with other content; a process that restarts needs a higher "incarnation"`, ev.Seq))
		}
		if err != nil {
			return err
		}
	}
	for _, unsaved := range rest.Flush() {
		if err := c.add(&frame{Frame: unsaved, start: f.start, Standing: f.Standing}); err != nil {
			return err
		}
	}
	return d.Err()
}

// decoded is the frame that was last read back, since resends come in runs.
type decoded []event.Event

func (events decoded) find(like *event.Event) *event.Event {
	if len(events) > 0 && events[0].Stream == like.Stream && like.Seq-events[0].Seq < uint64(len(events)) {
		return &events[like.Seq-events[0].Seq]
	}
	return nil
}

// savedEvent returns the saved event that has the same name as like, or nil.
func (c *checker) savedEvent(process uint32, like *event.Event) (saved *event.Event, err error) {
	pos, ok := c.detector.Position(like.Stream, like.Seq)
	if saved = c.recalled.find(like); saved != nil || !ok {
		return saved, nil
	}
	_, frames, err := c.history.Chunk(process, pos)
	c.recalled = c.recalled[:0]
	for _, f := range frames {
		if like.Seq-f.Seq < uint64(f.Count) {
			var d event.Decoder
			for d.Open(&f); d.Next(); {
				c.recalled = append(c.recalled, d.Event().Clone())
			}
		}
	}
	return c.recalled.find(like), err
}

// sameContent ignores the measurement, which tells of the event's journey.
func sameContent(a, b *event.Event) bool {
	return a.Time == b.Time && a.HLC == b.HLC && a.HasState == b.HasState && a.State.Equal(b.State) &&
		a.HasOffset == b.HasOffset && a.Offset == b.Offset && a.Gap == b.Gap && a.Last == b.Last && a.Step == b.Step &&
		slices.Equal(a.Received, b.Received)
}
