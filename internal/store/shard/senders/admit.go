package senders

import (
	"errors"

	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/model/event"
)

var (
	errSeq    = errors.New("events are numbered from 1")
	errKeyDue = errors.New("a key frame was due")
	errBounds = errors.New("the measured clock bounds are out of range")
)

// Admit says what is to become of a frame, by its head alone, given what Find says of its process.
// It changes nothing. A frame that is to be Saved must also decode.
//
// One that joins comes from another shard with a memo. It may leave out events, and go on after a seal.
func (t *Table) Admit(s *Sender, f *event.Frame, joins bool) admission.Result {
	var info admission.Info
	if s != nil {
		info = s.info
	} else {
		info, _ = t.Process(f.Process)
	}
	r := admission.Result{Incarnation: info.Incarnation, NextSeq: info.NextSeq, Process: info.ID}
	known := s != nil || info.Sealed
	same := known && f.Incarnation == info.Incarnation
	i, pos := s.locate(f.Incarnation, f.Seq)
	switch {
	case i >= 0 && i >= s.spent:
		r.Status, r.Pos = admission.Duplicate, pos
	case same && info.Sealed && (!joins || f.Seq < info.NextSeq), known && f.Incarnation < info.Incarnation:
		r.Status = admission.Sealed
	case !joins && (same && f.Seq > info.NextSeq || !same && f.Seq > 1):
		r.Status = admission.Skipped
	case f.Seq == 0:
		r.Status, r.Err = admission.Malformed, errSeq
	case same && f.Seq < info.NextSeq:
		// The copy has skipped it.
		r.Status = admission.Duplicate
	case !f.Key && (joins || !same || s.keyEvents >= event.KeyEvents || s.keyFrames >= event.KeyFrames):
		r.Status, r.Err = admission.Malformed, errKeyDue
	case !f.Measured.Valid():
		r.Status, r.Err = admission.Malformed, errBounds
	default:
		r.Pos = info.Events
	}
	return r
}

// Span is the labels of a frame's first and last events. First is asked for only if the frame begins a run.
type Span struct{ First, Last int64 }

// Save takes a frame that Admit has just allowed, and that ends its incarnation if last is set.
func (t *Table) Save(s *Sender, f *event.Frame, labels Span, last bool) *Sender {
	if s == nil {
		s = &Sender{Name: f.Process, First: labels.First, ContestedTo: labels.First, info: admission.Info{ID: uint32(len(t.all))}}
		t.all, t.byName[s.Name] = append(t.all, s), s
	}
	fresh := len(s.runs) == 0 || f.Incarnation != s.info.Incarnation
	if fresh || f.Seq != s.info.NextSeq {
		ousts := fresh && len(s.runs) > 0 && (!s.info.Sealed || s.GivenUp)
		s.runs = append(s.runs, run{f.Incarnation, f.Seq, s.info.Events, admission.Opening(f), labels.First, ousts})
	}
	if fresh {
		s.info.Incarnation, s.info.Asked, s.Began = f.Incarnation, f.Asked, labels.First
	}
	if f.Key {
		s.keyEvents, s.keyFrames = 0, 0
	}
	s.keyEvents, s.keyFrames = s.keyEvents+f.Count, s.keyFrames+1
	s.info.NextSeq, s.info.Events, s.info.Sealed = f.Seq+uint64(f.Count), s.info.Events+uint64(f.Count), last
	s.stride.note(labels.Last, t.SilenceOf(s))
	s.Slewing = f.Measured.N > 0 && f.Measured.Slewing
	s.heard, s.GivenUp, s.Newest = t.now, false, labels.Last
	return s
}
