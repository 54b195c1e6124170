package stretch

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Span is the time from the previous one up to label To. One that is violated gets no verdict of its own.
type Span struct {
	Status verdict.Status
	Doubt
	Measured bool
	To       int64
	// Held belongs to the time of a proven stretch, and is for the verdict that follows.
	Held event.Range
}

// Reader takes a Tracker's results, in order.
type Reader interface {
	// Cover takes a span.
	Cover(*Span)
	// Cite takes the verdict on a stretch, whose intervals last only for the call. It began at a label, perhaps under an earlier set of members.
	Cite(v *verdict.Verdict, began int64)
	// Confirm takes that verdict again, if it was only possible and has since been proven.
	Confirm(*verdict.Verdict)
	// Conclude takes a violation again once its stretch is over, with its end in To.
	Conclude(*verdict.Verdict)
}

// cover takes in the time that has been judged. Whether a witness was in force does not matter here.
func (t *Tracker) cover(next Span) {
	if next.Status == verdict.Uncertain && next.Reason != verdict.Relay {
		t.link(next.Doubt, t.at, next.To, next.Reason == verdict.Skew && next.Message != verdict.Crossed)
	} else {
		next.Status, next.Doubt = verdict.Clear, Doubt{}
	}
	t.push(next)
}

func (t *Tracker) push(next Span) {
	t.at = next.To
	n := len(t.spans)
	if n == 0 {
		t.spans = append(t.spans, next)
		return
	}
	switch last := &t.spans[n-1]; {
	case last.Status == next.Status && last.Doubt == next.Doubt, n > mostHeld && last.Status == verdict.Uncertain:
		last.To, last.Measured = next.To, last.Measured && next.Measured
	default:
		t.spans = append(t.spans, next)
	}
}

// skip passes over time that is to have no verdict of its own.
func (t *Tracker) skip(to int64) { t.push(Span{Status: verdict.Violated, To: to}) }

// coverMoment takes in a witness's own, which becomes part of the next span. One that lies past the end of a process leaves the time between unjudged.
func (t *Tracker) coverMoment(w *Witness, s *stretch) {
	if w.From > t.at {
		t.skip(w.From)
	}
	t.at = max(t.at, w.From+1, s.To)
}

// spanned returns the label at which the spans end.
func (t *Tracker) spanned() int64 {
	if len(t.spans) == 0 {
		return t.shown
	}
	return t.spans[len(t.spans)-1].To
}

// Publish hands over all that is decided. With final, nothing more will come, and no stretch may be live.
func (t *Tracker) Publish(to Reader, final bool) {
	if final && t.spanned() < t.at {
		t.skip(t.at)
	}
	for _, s := range t.stretches {
		if s.lateProof == found {
			t.confirm(to, s)
		}
	}
	t.weighChain()
	for {
		limit, over := t.survey(to, final)
		if limit <= t.shown {
			break
		}
		t.publishUpTo(to, limit, over)
	}
	t.noteNewest()
	t.drop(func(s *stretch) bool {
		over := !s.live && s.To <= t.shown && (s.published || !s.long)
		// A pair's sweep may end a stretch just before it comes to a doubt, which must still find it.
		over = over && (final || len(s.cited) > 0 || !s.reaches(t.at))
		if over && s.violates() {
			to.Conclude(&s.Verdict)
		}
		return over
	})
	t.dropEnclosed()
}

// survey publishes the stretches that have come due. It returns how far the time after them
// is decided and has one status, and the stretch that sets that, if any.
func (t *Tracker) survey(to Reader, final bool) (limit int64, over *stretch) {
	limit = t.spanned()
	for _, s := range t.stretches {
		if s.From > t.shown {
			return min(limit, s.From), over
		}
		if !t.decided(s, final) {
			return t.shown, nil
		}
		if over != nil && over.violates() && s.From > over.From && s.To <= over.To && !s.live && s.needsProof() {
			// It is another way to read time that is violated, and its verdict would end that one's. One of the same date does not.
			s.long = false
		}
		if s.long && !s.published {
			t.publishStretch(to, s)
		}
		covers := s.To > t.shown && (s.long || s.doubt != (Doubt{}))
		if covers || s.live {
			limit = min(limit, s.To)
		}
		if covers && (over == nil || s.violates()) {
			over = s
		}
	}
	return limit, over
}

func (s *stretch) violates() bool { return s.long && s.Status == verdict.Violated }

// decided reports whether nothing that is yet to come can change a stretch's verdict.
func (t *Tracker) decided(s *stretch, final bool) bool {
	s.long = s.long || s.To-s.began >= t.Length && (s.live || s.began < s.From)
	switch {
	case s.waiting, s.live && !s.published && t.at < t.FollowTo:
		return false
	case final || !s.needsProof():
		return true
	case s.live:
		// A proof counts no time of an earlier set of members.
		earliestProof := max(s.To, s.From+t.Length)
		if s == t.group.of {
			// The sweep may be waiting at its end.
			earliestProof = max(earliestProof, t.at-longestLag)
		}
		return s.long && (s.overdue || s == t.group.of && t.group.unprovable || t.tooLate(s, earliestProof))
	}
	return s.long || s.doubt != (Doubt{}) || !s.linked && !s.reaches(t.at)
}

// tooLate reports whether a stretch waits no longer for its proof, at a label.
func (t *Tracker) tooLate(s *stretch, label int64) bool {
	return label-max(s.began+t.Length, s.From) >= t.Patience
}

// Silence says for how long the next event has been awaited. A stretch that is long enough must not wait on a dead process for its proof.
func (t *Tracker) Silence(length int64) {
	for _, s := range t.stretches {
		s.overdue = s.violates() && t.tooLate(s, s.To+length)
	}
}

func (t *Tracker) publishStretch(to Reader, s *stretch) {
	s.published = true
	t.estimate(s)
	to.Cite(&s.Verdict, s.began)
}

// confirm hands over a late proof. The stretch itself stays as it was published.
func (t *Tracker) confirm(to Reader, s *stretch) {
	proven := *s
	proven.Proven, s.lateProof = true, told
	t.estimate(&proven)
	to.Confirm(&proven.Verdict)
}

// estimate completes a stretch's verdict.
func (t *Tracker) estimate(s *stretch) {
	if s.Estimated && s.To > s.From+1 {
		s.Overlap = max(s.Overlap, s.To-s.From)
	}
	if s.Estimated && s.Proven {
		s.Overlap = max(s.Overlap, t.Length)
	}
	s.SetTiming(&verdict.Timing{Start: s.start, End: event.Range{Lo: s.From, Hi: event.MaxTime}, Known: s.Estimated})
}

// publishUpTo hands over the spans up to a label, or in their place the time of a stretch.
func (t *Tracker) publishUpTo(to Reader, limit int64, over *stretch) {
	for t.shown < limit {
		first := &t.spans[0]
		rest := *first
		first.To = min(first.To, limit)
		switch {
		case over == nil:
		case !over.seeksProof():
			first.Status, first.Doubt, first.Held = verdict.Violated, Doubt{}, over.Held
		case over.long:
			first.Status, first.Doubt = over.Status, Doubt{over.Reason, over.Message}
		case first.Status != verdict.Uncertain:
			first.Status, first.Doubt = verdict.Uncertain, over.doubt
		}
		to.Cover(first)
		t.shown, *first = first.To, rest
		if rest.To == t.shown {
			t.spans = slices.Delete(t.spans, 0, 1)
		}
	}
}

// dropEnclosed forgets the short stretches that lie within another, whose verdict covers them. Clocks that are
// out of step make many beside a long one.
func (t *Tracker) dropEnclosed() {
	end := int64(math.MinInt64)
	t.drop(func(s *stretch) bool {
		enclosed := s.To <= end && !s.live && !s.long
		end = max(end, s.To)
		return enclosed
	})
}
