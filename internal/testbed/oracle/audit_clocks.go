package oracle

import (
	"cmp"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// honest reports whether every clock is good, or something shows at once that it is not.
func (a *audit) honest() bool {
	return !a.BadClock || a.Bounds == Offsets || a.Bounds == Measured || a.Fault == Reports || a.Fault == Leaps
}

// badEvents lists those whose clock is too far out to be within epsilon of any good one.
func (a *audit) badEvents() []*Event {
	least := a.epsilon
	if a.Fault == Slews || a.Change == Midway {
		least += 2 * Epsilon
	}
	return slices.DeleteFunc(a.saved(name(0)), func(e *Event) bool { return max(e.Time-e.True, e.True-e.Time) < least })
}

// noticeable reports whether the saved events show when the clock is bad. They do not if
// an incarnation's only measurement of its bad clock is one that was held up, with no step.
func (a *audit) noticeable() bool {
	events, bad := a.saved(name(0)), a.badEvents()
	for i, e := range bad {
		first := i == 0 || bad[i-1].Stream != e.Stream
		if first && e.heldUp && e.Step == 0 && !slices.ContainsFunc(events, func(o *Event) bool {
			return o.Stream == e.Stream && o.Seq > e.Seq && o.Measured != e.Measured
		}) {
			return false
		}
	}
	return a.honest()
}

// undecided requires that nothing is decided between two times.
func (a *audit) undecided(from, to int64, why string) {
	for _, status := range []verdict.Status{verdict.Clear, verdict.Violated} {
		if v, ok := a.during(status, from, to); ok {
			a.failf("decided under skew", "%s, but %s from %s to %s", Describe(v), why, show(from), show(to))
		}
	}
}

// checkBadWindow requires that nothing is decided while the bad clock is bad.
func (a *audit) checkBadWindow() {
	bad := a.badEvents()
	if len(bad) == 0 || !a.noticeable() {
		return
	}
	from := bad[0].True + Epsilon
	if a.Doubting && slices.ContainsFunc(bad, func(e *Event) bool { return e.Seq == 1 && e.heldUp }) {
		// A run begins with no record of its clock, so a late first frame may be clear by its bounds.
		from = math.MaxInt64
	}
	if i := slices.IndexFunc(bad, func(e *Event) bool { return !e.heldUp && e.bounds.Width() <= 2*Epsilon }); a.Frozen && a.Doubting {
		// Until a measurement shows the freeze, its time may be clear by its bounds.
		from = math.MaxInt64
		if i >= 0 {
			from = bad[i].True + Epsilon
		}
	} else if events := a.saved(name(0)); a.Frozen {
		// Its first readings after the pause point to the pause's beginning.
		from = events[max(slices.Index(events, bad[0])-1, 0)].True + Epsilon
	}
	a.undecided(from, bad[len(bad)-1].True-Epsilon, "the clock is bad")
	first, last := a.Events[0].True-2*a.epsilon+Epsilon, a.Events[len(a.Events)-1].True+2*a.epsilon-Epsilon
	for _, v := range a.verdicts {
		if v.From < first || max(v.From, v.To) > last {
			a.failf("label dragged away", "%s", Describe(v))
		}
	}
}

// checkRecovery requires that doubt ends as soon as all the clocks are shown to be good again.
func (a *audit) checkRecovery(candidates []*candidate) {
	if a.Fault == Steps || a.Fault == Offside {
		return
	}
	var shown int64
	for _, process := range a.processes {
		good := int64(0)
		for _, e := range a.saved(process) {
			switch skew := max(e.Time-e.True, e.True-e.Time); {
			case skew > 2*ms || a.Fault == Denies && e.Step != 0 || e.bounds.Width() > 3*Epsilon/2:
				good = math.MaxInt64
			case e.bounds.Width() <= Epsilon && max(e.bounds.Mid(), -e.bounds.Mid()) <= Epsilon/2:
				good = min(good, e.True)
			}
		}
		shown = max(shown, good)
	}
	a.eachChain(func(sent, received *Event, _ bool, _ event.Stamp) {
		switch lead := sent.Time - received.Time; {
		case lead <= Epsilon:
		case a.Slow && lead <= 4*Epsilon:
			// The bounds may be too wide to show that so little skew has gone.
			shown = math.MaxInt64
		default:
			// It is explained at the receiver's first event that is dated after the sending.
			events := a.saved(received.Process)
			if i := slices.IndexFunc(events, func(e *Event) bool { return e.True >= received.True && e.True > sent.True+2*Epsilon }); i >= 0 {
				shown = max(shown, events[i].True)
			} else {
				shown = math.MaxInt64
			}
		}
	})
	for _, v := range a.verdicts {
		// A span of a nanosecond is a near miss.
		if v.Reason == verdict.Skew && v.To-v.From > 1 && v.To-2*Epsilon > shown && !a.spansCrossing(v, candidates) {
			a.failf("doubt outlasts its cause", "%s, but the clocks are shown to be good at %s", Describe(v), show(shown))
		}
	}
}

// eachMessage visits the messages from one of the predicate's processes to another, in order of receipt.
func (a *audit) eachMessage(visit func(sent, received *Event, stamp event.Stamp)) {
	for _, e := range a.Events {
		for i, s := range e.Received {
			if slices.Contains(a.processes, e.Process) && slices.Contains(a.processes, s.Process) {
				visit(e.heard[i], e, s)
			}
		}
	}
}

// eachChain is like eachMessage, but also visits the newest event of each other process that a
// receipt follows through third ones. The stamp of such a chain is not full. An early message whose stamp
// has no time counts as one, since only its sender's event shows that.
func (a *audit) eachChain(visit func(sent, received *Event, relayed bool, stamp event.Stamp)) {
	for _, e := range a.Events {
		if !slices.Contains(a.processes, e.Process) {
			continue
		}
		for _, other := range a.processes {
			for _, sent := range slices.Backward(a.saved(other)) {
				if other != e.Process && slices.ContainsFunc(e.heard, func(relay *Event) bool { return relay.Process != other && relay.known.includes(sent) }) {
					visit(sent, e, true, event.Stamp{})
					break
				}
			}
		}
		for i, s := range e.Received {
			if slices.Contains(a.processes, s.Process) {
				visit(e.heard[i], e, !s.Full && e.heard[i].Time-e.Time > a.epsilon, s)
			}
		}
	}
}

// disputes returns the times from a message that arrives early, until one that was sent later the same
// way does not. A chain of messages counts too, but it ends only the doubt that a chain began.
// Without direct, early messages are left out. One whose stamp has no time can end their doubt, while a chain shows that it was early too.
// With timed, an early one counts as if its stamp had a time.
func (a *audit) disputes(direct, timed bool) (times []event.Range) {
	type way struct{ from, to string }
	type dispute struct {
		sent    *Event
		since   int64
		relayed bool
	}
	open := map[way]dispute{}
	a.eachChain(func(sent, received *Event, relayed bool, stamp event.Stamp) {
		w := way{sent.Process, received.Process}
		if timed && relayed && stamp.Seq > 0 {
			relayed, stamp.Full = false, true
		}
		d, disputed := open[w]
		switch early := (stamp.Full || relayed) && sent.Time-received.Time > a.epsilon; {
		case early && !relayed && !direct:
		case early && !disputed:
			open[w] = dispute{sent, received.Time, relayed}
		case early && d.relayed && !relayed:
			open[w] = dispute{sent, d.since, false}
		case early && relayed && !d.relayed && sent.Seq > d.sent.Seq && !a.answers(received, d.sent):
			// A message that this chain has overtaken shows only that it was slow itself.
			open[w] = dispute{sent, d.since, false}
		case !disputed || sent.Seq <= d.sent.Seq || relayed && !d.relayed:
		case early:
			open[w] = dispute{sent, d.since, relayed}
		default:
			times = append(times, event.Range{Lo: d.since, Hi: received.Time - 1})
			delete(open, w)
		}
	})
	for _, d := range open {
		times = append(times, event.Range{Lo: d.since, Hi: math.MaxInt64})
	}
	slices.SortFunc(times, func(x, y event.Range) int { return cmp.Compare(x.Lo, y.Lo) })
	return times
}

// answers reports whether an event has a message that the same process sent after another, and that is not early.
func (a *audit) answers(received, earlier *Event) bool {
	return slices.ContainsFunc(received.heard, func(sent *Event) bool {
		return sent.Process == earlier.Process && sent.Seq > earlier.Seq && sent.Time-received.Time <= a.epsilon
	})
}

// inherits reports whether messages from the time of a wider epsilon leave this one in doubt.
func (a *audit) inherits() bool {
	lasts := func(r event.Range) bool { return r.Hi >= a.since-Epsilon && r.Lo < a.until }
	return a.Change == Midway && slices.ContainsFunc(slices.Concat(a.disputes(true, false), a.disputes(true, true), a.disputes(false, false)), lasts)
}

// checkDisputes requires that nothing is decided during one.
func (a *audit) checkDisputes() {
	for _, r := range a.disputes(true, false) {
		for _, process := range a.processes {
			if events := a.saved(process); a.Doubting {
				// A clock says nothing of the time after its last event.
				r.Hi = min(r.Hi, events[len(events)-1].Time-1)
			}
		}
		if !a.namesNobody(r.Lo) {
			a.undecided(r.Lo, r.Hi, "a message has shown skew")
			continue
		}
		if v, ok := a.during(verdict.Clear, r.Lo, r.Hi); ok {
			a.failf("decided under skew", "%s, but a chain has shown skew from %s to %s", Describe(v), show(r.Lo), show(r.Hi))
		}
	}
}

// checkBoasts requires that offsets neither prove nor refute, once a message has contradicted them.
// It counts only messages that come early by the readings. The rest is a known issue: journal/bugs/false-offset-unseen.md.
func (a *audit) checkBoasts(candidates []*candidate) {
	since := int64(math.MaxInt64)
	a.eachMessage(func(sent, received *Event, stamp event.Stamp) {
		if stamp.Full && sent.Time-received.Time > event.HLCGrain && sent.windows[trueTime].Lo > received.windows[trueTime].Hi {
			since = min(since, received.True)
		}
	})
	for _, c := range candidates {
		if slices.ContainsFunc(c.intervals, func(v interval) bool { return v.open().True < since }) {
			continue
		}
		i := slices.IndexFunc(a.verdicts, func(v verdict.Verdict) bool { return v.Status == verdict.Violated && Cited(v) == c.key() })
		switch {
		case i >= 0 && a.verdicts[i].Proven && !c.happened():
			a.failf("proven but did not happen", "%s", Describe(a.verdicts[i]))
		case i < 0 && c.happened() && !a.wide():
			a.failf("missed", "%s", c.key())
		}
	}
}
