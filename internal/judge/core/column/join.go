package column

import "github.com/skewmon/skewmon/internal/model/event"

// A track need not have every event. It can go on at any page that another judge began, since the page's head has the
// state in force, the labels and the clock. The events in between are a hole: their time is a gap, and a walk that
// may need one of them lacks it for good.

// Follows reports whether a frame continues the track's newest incarnation.
func (t *Track) Follows(f *event.Frame) bool {
	s := t.stream
	return s != nil && !s.Sealed && f.Incarnation == s.Incarnation && f.Seq == s.Saved+1
}

// Anew says that a frame has numbers which the track has had, since the judge that it came from has lost those events.
// They stay for their own time, as a stream that no stamp names. History must then add Shift to their seqs.
type Anew struct {
	// From is a label after all of them, up to which the state is unknown.
	From  int64
	Shift uint64
}

// Join takes a key frame with the memo of the page that it began elsewhere, or changes nothing.
// Unless since is 0, the process has run from that label on, and the track begins no later.
func (t *Track) Join(f *event.Frame, memo []byte, since int64, anew Anew, r *Reader) error {
	from, err := r.readMemo(memo)
	switch {
	case err != nil:
		return err
	case !f.Key:
		return ErrKey
	case from.Stream == nil || from.Stream.Stream != f.Stream || from.Seq != f.Seq:
		return ErrSeq
	case t.stream != nil && (f.Incarnation < t.stream.Incarnation || f.Incarnation == t.stream.Incarnation && f.Seq <= t.stream.Saved && anew.Shift == 0):
		return ErrSeq
	}
	if _, err := r.readPage(from, []event.Frame{*f}); err != nil {
		return err
	}
	if t.Seal(from.Label, r); anew.Shift != 0 {
		t.Seal(anew.From, r)
		t.setAside(r.store.named(streamName{f.Stream, anew.Shift}))
	}
	s := t.nextSlot(r.store.config.Epsilon)
	s.takeOver(from)
	if err := t.openPage(s, f, r); err != nil {
		return err
	}
	t.Begin = min(t.Begin, t.Resumed())
	if since != 0 {
		t.Begin = min(t.Begin, max(since, Dawn+1))
	}
	return nil
}

// setAside gives the events of the newest incarnation, which must be sealed, to another stream.
func (t *Track) setAside(aside *Stream) {
	old := t.stream
	aside.slots, aside.seqs, aside.Saved, aside.Sealed = old.slots, old.seqs, old.Saved, true
	old.slots, t.stream = nil, aside
	old.forgetIfExpired()
	for _, s := range t.slots {
		if s.Stream != old {
			continue
		}
		s.rename(aside)
		if s.memo = nil; s.volume != nil {
			s.volume = &volume{}
		}
		if p := s.page.Load(); p != nil {
			p.stream = aside
		}
	}
}

// rename has a head that was written for an incarnation refer to some of its events that were set aside.
func (h *Head) rename(aside *Stream) {
	for _, s := range []**Stream{&h.Stream, &h.Last.Stream, &h.Opener.Stream} {
		if *s != nil && (*s).shift == 0 && (*s).Stream == aside.Stream {
			*s = aside
		}
	}
}

// takeOver makes the head that follows a gap into one for the events of another judge's page.
func (h *Head) takeOver(from *Head) {
	h.Stream, h.Seq, h.Last, h.Follower = from.Stream, from.Seq, from.Last, from.Follower
	h.Before.Include(&from.Before)
	if from.Label >= h.Label {
		h.Label, h.Sealed = from.Label, from.Sealed
	}
	h.Resumes = from.Resumes || !from.Gap && !from.Cut
	h.Cut = !h.Resumes
	if h.Resumes {
		h.Opener, h.State, h.Peak = from.Opener, from.State, from.Peak
	}
}
