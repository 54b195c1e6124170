package check

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
)

const inOrder = "a process's events must be in order, with none missing"

// admitted is the frames that are in the history, and that the judge has yet to get.
type admitted struct {
	frames []event.Frame
	// lines has the first line of each.
	lines    []int
	refusals []error
}

// save gives the judge the frames, but for events that it has already.
func (c *checker) save(frames []frame) error {
	for i := range frames {
		if err := c.admit(&frames[i]); err != nil {
			// The judge may find a mistake on an earlier line.
			return cmp.Or(c.flush(), err)
		}
	}
	return c.flush()
}

// admit takes a frame that may go on from the one before, start a stream, repeat some of one, or be a mistake.
func (c *checker) admit(f *frame) error {
	newest := c.newest[f.Process]
	follows := newest != nil
	switch {
	case newest == nil || f.Incarnation > newest.Incarnation:
		if err := c.beginStream(f); err != nil {
			return err
		}
		newest = c.newest[f.Process]
	case f.Incarnation < newest.Incarnation || f.Seq < newest.next:
		return c.resend(f)
	case f.Seq > newest.next:
		return lineError(f.Process, f.Lines[0], fmt.Errorf("seq is %d, but %d comes next: %s", f.Seq, newest.next, inOrder))
	}
	if err := c.resume(f, follows); err != nil {
		return err
	}
	m := &f.Measured
	m.History = !newest.live && IsHistory(m)
	newest.isHistory = newest.isHistory || m.History
	c.Events += f.Count
	c.admitted.frames = append(c.admitted.frames, f.Frame.Frame)
	c.admitted.lines = append(c.admitted.lines, f.Lines[0])
	if err := cmp.Or(c.breaches.note(f, newest.reading), c.history.record(newest, &f.Frame.Frame)); err != nil {
		return err
	}
	newest.reading, newest.left = f.end, 0
	c.stand(newest, f)
	return nil
}

// IsHistory reports whether epsilon may prove a trace's events. It may not if a cluster has taken them live.
func IsHistory(m *event.Measurement) bool { return m.History || m.N == 0 && m.Arrived == 0 }

// resume gives a clock what a cluster knew of it before a frame. Today's form is whole, so it serves wherever a trace leaves
// events out. An earlier release's counts only where its process begins.
func (c *checker) resume(f *frame, follows bool) (err error) {
	if f.Doubt == nil || follows && f.Doubt.Clock == nil {
		return nil
	}
	if follows {
		err = c.flush()
	}
	c.judge.Suspect(f.Stream, f.Doubt)
	c.newest[f.Process].live = f.Doubt.Live
	return err
}

// beginStream prepares for the first frame of an incarnation.
func (c *checker) beginStream(f *frame) error {
	c.counted = c.counted || !f.dated
	if f.Seq > 1 {
		if err := jsonl.CheckFirstTime(f.time, false); err != nil && !f.dated {
			return lineError(f.Process, f.Lines[0], err)
		}
		c.rotations.streams = append(c.rotations.streams, rotation{Stream: f.Stream})
	}
	ended := c.newest[f.Process]
	c.newest[f.Process] = c.history.begin(f.Stream, f.Seq)
	switch {
	case ended == nil:
		c.leadIn.begin(f)
	case ended.left != 0:
		return c.leaveBefore(ended, f)
	}
	return nil
}

// stand takes what a cluster knew of a process after a frame that is saved.
func (c *checker) stand(stream *chunks, f *frame) {
	if f.Contested != (event.Range{}) {
		c.judge.Contest(f.Process, f.Contested.Lo, f.Contested.Hi)
	}
	if f.Left != 0 && f.Seq+uint64(f.Count) == stream.next {
		stream.left = f.Left
	}
}

// leaveBefore takes a process that a cluster gave up on out of its groups, unless the first frame
// of its return shows that it was back by then. The cluster judged that time late.
func (c *checker) leaveBefore(ended *chunks, f *frame) error {
	events, err := decode(nil, &f.Frame.Frame)
	if err != nil {
		return lineError(f.Process, f.Lines[0], err)
	}
	if events[0].Time < ended.left {
		return nil
	}
	err = c.flush()
	c.judge.Leave(f.Process, ended.left)
	return err
}

// leaveForGood does so for those that never return.
func (c *checker) leaveForGood() {
	for _, name := range slices.Sorted(maps.Keys(c.newest)) {
		if left := c.newest[name].left; left != 0 {
			c.judge.Leave(name, left)
		}
	}
}

// flush adds the admitted frames to the judge, which decodes them on several cores.
func (c *checker) flush() error {
	a := &c.admitted
	a.refusals = slices.Grow(a.refusals[:0], len(a.frames))[:len(a.frames)]
	c.judge.Add(a.frames, a.refusals)
	frames, lines := a.frames, a.lines
	a.frames, a.lines = a.frames[:0], a.lines[:0]
	for i, err := range a.refusals {
		if errors.Is(err, column.ErrSealed) {
			err = errEnded(frames[i].Incarnation, frames[i].Seq)
		}
		if err != nil {
			return lineError(frames[i].Process, lines[i], err)
		}
	}
	return nil
}

func errEnded(incarnation, seq uint64) error {
	return fmt.Errorf(`incarnation %d has ended, by "last" or by a later incarnation, so seq %d cannot follow`, incarnation, seq)
}

func lineError(process string, line int, cause error) error {
	return &jsonl.LineError{Line: line, Err: fmt.Errorf("process %q: %w", process, cause)}
}
