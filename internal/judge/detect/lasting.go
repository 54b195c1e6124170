package detect

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/stretch"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/judge/viaqueue"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Under a rule with `for`, a predicate judges as any other. From its first witness or doubt on, what it
// would publish goes to a stretch.Tracker, and the timeline is given that one's results.
//
// A change of the rule cuts a stretch, and a part that is too short is a gap. So does a change of an `all`
// rule's members, but there the earlier parts count towards a possible violation, and each later part is a
// violation of its own. A count waits up to four epsilons for a member that may stand in. Messages count only
// between the predicate's own processes.

// A stretch waits proofPatience for its proof, once its time has surely passed. But its verdict is due within 10 s of
// that time by its labels, so drift and epsilon lengthen the wait only to longestProofWait. A later proof follows by itself.
const proofPatience, longestProofWait = int64(5 * time.Second), int64(8 * time.Second)

// duration is a rule's `for`, if set, and by how much a clock may mistake it.
type duration struct {
	set           bool
	length, drift int64
}

func durationOf(set *rules.Set, spec *rules.Rule) duration {
	return duration{spec.Lasts, int64(spec.For), int64(set.DriftIn(spec.For))}
}

func (d *duration) visit(c *serial.Codec) {
	c.Bools(&d.set)
	serial.Ints(c, &d.length, &d.drift)
}

func (r *rule) stretchTerms(trace bool) stretch.Terms {
	terms := stretch.Terms{Reach: r.reach(), Patience: min(r.duration.drift+r.epsilon+proofPatience, longestProofWait)}
	terms.Duration = track.Duration{Length: r.duration.length, Drift: r.duration.drift, Epsilon: r.epsilon, Refute: r.refute}
	if trace {
		terms.Patience = forever
	}
	return terms
}

// stretches is a predicate's Tracker, for as long as that holds anything.
type stretches struct {
	stretch.Tracker
	// other is where the timeline stands for its readers, or while showing, for its predicate.
	other struct {
		at       int64
		span     condition
		measured bool
	}
	// final says that what it shows is the last, which may be after its last turn.
	showing, final bool
	// givesUp says that what it shows becomes a gap, for want of room.
	givesUp bool
	// p is its predicate, and h the worker that runs that.
	p *predicate
	h *worker
	// cites and cited are buffers.
	cites []stretch.Cite
	cited description
}

// Most stretches are over in a moment, so few predicates have a Tracker at once.
var spareStretches = sync.Pool{New: func() any { return new(stretches) }}

// tracker returns p's, ready for use on a worker.
func (p *predicate) tracker(h *worker) *stretches {
	if p.stretches == nil {
		s := spareStretches.Get().(*stretches)
		s.Start(p.rule.stretchTerms(h.trace), p.at)
		s.other.at, s.other.span, s.other.measured = p.at, p.span, p.measured
		p.stretches = s
		atStart := p.lastFrom == math.MinInt64 && p.at-p.from <= p.rule.epsilon
		if h.trace && atStart && slices.ContainsFunc(p.body.tracks(), p.joinsMidway) {
			s.JoinMidway()
		}
	}
	p.stretches.p, p.stretches.h, p.stretches.FollowTo = p, h, p.retriesTo()
	return p.stretches
}

// joinsMidway reports whether a trace begins about now, in the middle of a process's stream.
func (p *predicate) joinsMidway(t *track.Track) bool {
	first := t.At(0)
	return first.OK() && first.Seq() > 1 && first.Label() >= p.at-p.rule.epsilon
}

// following reports whether a stretch needs each next event.
func (t *timeline) following() bool { return t.stretches != nil && t.stretches.Following() }

// tracked reports whether time in a condition must go to the Tracker.
func (t *timeline) tracked(c *condition) bool {
	if t.stretches == nil {
		return c.status != verdict.Clear && t.rule.duration.set
	}
	return !t.stretches.showing
}

// trackSpan is extend under `for`.
func (p *predicate) trackSpan(h *worker, c *condition, measured bool, to int64) {
	s, span := p.tracker(h), stretch.Span{Status: c.status, Doubt: stretch.Doubt{Reason: c.reason, Message: c.message}, Measured: measured, To: to}
	if c.status == verdict.Uncertain && p.rule.beginsAt(p.at) {
		// The condition may have held through the doubt, from before the rule applied.
		s.Resume()
	}
	if c.reason == verdict.Gap && p.truncatedIn(p.at, to) {
		s.Truncate()
	}
	if _, all := p.body.(*wide); all {
		s.GroupCover(groupView{s}, span)
	} else {
		s.PairCover(pairView{s}, span)
	}
	p.at, p.span, p.measured = to, *c, measured
	s.show(false)
}

// truncatedIn reports whether a stream begins or ends in a gap between two labels, though its process may not.
func (p *predicate) truncatedIn(from, to int64) bool {
	return slices.ContainsFunc(p.body.tracks(), func(t *track.Track) bool { return t.TruncatedIn(from-p.rule.epsilon, to) })
}

// beginsAt reports whether this version of the rule has only just come to apply at a label.
func (r *rule) beginsAt(label int64) bool { return label-r.epsilon <= r.since && r.since <= label }

// trackWitness is cite under `for`.
func (p *predicate) trackWitness(h *worker, c *condition, measured bool, from int64, cites []cite) {
	s, intervals, values := p.tracker(h), len(h.intervals), len(h.values)
	w := stretch.Witness{Cites: s.cites[:0], Start: c.timing.Start}
	w.Status, w.Reason, w.Message, w.Proven, w.Measured = c.status, c.reason, c.message, c.proven, measured
	w.From, w.Overlap, w.Estimated, w.Intervals = from, c.overlap, c.estimated, h.intervalsOf(cites)
	began := int64(math.MinInt64)
	for i := range cites {
		w.Cites, began = append(w.Cites, stretch.Cite{Member: i, Start: cites[i].start, Last: cites[i].from}), max(began, cites[i].start.Label())
	}
	alone := !s.Following()
	if alone && (began < p.mute || p.rule.beginsAt(from) || p.beginsWithReturn(h, cites, began)) {
		s.Resume()
	}
	if alone && slices.ContainsFunc(cites, func(c cite) bool { return c.start.Has(track.Truncated) && c.start.Label() >= began-p.rule.epsilon }) {
		s.Truncate()
	}
	if all, ok := p.body.(*wide); ok {
		if all.count != nil && (all.moment < all.count.spansFrom || all.moment-p.rule.epsilon <= p.mute) {
			// Members that have yet to begin may make it longer, and so may those that the time before was judged without.
			s.Resume()
		}
		w.From, w.Doubtful = all.moment, all.count != nil && h.sweep.doubtsAt(all.moment)
		w.Since, _ = p.timesOf(cites)
		all.number(w.Cites)
		s.GroupWitness(groupView{s}, &w)
	} else {
		s.PairWitness(pairView{s}, &w, pairView{s}.pair().next)
	}
	clear(w.Cites)
	s.cites, h.intervals, h.values = w.Cites, h.intervals[:intervals], h.values[:values]
	p.at, p.advanced, p.stalled, p.unended = s.Judged(), true, false, true
	s.charge()
	// Otherwise this opening's next witness may yet join the two stretches.
	if alone {
		s.show(false)
	}
}

// skipStretches passes over the time up to a label, which gets no verdict unless a stretch goes on through it.
func (p *predicate) skipStretches(h *worker, to int64) {
	s := p.tracker(h)
	s.GroupSkip(groupView{s}, to)
	p.at, p.stalled = to, false
	s.show(false)
}

// stopStretches ends those that are live, as far as they have been followed.
func (p *predicate) stopStretches(h *worker) {
	if p.stretches != nil {
		p.tracker(h).stop()
		p.stretches.show(false)
	}
}

func (s *stretches) stop() {
	w, all := s.p.body.(*wide)
	if !all {
		s.PairStop(pairView{s})
		return
	}
	s.GroupStop(groupView{s})
	if w.count != nil {
		// A witness that still stands must begin another stretch.
		w.count.standing = nil
	}
}

// settleStretches gives the timeline all that the Tracker holds, since the predicate ends. If its processes
// go on, so may a stretch.
func (p *predicate) settleStretches(h *worker, goesOn bool) {
	if p.stretches == nil {
		return
	}
	s := p.tracker(h)
	s.stop()
	if goesOn || p.endsInSilence(h) {
		s.Interrupt()
	}
	s.show(true)
	if p.stretches != nil {
		p.span, p.measured = s.other.span, s.other.measured
	}
	if !goesOn {
		p.stretches = nil
	}
}

// settleStretches does so between turns, for good.
func (d *Detector) settleStretches(p *predicate, goesOn bool) {
	if p.stretches == nil {
		return
	}
	// A failure of History is kept, and Step reports it.
	_ = d.store.Guard(func() { d.outOfTurn(p, func(h *worker) { p.settleStretches(h, goesOn) }) })
	p.stretches = nil
}

// hastenStretches publishes those that have waited long enough for a silent process to prove them.
func (d *Detector) hastenStretches(p *predicate) {
	if !p.following() || p.parked || p.queued || p.awaitsRelay() {
		return
	}
	var silence time.Duration
	for t := range p.awaited {
		silence = max(silence, t.Silence())
	}
	d.outOfTurn(p, func(h *worker) {
		if w, all := p.body.(*wide); all && w.roster != nil && w.awaitsUnknown(h) {
			// Its search is that far behind what is saved, which leaves time only for a proof that comes at once.
			silence = max(silence, memberPatience-time.Duration(2*p.rule.reach()))
		}
		s := p.tracker(h)
		s.Silence(int64(silence))
		s.show(false)
	})
}

// inheritsStretches reports whether p goes on with those of the version before.
func (p *predicate) inheritsStretches(before *predicate) bool {
	after, two := p.body.(*pair)
	old, also := before.body.(*pair)
	return two && also && !after.underWay() && after.mayCarryOn(old)
}

// standing is what readers have been told, while a stretch is followed.
func (s *stretches) standing() condition {
	if v := s.Ongoing(); v != nil {
		return conditionOf(v)
	}
	if s.other.span.status == verdict.Uncertain && s.other.span != crossed {
		return s.other.span
	}
	return condition{}
}

// show gives the timeline what the Tracker has decided.
func (s *stretches) show(final bool) {
	// A stretch that goes on until the present must be reported, so only those that are over are given up.
	if s.givesUp = !final && s.p.backlog(s.h, NoRoom, s.p.at) > 0; s.givesUp && s.Live() {
		s.charge()
		return
	}
	s.swap(&s.p.timeline)
	s.final = final
	s.Publish(s, final)
	s.charge()
	if !s.Idle() {
		s.swap(&s.p.timeline)
		return
	}
	s.p.stretches, s.p, s.h, s.showing = nil, nil, nil, false
	spareStretches.Put(s)
}

// charge must follow each use of the Tracker, since no checkpoint holds its work.
func (s *stretches) charge() { s.h.work, s.Work = s.h.work+s.Work, 0 }

// swap moves the timeline to where it stands for its readers, or back.
func (s *stretches) swap(t *timeline) {
	o := &s.other
	s.showing, t.at, t.span, t.measured, o.at, o.span, o.measured = !s.showing, o.at, o.span, o.measured, t.at, t.span, t.measured
}

// Cover implements stretch.Reader.
func (s *stretches) Cover(span *stretch.Span) {
	if s.givesUp {
		s.p.extend(s.h, &noRoom, false, span.To)
		return
	}
	s.p.extend(s.h, &condition{status: span.Status, reason: span.Reason, message: span.Message}, span.Measured, span.To)
	if span.Held != (event.Range{}) {
		s.p.surelyHeld = span.Held
	}
}

// Cite implements stretch.Reader.
func (s *stretches) Cite(v *verdict.Verdict, began int64) {
	if !s.p.isNewStretch(began) {
		if v.Status == verdict.Violated {
			s.Conclude(v)
		}
		return
	}
	if s.givesUp {
		s.p.extend(s.h, &noRoom, false, v.From+1)
		return
	}
	c := conditionOf(v)
	s.cited.intervals = s.h.copyIntervals(v.Intervals)
	before, until := len(s.h.verdicts), int64(0)
	if s.p.retries() {
		until = v.To
	}
	s.p.cite(s.h, &c, v.Measured, v.From, evidence{kept: &s.cited})
	s.h.setTimes(before, v.Since, until)
	if s.p.belated() && len(s.h.verdicts) > before {
		// No verdict follows to say so.
		s.h.verdicts[len(s.h.verdicts)-1].Held = v.Held
	}
	s.cited.intervals = nil
	if v.Proven {
		s.p.surelyHeld = v.Held
	}
	if v.Reason != verdict.Relay || s.final {
		return
	}
	// The relay decides whether the stretch happened at all. It cannot prove its length.
	r := referral{rule: s.p.rule, relay: v.Message, Match: viaqueue.Match{Label: s.p.lastFrom, Measured: v.Measured, Partial: true}}
	for _, in := range v.Intervals {
		t := s.h.store.Lookup(in.Process)
		pos, _ := t.Position(in.Incarnation, in.Seq)
		r.tracks, r.From, r.Start = append(r.tracks, t), append(r.From, max(pos, t.Oldest())), append(r.Start, pos)
	}
	r.parent = &verdict.Predicate{Rule: s.p.name.Rule, Processes: names(r.tracks)}
	s.h.turn.referrals = append(s.h.turn.referrals, r)
}

// Confirm implements stretch.Reader. The predicate's own verdict stands, so this one is left for emit to name.
func (s *stretches) Confirm(v *verdict.Verdict) {
	if !s.p.belated() {
		proof := *v
		proof.Predicate, proof.To, proof.Intervals = unnamedProof, 0, s.h.copyIntervals(v.Intervals)
		s.h.verdicts = append(s.h.verdicts, proof)
	}
}

// unnamedProof stands for RULE/via/proof within a turn, which cannot give out IDs.
var unnamedProof = new(verdict.Predicate)

// copyIntervals puts them in the buffers of intervalsOf.
func (h *worker) copyIntervals(intervals []verdict.Interval) []verdict.Interval {
	for _, in := range intervals {
		h.values = append(h.values, in.State.Values...)
		in.State.Values = slices.Clip(h.values[len(h.values)-len(in.State.Values):])
		h.intervals = append(h.intervals, in)
	}
	return h.intervals[len(h.intervals)-len(intervals):]
}

func conditionOf(v *verdict.Verdict) condition {
	return condition{status: v.Status, reason: v.Reason, proven: v.Proven, message: v.Message, estimate: estimate{v.Overlap, v.Estimated, v.Timing()}}
}

func (s *stretches) visit(d *Detector, r *rule, c *serial.Codec) {
	if c.Reading() {
		s.Start(r.stretchTerms(d.config.Trace), 0)
	}
	s.Visit(c, visitInterval)
	serial.Ints(c, &s.other.at)
	s.other.span.visit(c)
	c.Bools(&s.other.measured)
}
