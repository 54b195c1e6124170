package check

import (
	"cmp"
	"fmt"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
)

const inOrder = "a process's events must be in order, with none missing"

type position struct{ incarnation, seq uint64 }

// save gives the detector the frames. Those that simply go on from the one before are
// added on several cores, and any other waits for them.
func (c *checker) save(frames []frame) error {
	from := 0
	for i := range frames {
		f := &frames[i]
		if next := c.next[f.Process]; next != nil && *next == (position{f.Incarnation, f.Seq}) && f.Standing == (event.Standing{}) {
			next.seq += uint64(f.Count)
			continue
		}
		if err := c.offer(frames[from:i], nil); err != nil {
			return err
		}
		if err := c.add(f); err != nil {
			return err
		}
		c.stand(f)
		from = i + 1
	}
	return c.offer(frames[from:], nil)
}

// add saves a frame that may start a stream, repeat some of it, or be a mistake.
func (c *checker) add(f *frame) error {
	var memo []byte
	c.counted = c.counted || !f.dated
	if next := c.next[f.Process]; f.Seq > 1 && (next == nil || f.Incarnation > next.incarnation) {
		if err := jsonl.CheckFirstTime(f.time, false); err != nil && !f.dated {
			return lineError(f, 0, err)
		}
		memo = []byte{} // the stream is joined midway, with nothing known of its past
		c.rotations.streams = append(c.rotations.streams, rotation{Stream: f.Stream, seq: f.Seq})
	}
	if c.next[f.Process] == nil {
		c.leadIn.begin(f)
	}
	if f.Doubt != nil && c.next[f.Process] == nil {
		memo = track.JoiningIn(f.Doubt)
	}
	err := c.offer([]frame{*f}, memo)
	info, _ := c.detector.Process(f.Process)
	c.next[f.Process] = &position{info.Incarnation, info.NextSeq}
	return err
}

func (c *checker) offer(frames []frame, memo []byte) (err error) {
	offers := c.offers[:0]
	for i := range frames {
		offers = append(offers, track.Offer{Frame: &frames[i].Frame.Frame, Foreign: memo, Consistent: frames[i].consistent})
	}
	c.offers = offers
	c.detector.AddAll(offers, func(i int) {
		c.Events += offers[i].Frame.Count
		err = cmp.Or(err, c.history.record(offers[i].Frame, offers[i].Result))
	})
	for i := range offers {
		if err == nil && offers[i].Status != track.Saved {
			return c.unsaved(&frames[i], offers[i].Result)
		}
	}
	return err
}

// unsaved deals with a frame that the detector did not take.
func (c *checker) unsaved(f *frame, r track.Result) error {
	switch r.Status {
	case track.Duplicate:
		return c.resend(f, r)
	case track.Failed:
		return r.Err
	case track.Skipped:
		return lineError(f, 0, fmt.Errorf("seq is %d, but %d comes next: %s", f.Seq, r.NextSeq, inOrder))
	case track.Sealed:
		return lineError(f, 0, fmt.Errorf(`incarnation %d has ended, by "last" or by a later incarnation, so seq %d cannot follow`, f.Incarnation, f.Seq))
	default:
		return lineError(f, 0, r.Err)
	}
}

// lineError is about a frame's event at an index.
func lineError(f *frame, index int, cause error) error {
	return &jsonl.LineError{Line: f.Lines[index], Err: fmt.Errorf("process %q: %w", f.Process, cause)}
}
