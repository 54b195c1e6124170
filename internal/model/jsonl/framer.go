package jsonl

import (
	"fmt"
	"slices"
	"sync"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Frame is a frame with the line that each of its events came from.
type Frame struct {
	event.Frame
	Lines []int
	// Fall is the most by which a reading is below an earlier one of the frame.
	Fall int64
}

// Framer groups events into frames, keeping each process's order. A resend, a
// skipped seq or another incarnation starts a new frame, and is left for the
// monitor to judge. Every frame is a key frame, because the one before it may
// turn out to be saved already in another encoding. The zero value is ready.
type Framer struct {
	streams map[string]*framing
	// open lists the streams that got an event since the last Flush.
	open []*framing
	done []Frame
}

type framing struct {
	// draft is nil while no frame is open.
	*draft
	stream   event.Stream
	next     uint64
	hlc      event.HLC
	measured event.Measurement
	listed   bool
	// top is the open frame's greatest reading, and sequel the one that the newest event gave.
	top, sequel int64
	fall        int64
	// pieces lists the finished frames of the present arrival, and piece describes the open one.
	pieces []piece
	piece  piece
}

// piece is a frame in Framer.done, with the sequel that it gives the one before, and the sum of its steps forward.
type piece struct {
	index       int
	reach, rise int64
}

// draft is an open frame. Drafts are used again, since growing one costs more than filling it.
type draft struct {
	encoder event.Encoder
	lines   []int
	spare   []byte
}

var drafts = sync.Pool{New: func() any { return new(draft) }}

// Add takes the event of the given line, and keeps no reference to it. It
// refuses, with a *LineError, an HLC that does not rise.
func (f *Framer) Add(ev *event.Event, line int) error {
	s := f.streams[ev.Process]
	if s == nil {
		if f.streams == nil {
			f.streams = map[string]*framing{}
		}
		s = &framing{}
		f.streams[ev.Process] = s
	}
	switch {
	case ev.Incarnation != s.stream.Incarnation || ev.Seq != s.next:
		f.endArrival(s)
		s.stream, s.hlc = ev.Stream, event.HLC{}
	case !ev.HLC.IsZero() && !s.hlc.Less(ev.HLC):
		return &LineError{line, fmt.Errorf("hlc [%d,%d] must exceed [%d,%d], the previous one of %q", ev.HLC.L, ev.HLC.C, s.hlc.L, s.hlc.C, ev.Process)}
	case ev.Measured.WithoutSequel() != s.measured:
		f.endArrival(s)
	case s.draft != nil && s.encoder.Full():
		f.endFrame(s)
	}
	if s.draft == nil {
		s.draft, _ = drafts.Get().(*draft)
		s.measured, s.top, s.fall = ev.Measured.WithoutSequel(), ev.Time, 0
		s.piece = piece{}
	}
	s.encoder.Add(ev)
	s.top, s.sequel = max(s.top, ev.Time), ev.Measured.Sequel
	s.piece.rise += min(max(ev.Step, 0), event.MaxTime-s.piece.rise)
	s.piece.reach = max(s.piece.reach, event.BeforeStep(ev.Time, s.piece.rise))
	s.fall = max(s.fall, s.top-ev.Time)
	s.next, s.lines = ev.Seq+1, append(s.lines, line)
	if !ev.HLC.IsZero() {
		s.hlc = ev.HLC
	}
	if ev.Last {
		s.next = 0
	}
	if !s.listed {
		s.listed, f.open = true, append(f.open, s)
	}
	return nil
}

// Cut ends the process's open frame, if it has one. Its arrival may go on.
func (f *Framer) Cut(process string) {
	if s := f.streams[process]; s != nil {
		f.endFrame(s)
	}
}

// endArrival ends the open frame, and tells each frame of its arrival what followed. Bounds say more than that.
func (f *Framer) endArrival(s *framing) {
	f.endFrame(s)
	sequel := s.sequel
	for _, p := range slices.Backward(s.pieces) {
		if m := &f.done[p.index].Measured; m.N == 0 {
			m.Sequel = sequel
		}
		sequel = max(event.BeforeStep(sequel, p.rise), p.reach)
	}
	s.pieces = s.pieces[:0]
}

func (f *Framer) endFrame(s *framing) {
	if s.draft == nil {
		return
	}
	s.piece.index = len(f.done)
	s.pieces = append(s.pieces, s.piece)
	frame := Frame{s.encoder.Cut(s.spare), slices.Clone(s.lines), s.fall}
	s.encoder.Rekey()
	s.spare, s.lines = frame.Body, s.lines[:0]
	frame.Body, frame.Measured = slices.Clone(frame.Body), s.measured
	f.done = append(f.done, frame)
	drafts.Put(s.draft)
	s.draft = nil
}

// Flush returns the frames of all events added since the last call, and gives
// up their memory.
func (f *Framer) Flush() []Frame {
	for _, s := range f.open {
		f.endArrival(s)
		s.listed = false
	}
	frames := f.done
	f.open, f.done = f.open[:0], nil
	return frames
}
