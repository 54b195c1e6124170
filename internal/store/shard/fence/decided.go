package fence

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A judge that cannot read the other's checkpoint begins earlier, from the history. What it says of the time that
// the other was done with is dropped unseen. So the fence need be shown only the verdicts from there on.

// Done says that the saved verdicts have every violation before one label, and every span before another. A new violation before Timely is late.
type Done struct{ Violations, Timely, Spans int64 }

func (d Done) least(o Done) Done {
	return Done{min(d.Violations, o.Violations), min(d.Timely, o.Timely), min(d.Spans, o.Spans)}
}

// decision names its pair, if it is of one, since a group's members do not tell how far that is done with.
type decision struct {
	Done
	rule string
	pair [2]string
}

// Decide says how much of some time is done with. Of several calls, the least counts.
// With two processes it is a pair's time, with one that of a member's quiet pairs, and with none that of all the rule's predicates.
func (f *Fence) Decide(rule string, processes []string, done Done) {
	name := f.nameOf(rule, processes)
	if old, known := f.done[name]; known {
		done = done.least(old.Done)
	}
	d := decision{Done: done}
	if len(processes) == 2 {
		d.rule, d.pair = rule, [2]string(processes)
	}
	f.done[name] = d
}

// DecideRest is Decide for the predicates that it has not covered, if the judge Had all their processes.
func (f *Fence) DecideRest(label int64) { f.Decide("", nil, Done{label, label, label}) }

// Events says how many a process had saved when the other judge stopped. Newest is the last one's label, or math.MaxInt64 if that ends its incarnation.
type Events struct {
	Incarnation, NextSeq uint64
	Newest               int64
}

// Had notes all that the other judge could know of a process.
func (f *Fence) Had(process string, events Events) { f.had[f.nameOf(process, nil)] = events }

var nothingDone = Done{math.MinInt64, math.MinInt64, math.MinInt64}

// isNewcomer takes none for one in a fence of the sixth release, which did not note them.
func (f *Fence) isNewcomer(process string) bool {
	_, had := f.had[f.nameOf(process, nil)]
	return !had && len(f.had) > 0
}

// needsNewEvents reports whether a violation rests on events that the other judge never had, however far it had gone without them.
func (f *Fence) needsNewEvents(v *verdict.Verdict) bool {
	return v.Status == verdict.Violated && len(f.had) > 0 && slices.ContainsFunc(v.Intervals, func(in verdict.Interval) bool {
		had := f.had[f.nameOf(in.Process, nil)]
		return in.Incarnation > had.Incarnation || in.Incarnation == had.Incarnation && (in.Seq >= had.NextSeq || v.From > had.Newest)
	})
}

// DoneWith returns what goes for a predicate, or for the one of which it is a late name.
func (f *Fence) DoneWith(rule string, processes []string) Done {
	if len(f.done) == 0 {
		return nothingDone
	}
	rule = baseName(rule)
	for _, members := range [...][]string{processes, nil} {
		if done, known := f.done[f.nameOf(rule, members)]; known {
			return done.Done
		}
	}
	switch {
	case slices.ContainsFunc(processes, f.isNewcomer):
		return nothingDone
	case len(processes) == 2:
		// A quiet pair goes by its slower member.
		return f.DoneWith(rule, processes[:1]).least(f.DoneWith(rule, processes[1:]))
	}
	return f.done[f.nameOf("", nil)].Done
}

// undecided returns the part of one of the new judge's verdicts that is not done with, or nil.
func (f *Fence) undecided(v *verdict.Verdict) *verdict.Verdict {
	done := f.DoneWith(v.Rule, v.Processes)
	label := done.Spans
	if v.Status == verdict.Violated {
		label = done.Violations
	}
	switch {
	case v.From >= label, f.needsNewEvents(v):
		return v
	case v.Late() && (v.Status != verdict.Violated || v.Extends()):
		// Only what has come since gives rise to those.
		return v
	case end(v) <= label:
		f.follow(f.postOf(v.Predicate), v)
		return nil
	}
	rest := *v
	if v.Folded {
		// The violation that it cites is saved.
		rest.Restated = true
	} else {
		rest.From = label
	}
	return &rest
}

// Published says where a predicate's saved verdicts end, in case the fence has not been shown the last of them.
// Unless since is math.MinInt64, that is a violation of that date, which has lasted to there.
func (f *Fence) Published(of *verdict.Predicate, reached, since int64) {
	name, of := f.nameOf(of.Rule, of.Processes), f.named(of.Rule, of)
	if _, known := f.posts[name]; known {
		return
	}
	if since == math.MinInt64 {
		f.Saved(&verdict.Verdict{Predicate: of, From: reached, To: reached})
		return
	}
	f.Saved(&verdict.Verdict{Predicate: of, Status: verdict.Violated, From: since})
	f.findings[name] = []finding{{from: since, to: reached, folded: true}}
}

// Owe has the fence publish a verdict before any of the new judge's, and count it as saved.
func (f *Fence) Owe(v verdict.Verdict) {
	v.Predicate = f.named(v.Rule, v.Predicate)
	if !v.Late() {
		// The judge that decided it may itself have been behind a fence.
		if v.From = max(v.From, f.postOf(v.Predicate).reached); v.From >= v.To {
			return
		}
		f.Saved(&v)
	}
	f.owed = append(f.owed, v)
}

// Pay publishes those, but for the predicates that a split has given to another shard.
func (f *Fence) Pay(emit func(*verdict.Verdict)) {
	for i := range f.owed {
		if v := &f.owed[i]; v.Late() || f.Owns(v.Rule, v.Processes) {
			emit(v)
		}
	}
	f.owed = nil
	f.payRegained(emit)
}

func (f *Fence) visitDone(c *serial.Codec) {
	if c.Since(3) {
		serial.Slice(c, &f.owed, func(v *verdict.Verdict) { visitVerdict(c, v) })
		visitMap(c, f.done, func(d *decision) {
			serial.Ints(c, &d.Violations, &d.Timely, &d.Spans)
			c.String(&d.rule)
			c.String(&d.pair[0])
			c.String(&d.pair[1])
		})
	}
	if c.Since(serial.Seventh) {
		visitMap(c, f.had, func(e *Events) {
			serial.Ints(c, &e.Incarnation, &e.NextSeq)
			serial.Ints(c, &e.Newest)
		})
	}
}
