package senders

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard/tombstone"
)

// mostSpent bounds the expired incarnations that are remembered, so that a resend of one can be told from another run.
const mostSpent = 64

// Expire says that a process's events before a position are gone.
func (t *Table) Expire(id uint32, first uint64) {
	s := t.all[id]
	s.expireMarks(first)
	for s.spent+1 < len(s.runs) && s.runs[s.spent+1].pos <= first {
		s.spent++
	}
	dropped := max(s.spent-mostSpent, 0)
	s.runs, s.spent = slices.Delete(s.runs, 0, dropped), s.spent-dropped
}

// Forget leaves only a tombstone of the chosen senders, and returns them with the IDs that they had. The later IDs close the holes.
func (t *Table) Forget(chosen func(*Sender) bool) (gone []*Sender) {
	t.all = slices.DeleteFunc(t.all, func(s *Sender) bool {
		if !chosen(s) {
			return false
		}
		gone = append(gone, s)
		delete(t.byName, s.Name)
		t.tombstones.Add(s.Name, tombstone.Tombstone{Incarnation: s.info.Incarnation, NextSeq: s.info.NextSeq, Until: s.Newest})
		return true
	})
	if len(gone) > 0 {
		clear(t.recent[:])
	}
	for id, s := range t.all {
		s.info.ID = uint32(id)
	}
	return gone
}

// Forgot reports whether a stream is one of a process that was forgotten lately, even if its name is in use again.
func (t *Table) Forgot(stream event.Stream) bool {
	stone, buried := t.tombstones.Find(stream.Process)
	return buried && stream.Incarnation <= stone.Incarnation && !t.Keeps(stream)
}

// ForgottenUntil returns the latest label that a forgotten process of a name can have had.
func (t *Table) ForgottenUntil(name string) int64 { return t.tombstones.Until(name) }
