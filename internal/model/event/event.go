// Package event defines what a process tells the monitor, and the compact
// binary frames in which those facts travel and are stored.
//
// It depends on no other module, because the SDK imports it.
package event

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"unicode/utf8"
)

// Limits on what one event or frame may hold. Input past them is refused.
const (
	MaxNameBytes = 256
	// MaxStateBytes leaves out the values of a state's lists, which may take MaxListBytes together.
	MaxStateBytes  = 16 << 10
	MaxListBytes   = 128 << 10
	MaxStamps      = 4096
	MaxFrameEvents = 1024
	MaxFrameBytes  = 4 << 20
	// MaxTime bounds readings and offsets (the year 2116), so that the
	// difference of two of them never overflows.
	MaxTime = 1<<62 - 1
)

// HLC is a hybrid logical clock stamp. The zero value means "not given".
type HLC struct {
	L int64
	C uint64
}

// Less reports whether h orders strictly before o.
func (h HLC) Less(o HLC) bool { return h.L < o.L || h.L == o.L && h.C < o.C }

// Precedes is Less as 1 or 0, for loops that must not branch on it.
func (h HLC) Precedes(o HLC) int {
	_, borrow := bits.Sub64(h.C, o.C, 0)
	_, less := bits.Sub64(uint64(h.L)^1<<63, uint64(o.L)^1<<63, borrow)
	return int(less)
}

// IsZero reports whether no stamp was given.
func (h HLC) IsZero() bool { return h == HLC{} }

// HLCGrain is the step, in nanoseconds, to which the SDK rounds L up.
// A frame stores such an L in one byte. Any other L is legal and costs more.
const HLCGrain = 1 << 14

// Stream names one incarnation of one process.
type Stream struct {
	Process     string
	Incarnation uint64
}

// Stamp names the sender's event at or after which a message left.
type Stamp struct {
	Stream
	Seq uint64
	// Full says that Time and HLC are given. The SDK leaves them out while the
	// sender's events are being saved promptly, since the named event has both.
	Full bool
	Time int64
	HLC  HLC
}

// Range is a closed range of nanoseconds.
type Range struct{ Lo, Hi int64 }

// Width is the length of the range.
func (r Range) Width() int64 { return r.Hi - r.Lo }

// Mid is the middle of the range.
func (r Range) Mid() int64 { return r.Lo + (r.Hi-r.Lo)/2 }

// Event is one entry of a process's stream.
type Event struct {
	Stream
	Seq  uint64
	Time int64
	HLC  HLC
	// HasState says that State closes the open interval and opens the next.
	HasState bool
	State    State
	Received []Stamp
	// HasOffset says that Offset bounds the process's clock minus true time,
	// from this event until the next one that gives an offset.
	HasOffset bool
	Offset    Range
	// Gap says that the state is unknown since the previous event.
	Gap bool
	// Last seals the incarnation.
	Last bool
	// Step is how far the wall clock moved against the monotonic clock since
	// the previous event, or 0 if it did not.
	Step int64
	// HasSteady says that Steady holds the sender's steady clock just before and after
	// Time was read. A node measures an HTTP sender's clock by it, and does not save it.
	HasSteady bool
	Steady    Range
	// Measured holds the bounds that the cluster measured for this event.
	Measured Measurement
	Standing
}

// Standing is what a cluster knew of a process after one of its events. Exports show it, and it is not saved with the event.
type Standing struct {
	// Left is the time up to which it stayed in its groups, if it was given up on. Otherwise it is 0.
	Left int64
	// Contested is a time in which two live processes held its name, unless it is zero.
	Contested Range
	// Doubt may be set on its first event in an export.
	Doubt *Doubt
	// Since is set on its first event in an export by time, to the start of the range. Otherwise it is 0.
	Since int64
}

// Include adds what o says.
func (s *Standing) Include(o Standing) {
	s.Left, s.Since = max(s.Left, o.Left), max(s.Since, o.Since)
	if o.Doubt != nil {
		s.Doubt = o.Doubt
	}
	if s.Contested == (Range{}) {
		s.Contested = o.Contested
	} else if o.Contested != (Range{}) {
		s.Contested = Range{min(s.Contested.Lo, o.Contested.Lo), max(s.Contested.Hi, o.Contested.Hi)}
	}
}

// Clone returns an event that shares no mutable memory with ev.
func (ev Event) Clone() Event {
	ev.State, ev.Received = ev.State.Clone(), slices.Clone(ev.Received)
	return ev
}

// Valid reports whether the range is ordered and small enough to compute with.
func (r Range) Valid() bool { return -MaxTime/2 <= r.Lo && r.Lo <= r.Hi && r.Hi <= MaxTime/2 }

// CheckName says what is wrong with a process name, if anything.
func CheckName(name string) error {
	switch {
	case name == "":
		return errors.New("the process name is empty")
	case len(name) > MaxNameBytes:
		return fmt.Errorf("the process name has %d bytes; the limit is %d", len(name), MaxNameBytes)
	case !utf8.ValidString(name):
		return errors.New("the process name is not UTF-8")
	}
	return nil
}
