package stretch

import (
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Doubt says why some time is uncertain.
type Doubt struct {
	Reason  verdict.Reason
	Message string
}

// unjudged is the doubt of the time beyond a predicate's ends.
var unjudged = Doubt{verdict.Gap, "the condition may have held across a change of rules or members"}

// unseen is that of the time beyond a trace's.
var unseen = Doubt{verdict.Gap, "the condition may have held for longer than the trace shows"}

// unreported is that of the time beyond a truncated stream's.
var unreported = Doubt{verdict.Gap, "the condition may have held before its processes' reports began, or after they ended"}

// endsTrace reports whether a process went on after an event, unseen.
func endsTrace(e track.At) bool { return e.Track().CutOff() && !e.Next().OK() }

// mostHeld bounds the spans, and the stretches, that wait on a chain. Past it they are uncertain.
const mostHeld = 256

// chain is doubts and stretches that adjoin each other, so that the condition may have held through them all.
type chain struct {
	// endless says that its length is unknown, as that of a skew window is.
	open, endless bool
	// doubtTo is the end of its newest doubt.
	from, to, doubtTo int64
	Doubt
}

func (c *chain) adjoins(s *stretch) bool { return c.open && s.From-s.slack <= c.doubtTo }

// link adds a doubt to the chain, or begins another.
func (t *Tracker) link(d Doubt, from, to int64, endless bool) {
	c := &t.chain
	t.weighChain()
	joins := c.open && from <= c.doubtTo+t.Epsilon
	for _, s := range t.stretches {
		joins = joins || s.linked && s.reaches(from)
	}
	if !joins {
		t.closeChain()
		*c = chain{open: true, from: from}
	}
	for _, s := range t.stretches {
		s.linked = s.linked || s.reaches(from)
	}
	// A crossing is brief, and must not hide what caused the doubt before it.
	if !joins || d.Message != verdict.Crossed {
		c.Doubt = d
	}
	c.to, c.doubtTo, c.endless = to, to, c.endless || endless
	t.weighChain()
}

// linkInstantGap links a gap that ends with a witness. One that took no label time has no span, and still parts two stretches.
// So does a state of no length, during which a doubtful member may have kept up a count.
func (t *Tracker) linkInstantGap(w *Witness) {
	for _, c := range w.Cites {
		if c.Start.Label() != w.From {
			continue
		}
		before := c.Start.Prev()
		if before.OK() && before.Label() == w.From && (c.Start.Has(track.Break) || before.Has(track.Break) || w.Doubtful && before.Has(track.Opens)) {
			t.link(Doubt{Reason: verdict.Gap}, t.at, t.at, false)
		}
	}
}

func (s *stretch) reaches(label int64) bool { return s.live || !s.parted && label <= s.To+s.slack }

// weighChain casts its doubt on its stretches, once they may all together be long enough.
func (t *Tracker) weighChain() {
	c := &t.chain
	if !c.open {
		return
	}
	slack, live := int64(0), false
	for _, s := range t.stretches {
		if s.linked {
			c.from, c.to, slack, live = min(c.from, s.From), max(c.to, s.To), max(slack, s.slack), live || s.live
		}
	}
	long := c.endless || c.to-c.from+slack+t.Drift >= t.Length || len(t.stretches) > mostHeld
	for _, s := range t.stretches {
		if long && s.linked && s.doubt == (Doubt{}) {
			s.doubt = c.Doubt
		}
	}
	if !live && t.at > c.to+t.Reach {
		t.closeChain()
	}
}

func (t *Tracker) closeChain() {
	t.chain.open = false
	for _, s := range t.stretches {
		s.linked = false
	}
}

// Recall takes a doubt from just before the Tracker started.
func (t *Tracker) Recall(d Doubt, time event.Range, endless bool) {
	t.link(d, time.Lo, time.Hi, endless)
}

// Resume says that the predicate begins here, though its processes do not. The condition may have held before.
func (t *Tracker) Resume() { t.link(unjudged, t.at, t.at, true) }

// JoinMidway says the same of a trace.
func (t *Tracker) JoinMidway() { t.link(unseen, t.at, t.at, true) }

// Truncate says that a stream begins or ends here, or in the doubt that begins here, though its process may not.
func (t *Tracker) Truncate() { t.link(unreported, t.at, t.at, true) }

// Interrupt says that the predicate ends here, though its processes do not. The condition
// may hold beyond. If the Tracker is then given the next set of members, a stretch carries on.
func (t *Tracker) Interrupt() {
	t.noteNewest()
	if t.newest.Hi >= t.at-1 {
		t.cutAt = t.at
	}
	t.group.reset()
	t.link(unjudged, t.at, t.at, true)
}

// noteNewest remembers a stretch that may be forgotten before it turns out that a member's leaving ended it.
func (t *Tracker) noteNewest() {
	for _, s := range t.stretches {
		if s.To >= t.at-1 {
			t.newest = event.Range{Lo: s.began, Hi: s.To}
		}
	}
}
