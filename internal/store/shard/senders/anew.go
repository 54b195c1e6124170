package senders

import (
	"math"

	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/model/event"
)

// A home that is restored may lose events that a copy has, and their sender may then use their numbers again.
// The copy keeps both. It sets the first aside, under seqs that are shifted beyond any sender's.

const asideStep = 1 << 56

// AdmitAnew is Admit for a copied key frame that begins after a label. If that is later than all the sender's events,
// and the frame has their numbers, it returns the shift with which they must be set aside. Otherwise that is 0.
func (s *Sender) AdmitAnew(f *event.Frame, from int64) (r admission.Result, shift uint64) {
	if s == nil || f.Incarnation != s.info.Incarnation || f.Seq == 0 || f.Seq >= s.info.NextSeq || from <= s.Newest || !f.Key || !f.Measured.Valid() {
		return r, 0
	}
	for _, earlier := range s.runs {
		if earlier.incarnation == f.Incarnation {
			shift = max(shift, earlier.seq/asideStep)
		}
	}
	if shift == math.MaxUint64/asideStep {
		return r, 0
	}
	return admission.Result{Incarnation: s.info.Incarnation, NextSeq: s.info.NextSeq, Process: s.info.ID, Pos: s.info.Events}, (shift + 1) * asideStep
}

// SetAside precedes Save for such a frame.
func (s *Sender) SetAside(shift uint64) {
	for i := range s.runs {
		if r := &s.runs[i]; r.incarnation == s.info.Incarnation && r.seq < asideStep {
			r.seq += shift
		}
	}
}
