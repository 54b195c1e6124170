package registry

import (
	"errors"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/track"
)

// Interval is one interval. It has an end only if closed.
type Interval struct {
	// Start and End are labels. If bounded, the interval lies from earliest to latest on reference ref.
	Start, End, earliest, latest int64
	ref                          uint64
	// Track is the index of its process, or forgotten.
	Track           int32
	Class           uint16
	Closed, bounded bool
}

// OpenedBy returns the interval that e opens.
func OpenedBy(e track.At, class uint16) Interval {
	bound, _ := e.Clock().Primary()
	return Interval{Start: e.Label(), earliest: e.Point().Time - bound.Hi, ref: bound.Ref, Track: int32(e.Track().Index), Class: class, bounded: e.Clock().Sure() && !e.Has(track.Bad)}
}

// CloseAt ends the interval at e. If that is read on a bad clock, its pairs go by another event's bounds.
func (s *Interval) CloseAt(e track.At) {
	bound, _ := e.Clock().Primary()
	s.Closed, s.End, s.latest, s.bounded = true, e.Label(), e.Point().Time-bound.Lo, s.bounded && e.Clock().Sure() && !e.Has(track.Bad) && s.ref == bound.Ref
}

// CutAt ends the interval at a label, if it is open. Nothing bounds that end.
func (s *Interval) CutAt(label int64) {
	if !s.Closed {
		s.Closed, s.End, s.bounded = true, max(label, s.Start), false
	}
}

// Precedes reports whether s plainly ended before o began: by more than reach in label time, or, if refute, by clock bounds.
func (s *Interval) Precedes(o *Interval, reach int64, refute bool) bool {
	return s.Closed && (s.End < o.Start-reach || refute && s.bounded && o.bounded && s.ref == o.ref && s.latest < o.earliest)
}

func (s *Interval) mayOverlap(o *Interval, reach int64, refute bool) bool {
	return !s.Precedes(o, reach, refute) && !o.Precedes(s, reach, refute)
}

// Visit saves or restores an interval, which is likely to resemble another.
func (s *Interval) Visit(c *serial.Codec, tracks int, like *Interval) {
	c.Bools(&s.Closed, &s.bounded)
	serial.Ints(c, &s.Track)
	serial.Ints(c, &s.Class)
	ref := int64(s.ref)
	serial.Near(c, &ref, int64(like.ref))
	serial.Near(c, &s.Start, like.Start)
	serial.Near(c, &s.earliest, s.Start+like.earliest-like.Start)
	if s.ref = uint64(ref); s.Closed {
		serial.Near(c, &s.End, s.Start)
		serial.Near(c, &s.latest, s.earliest+s.End-s.Start)
	}
	if s.Track < forgotten || int(s.Track) >= tracks {
		c.Fail(errors.New("a process is missing"))
	}
}
