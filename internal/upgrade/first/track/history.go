// Package track is the released form of judge/track: each process's events, by position.
package track

import (
	"github.com/skewmon/skewmon/internal/model/event"
)

// History gives back the frames that were accepted.
type History interface {
	// Chunk returns the chunk that holds position pos of a process: the memo
	// given at its start, and its frames so far, in order and unchanged. They
	// need only stay valid until the caller's next call.
	Chunk(process uint32, pos uint64) (memo []byte, frames []event.Frame, err error)
}

// historyError carries a failed read out of the code that merely follows
// events, up to Guard.
type historyError struct{ error }

// Guard runs work, which may read events, and returns the error if History
// fails. The store is unusable from then on.
func (s *Store) Guard(work func()) (err error) {
	if err := s.Err(); err != nil {
		return err
	}
	defer func() {
		switch r := recover().(type) {
		case nil:
		case historyError:
			s.failure, err = r.error, r.error
		default:
			panic(r)
		}
	}()
	work()
	return nil
}

// Err returns the failure of History, if there was one.
func (s *Store) Err() error { return s.failure }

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
)

// Result describes the fate of a frame.
type Result struct {
	Status Status
	// Err says why the status is Malformed or Failed.
	Err error
	// Incarnation and NextSeq are those of the process's newest incarnation.
	Incarnation, NextSeq uint64
	// Process is a stable number, given out from 0 as processes first save.
	Process uint32
	// Pos is the position of the frame's first event, if Saved or Duplicate.
	// Positions count a process's events from 0, across its incarnations.
	Pos uint64
	// Memo is set when the frame starts a chunk. History must keep it.
	Memo []byte
}
