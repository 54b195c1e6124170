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

// Join takes a key frame with the memo of the page that it began elsewhere, or changes nothing.
// Unless since is 0, the process has run from that label on, and the track begins no later.
func (t *Track) Join(f *event.Frame, memo []byte, since int64, r *Reader) error {
	from, err := r.readMemo(memo)
	switch {
	case err != nil:
		return err
	case !f.Key:
		return ErrKey
	case from.Stream == nil || from.Stream.Stream != f.Stream || from.Seq != f.Seq:
		return ErrSeq
	case t.stream != nil && (f.Incarnation < t.stream.Incarnation || f.Incarnation == t.stream.Incarnation && f.Seq <= t.stream.Saved):
		return ErrSeq
	}
	if _, err := r.readPage(from, []event.Frame{*f}); err != nil {
		return err
	}
	t.Seal(from.Label, r)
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
