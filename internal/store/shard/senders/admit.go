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

// Admit says what is to become of a frame, by its head alone. It changes nothing. A frame that is to be Saved must also decode.
func (t *Table) Admit(f *event.Frame) admission.Result {
	s := t.byName[f.Process]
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
	case same && info.Sealed, known && f.Incarnation < info.Incarnation:
		r.Status = admission.Sealed
	case same && f.Seq > info.NextSeq, !same && f.Seq > 1:
		r.Status = admission.Skipped
	case f.Seq == 0:
		r.Status, r.Err = admission.Malformed, errSeq
	case !f.Key && (!same || s.keyEvents >= event.KeyEvents || s.keyFrames >= event.KeyFrames):
		r.Status, r.Err = admission.Malformed, errKeyDue
	case !f.Measured.Valid():
		r.Status, r.Err = admission.Malformed, errBounds
	default:
		r.Pos = info.Events
	}
	return r
}

// Span is the labels of a frame's first and last events. First is asked for only if the frame begins an incarnation.
type Span struct{ First, Last int64 }

// Save takes a frame that Admit has just allowed, and that ends its incarnation if last is set.
func (t *Table) Save(f *event.Frame, labels Span, last bool) *Sender {
	s := t.byName[f.Process]
	if s == nil {
		s = &Sender{Name: f.Process, First: labels.First, ContestedTo: labels.First, info: admission.Info{ID: uint32(len(t.all))}}
		t.all, t.byName[s.Name] = append(t.all, s), s
	}
	if f.Seq == 1 {
		s.runs = append(s.runs, run{f.Incarnation, s.info.Events, admission.Opening(f)})
		s.info.Incarnation, s.info.Asked, s.Began = f.Incarnation, f.Asked, labels.First
	}
	if f.Key {
		s.keyEvents, s.keyFrames = 0, 0
	}
	s.keyEvents, s.keyFrames = s.keyEvents+f.Count, s.keyFrames+1
	s.info.NextSeq, s.info.Events, s.info.Sealed = f.Seq+uint64(f.Count), s.info.Events+uint64(f.Count), last
	s.heard, s.GivenUp, s.Newest = t.now, false, labels.Last
	return s
}
