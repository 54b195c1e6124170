// Package stretch judges a rule's `for`: that its condition held unbroken for some time.
//
// A predicate finds witnesses and doubts as it would without `for`, and gives them to a Tracker in
// place of publishing them. The Tracker joins witnesses into stretches, follows each until its
// length is known, and hands back one verdict for a long one and a span for a short one.
//
// Two questions are kept apart. How long the condition may have held decides between clear and
// violated, and how long it surely held between possible and proven. The first is answered from the
// ends of a stretch. The second starts again wherever some timing breaks the condition, as when two
// processes move together from one channel to another. pair.go answers both for any condition on two
// processes, and group.go for members whose weights must add up. Neither keeps more than the events
// within epsilon of the present, so a stretch may last for any time.
package stretch

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Terms are a rule's.
type Terms struct {
	track.Duration
	// Reach is how far apart two intervals' labels can be, and still concern each other.
	Reach int64
	// Patience is how long a stretch waits for its proof, once its labels show it to be long enough.
	Patience int64
	// FollowTo is the label before which no stretch is published until it has ended.
	FollowTo int64
}

// Messages shows the order of events where clocks do not.
type Messages interface {
	// Lead reports whether a message is known to lead from e to f.
	Lead(e, f track.At) bool
}

// Cite is one process's interval in a Witness.
type Cite struct {
	// Member is the process's index in its predicate.
	Member int
	// Start is the interval's first good event. It is still in force after Last.
	Start, Last track.At
}

// Witness is intervals that may have coexisted, and whose states satisfy the condition.
type Witness struct {
	// Verdict is what a rule without `for` would publish. It is uncertain if it hinges on a relay.
	verdict.Verdict
	Cites []Cite
	// Start is when it can have begun, if that is Estimated.
	Start event.Range
	// Doubtful says that a member of a count is, and so may have stood in for these.
	Doubtful bool
}

// stretch is a run of time in which the condition may have held. From and To are its labels,
// and Held the longest time for which it surely held.
type stretch struct {
	verdict.Verdict
	// values holds those of the intervals.
	values []byte
	// start is its first witness's Start.
	start event.Range
	// began is From, unless it carries on from an earlier set of members.
	began int64
	// slack is how far its ends may be out, against those of a doubt.
	slack int64
	// live says that it may grow, long that it may have lasted long enough, and linked that it is part of the chain.
	live, long, linked, published bool
	// parted says that it ended where the condition is known to have failed, so that no later doubt adjoins it.
	parted bool
	// waiting says that a group's sweep has yet to reach it, and may find it part of the one before.
	waiting bool
	// overdue says that a silence has used up its wait for a proof.
	overdue   bool
	lateProof lateProof
	// doubt is what could make it long enough, if anything.
	doubt Doubt
	// origin has a pair's first intervals, which start at the positions in first. Its newest are in force after last.
	// A group's has the latest start by bounds, and the latest by labels.
	origin      [2]track.Moments
	first, last [2]uint64
	// cited has the position of Cite.Last for each member of a group, or uncited.
	cited []uint64
	// starts has all of that witness's, and witnessedTo is no later than the label of its end.
	starts      track.Moments
	witnessedTo int64
}

// lateProof is how far a stretch that was published as possible has come with its proof.
type lateProof uint8

const (
	sought lateProof = iota
	found
	told
)

// Tracker holds what one predicate has judged and cannot publish yet.
type Tracker struct {
	Terms
	// The time up to shown is published. spans has the rest, up to at, as if no stretch were long.
	shown, at int64
	spans     []Span
	// stretches are in the order of From. spare ones are kept for their buffers.
	stretches, spare []*stretch
	chain            chain
	// newest has the began and To of the last stretch that reached the present. If a change of members cut it off, that was at label cutAt.
	newest event.Range
	cutAt  int64
	pair   pair
	group  group
	// Work counts the events and intervals looked at. The caller resets it.
	Work int
}

// Start makes it empty, at a label.
func (t *Tracker) Start(terms Terms, at int64) {
	t.Terms, t.shown, t.at, t.newest, t.cutAt, t.chain = terms, at, at, event.Range{Hi: math.MinInt64}, math.MinInt64, chain{}
	t.spans, t.stretches = t.spans[:0], t.stretches[:0]
	t.pair.reset()
	t.group.reset()
	// Carried proofs outlast an Interrupt, but the Tracker may have been any other predicate's.
	t.group.carried = nil
}

// Idle reports whether it holds nothing, so that clear time may be published without it.
func (t *Tracker) Idle() bool {
	return len(t.stretches) == 0 && t.shown == t.at && !t.chain.open && t.at > t.group.endedAt+t.Reach
}

// Judged returns the label up to which it has been given the time.
func (t *Tracker) Judged() int64 { return t.at }

// UndecidedFrom returns the label before which no stretch has begun that may yet get a verdict.
func (t *Tracker) UndecidedFrom() int64 {
	from := t.shown
	if t.at <= t.cutAt+1 {
		from = min(from, t.newest.Lo)
	}
	for _, s := range t.stretches {
		if !s.published {
			from = min(from, s.began)
		}
	}
	return from
}

// Following reports whether a stretch needs the next events as soon as they come.
func (t *Tracker) Following() bool {
	return slices.ContainsFunc(t.stretches, func(s *stretch) bool { return s.live || s.long && !s.published })
}

// Live reports whether any stretch has yet to end.
func (t *Tracker) Live() bool {
	return slices.ContainsFunc(t.stretches, func(s *stretch) bool { return s.live })
}

// Ongoing returns the published violation that still goes on, or nil.
func (t *Tracker) Ongoing() *verdict.Verdict {
	for _, s := range t.stretches {
		if s.published && s.live && s.Status == verdict.Violated {
			return &s.Verdict
		}
	}
	return nil
}

// open begins a stretch.
func (t *Tracker) open(w *Witness) *stretch {
	t.linkInstantGap(w)
	if len(t.spare) == 0 {
		t.spare = append(t.spare, new(stretch))
	}
	s := t.spare[len(t.spare)-1]
	// A predicate goes back a little when a process that had ended returns.
	from := max(w.From, t.shown)
	if n := len(t.stretches); n > 0 {
		from = max(from, t.stretches[n-1].From)
	}
	t.spare, t.stretches = t.spare[:len(t.spare)-1], append(t.stretches, s)
	*s = stretch{
		Verdict: verdict.Verdict{From: from, To: from + 1, Since: w.Since, Held: event.Range{Lo: from, Hi: from}, Intervals: s.Intervals},
		values:  s.values, cited: s.cited[:0], start: w.Start, began: from, slack: t.Epsilon, live: true, long: t.Length == 0,
	}
	s.cite(w)
	if s.From <= t.cutAt+1 {
		s.began = t.newest.Lo
	}
	for _, c := range w.Cites {
		s.slack = max(s.slack, min(t.Epsilon+c.Start.Clock().Spread.Width(), t.Reach))
	}
	s.linked = t.chain.adjoins(s)
	return s
}

// cite makes a witness the one that the stretch's verdict shows.
func (s *stretch) cite(w *Witness) {
	s.Status, s.Reason, s.Message, s.Proven = w.Status, w.Reason, w.Message, false
	s.Measured, s.Overlap, s.Estimated = w.Measured, w.Overlap, w.Estimated
	s.Intervals, s.values = append(s.Intervals[:0], w.Intervals...), s.values[:0]
	for i := range s.Intervals {
		state := &s.Intervals[i].State
		s.values = append(s.values, state.Values...)
		state.Values = slices.Clip(s.values[len(s.values)-len(state.Values):])
	}
}

// add takes in one of a stretch's witnesses.
func (t *Tracker) add(s *stretch, w *Witness) {
	if s.Status != verdict.Violated && w.Status == verdict.Violated {
		s.cite(w)
		s.published = false
	}
	// A start in time that was judged without a member is no error of the clocks.
	if w.Estimated && w.Since == 0 {
		s.start.Lo = min(s.start.Lo, w.Start.Lo)
	}
	if t.Length == 0 && w.Proven {
		s.prove(!w.Measured)
	}
}

// prove leaves the proof of a stretch that is published for a verdict of its own.
func (s *stretch) prove(declared bool) {
	if !s.seeksProof() || s.Status != verdict.Violated {
		return
	}
	if s.Measured = s.Measured && !declared; s.published {
		s.lateProof = found
	} else {
		s.Proven, s.long = true, true
	}
}

func (s *stretch) seeksProof() bool { return !s.Proven && s.lateProof == sought }

// needsProof reports whether its verdict waits for one.
func (s *stretch) needsProof() bool { return !s.Proven && !s.published }

// heldFor notes a time in which the condition surely held.
func (s *stretch) heldFor(from, to int64) {
	if to > from && to-from > s.Held.Width() {
		s.Held = event.Range{Lo: from, Hi: to}
	}
}

// absorb makes a later stretch part of an earlier one.
func (t *Tracker) absorb(s, later *stretch) {
	t.add(s, &Witness{Verdict: later.Verdict, Start: later.start})
	if later.Proven {
		s.prove(!later.Measured)
	}
	s.heldFor(later.Held.Lo, later.Held.Hi)
	s.To, s.linked = max(s.To, later.To), s.linked || later.linked
	if later.doubt != (Doubt{}) {
		s.doubt = later.doubt
	}
	t.drop(func(each *stretch) bool { return each == later })
}

func (t *Tracker) drop(done func(*stretch) bool) {
	t.stretches = slices.DeleteFunc(t.stretches, func(s *stretch) bool {
		if !done(s) {
			return false
		}
		t.spare = append(t.spare, s)
		return true
	})
}
