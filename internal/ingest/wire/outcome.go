package wire

import (
	"fmt"
	"time"
)

// Code says what became of a frame.
type Code uint8

// The fates of a frame. The numbers are part of the protocol.
const (
	// Saved means that the frame, or an identical earlier copy, is on a quorum of disks.
	Saved Code = iota
	// Overloaded means that the frame was refused for lack of room.
	Overloaded
	// Unavailable means that there is no quorum. The frame may yet be saved.
	Unavailable
	// Skipped means that an earlier event of the stream is not saved.
	Skipped
	// Sealed means that the incarnation has ended, or a higher one has begun.
	Sealed
	// Conflict means that other content is saved under the frame's seq.
	Conflict
	// Malformed means that the frame does not decode.
	Malformed
	// Moved means that other nodes serve the process.
	Moved
	// Delayed means that the frame should go again at once. Either it came before its stream's first
	// frame was saved, or it is the last, came unusually late, and must be measured afresh.
	Delayed
	// TooOld means that an incarnation's first frame is from a time that can no longer be judged.
	TooOld
	// Expired means that what is saved under the frame's seq has expired, and cannot be compared with it.
	Expired
)

var codeNames = [...]string{"saved", "overloaded", "unavailable", "skipped", "sealed", "conflict", "malformed", "moved", "delayed", "too old", "expired"}

func (c Code) String() string {
	if int(c) < len(codeNames) {
		return codeNames[c]
	}
	return fmt.Sprintf("code %d", uint8(c))
}

// Passing reports whether the code is a refusal that is the cluster's fault, and should pass.
func (c Code) Passing() bool { return c == Overloaded || c == Unavailable }

// Holder is what a run that finds its name in use needs to know of the run that has it.
type Holder struct {
	// Since is a time of the cluster by which it was running, or 0 if none is known.
	Since int64
	// Ended says that its incarnation is sealed. GivenUp adds that this was for silence or by an
	// operator, so that the run may live, and be about to begin another.
	Ended, GivenUp bool
	// Asked is the number that its program gave it, if that has been raised, or 0.
	Asked uint64
}

// Outcome is a node's answer to one frame.
type Outcome struct {
	Code Code
	// Queued says that a saved frame had to wait for other senders' older ones, or for room in the log.
	Queued bool
	// Incarnation is the process's newest, and NextSeq the event that it expects
	// next. Skipped, Sealed, Conflict and Expired give them.
	Incarnation, NextSeq uint64
	// Holder describes that incarnation, if the first frame of another is Sealed or in Conflict.
	Holder Holder
	// TooOldBy, unless it is 0, is how much later a first event must be after TooOld.
	TooOldBy time.Duration
	// Nodes lists the addresses to use after Moved.
	Nodes []string
	// Message explains a refusal to people. It may be empty.
	Message string
}

// Basic returns the outcome for a client whose Hello is Basic.
func (o Outcome) Basic() Outcome {
	o.Queued = false
	if o.Holder = (Holder{}); o.Code == TooOld {
		o.Code, o.TooOldBy = Malformed, 0
	}
	return o
}
