package check

import (
	"fmt"
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
)

// resend handles a frame that begins before its process's next event. The events that are
// saved must say the same as before, and any others are admitted.
func (c *checker) resend(f *frame) error {
	var d event.Decoder
	var rest framer
	stream := c.history.streams[f.Stream]
	current := stream == c.newest[f.Process]
	d.Open(&f.Frame.Frame)
	for i := 0; d.Next(); i++ {
		ev, line := d.Event(), f.Lines[i]
		var err error
		switch {
		case stream != nil && stream.first <= ev.Seq && ev.Seq < stream.next:
			err = c.compare(stream, &ev, line)
		case !current:
			err = lineError(f.Process, line, errEnded(ev.Incarnation, ev.Seq))
		case ev.Seq < stream.first:
			err = lineError(f.Process, line, fmt.Errorf("seq is %d, but its stream began further on: %s", ev.Seq, inOrder))
		default:
			err = rest.add(&ev, line, f.dated)
		}
		if err != nil {
			return err
		}
	}
	unsaved := rest.flush(nil)
	for i := range unsaved {
		if err := c.admit(&unsaved[i]); err != nil {
			return err
		}
	}
	// A later export may know more of an event than the one that gave it first.
	c.stand(stream, f)
	return d.Err()
}

// compare checks an event against the saved one of the same name.
func (c *checker) compare(stream *chunks, ev *event.Event, line int) error {
	if c.recalled.find(ev) == nil {
		frames, err := c.history.chunkAt(stream, ev.Seq)
		if err != nil {
			return err
		}
		// A file's frames are all key frames.
		i := slices.IndexFunc(frames, func(f event.Frame) bool { return ev.Seq < f.Seq+uint64(f.Count) })
		if c.recalled, err = decode(c.recalled[:0], &frames[i]); err != nil {
			return err
		}
	}
	if !sameContent(c.recalled.find(ev), ev) {
		return lineError(ev.Process, line, fmt.Errorf(`seq %d was given before with other content; a process that restarts needs a higher "incarnation"`, ev.Seq))
	}
	return nil
}

// decoded is the frame that was last read back, since resends come in runs.
type decoded []event.Event

func decode(events decoded, f *event.Frame) (decoded, error) {
	var d event.Decoder
	for d.Open(f); d.Next(); {
		events = append(events, d.Event().Clone())
	}
	return events, d.Err()
}

func (events decoded) find(like *event.Event) *event.Event {
	if len(events) > 0 && events[0].Stream == like.Stream && like.Seq-events[0].Seq < uint64(len(events)) {
		return &events[like.Seq-events[0].Seq]
	}
	return nil
}

// sameContent ignores the measurement, which tells of the event's journey.
func sameContent(a, b *event.Event) bool {
	return a.Time == b.Time && a.HLC == b.HLC && a.HasState == b.HasState && a.State.Equal(b.State) &&
		a.HasOffset == b.HasOffset && a.Offset == b.Offset && a.Gap == b.Gap && a.Last == b.Last && a.Step == b.Step &&
		slices.Equal(a.Received, b.Received)
}
