// Package admission says what a shard has made of a frame, and where a process's events stop.
package admission

import (
	"errors"
	"fmt"
	"hash/fnv"
	"time"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Status is what became of a frame.
type Status uint8

const (
	// Saved says that the frame was accepted.
	Saved Status = iota
	// Duplicate says that its first seq is already saved. The caller compares
	// the content, and offers any remainder as a key frame.
	Duplicate
	// Skipped says that earlier events are missing.
	Skipped
	// Sealed says that the incarnation takes no more events.
	Sealed
	// Malformed says that the frame breaks the format or the rules for events.
	Malformed
	// Failed says that History could not be read, so the frame was not judged.
	// The store is then unusable.
	Failed
	// Stale says that the frame named its stream in a way that has since lapsed. It may be offered again.
	Stale
)

func (s Status) String() string {
	return [...]string{"saved", "duplicate", "skipped", "sealed", "malformed", "failed", "stale"}[s]
}

// Result describes the fate of a frame.
type Result struct {
	Status Status
	// Err says why the status is Malformed or Failed.
	Err error
	// Incarnation and NextSeq are those of the process's newest incarnation.
	Incarnation, NextSeq uint64
	// Process is a number given out from 0 as processes first save. Only Forget changes it.
	Process uint32
	// Pos is the position of the frame's first event, if Saved or Duplicate.
	// Positions count a process's events from 0, across its incarnations.
	Pos uint64
	// Memo is set when the frame starts a chunk. History must keep it.
	Memo []byte
}

// ErrTooOld is why a well-formed first frame is Malformed. One of the present time would be saved.
var ErrTooOld = errors.New("it cannot be told from a resend")

// Closed is the ErrTooOld of a first event that lies in time which can no longer be judged.
type Closed struct {
	// Until is the end of that time, and By how long after the event that is.
	Until int64
	By    time.Duration
}

func (c Closed) Error() string {
	until := time.Unix(0, c.Until).UTC().Format(time.RFC3339Nano)
	return fmt.Sprintf("events from before %s can no longer be judged; begin with one that is %v later than its first", until, c.By)
}

func (Closed) Unwrap() error { return ErrTooOld }

// Info describes a process that has saved events.
type Info struct {
	ID                   uint32
	Incarnation, NextSeq uint64
	Sealed               bool
	// Events is the number saved, which is also the next position.
	Events uint64
	// Asked is the number that the program gave to the newest incarnation, if that is lower, or 0.
	Asked uint64
}

// Silence says that a process has saved nothing for some time, and where its events stop.
type Silence struct {
	Process              string
	Incarnation, NextSeq uint64
	For                  time.Duration
}

// Opening returns the Fingerprint of the event with which a frame begins its incarnation, or 0 if it does not.
func Opening(f *event.Frame) uint64 {
	var d event.Decoder
	if d.Open(f); f.Seq != 1 || !d.Next() {
		return 0
	}
	return Fingerprint(new(d.Event()))
}

// Fingerprint stands for an event's time and state. Checkpoints hold it.
func Fingerprint(ev *event.Event) uint64 {
	h := fnv.New64a()
	h.Write(varint.AppendInts(nil, ev.Time))
	if ev.HasState {
		h.Write([]byte(ev.State.Shape))
		h.Write(ev.State.Values)
	}
	return h.Sum64()
}
