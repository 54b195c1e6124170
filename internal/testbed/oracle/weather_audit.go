package oracle

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

const (
	// patience is how long after its events have arrived a verdict may take.
	patience = 10 * second
	// near is longer than any frame is under way.
	near = 2 * second
)

// Published is a verdict, and the true time at which it came.
type Published struct {
	verdict.Verdict
	At int64
}

// dayAudit checks the verdicts of one predicate in a Day.
type dayAudit struct {
	audit
	day       *Day
	published []Published
	// actors are the predicate's processes.
	actors  []int
	exposed []exposure
	// clear and uncertain are the labels that have such spans.
	clear, uncertain []event.Range
}

// Audit lists what is wrong with the verdicts on the actors, whose rules applied from a true time on.
// They must name and cite no bystanders, except where a part of an `all` group is uncertain.
func (d *Day) Audit(published []Published, since int64) (findings []Finding) {
	for _, p := range d.predicates {
		a := dayAudit{audit: audit{Execution: d.Execution, predicate: p, since: since, until: math.MaxInt64}, day: d}
		for _, v := range published {
			if predicateKey(v.Rule, v.Processes) == p.key() {
				a.published, a.verdicts = append(a.published, v), append(a.verdicts, v.Verdict)
			}
		}
		a.survey()
		a.checkOrder()
		a.checkViolations()
		a.checkExposures()
		a.checkTrueViolations()
		a.checkProgress(published)
		findings = append(findings, a.findings...)
	}
	return findings
}

func (a *dayAudit) survey() {
	for _, process := range a.processes {
		a.actors = append(a.actors, slices.Index(a.day.Actors(), process))
	}
	for _, p := range a.actors {
		for _, q := range a.actors {
			if p != q {
				a.exposed = append(a.exposed, a.day.exposures(p, q)...)
			}
		}
	}
	for _, v := range a.verdicts {
		if span := (event.Range{Lo: v.From, Hi: v.To}); v.Status == verdict.Clear {
			a.clear = append(a.clear, span)
		} else if v.Status == verdict.Uncertain {
			a.uncertain = append(a.uncertain, span)
		}
	}
	a.clear, a.uncertain = union(a.clear, 0), union(a.uncertain, 0)
}

// labels returns the times by which verdicts may refer to a true time: the cluster's time, or what a
// process tells.
func (a *dayAudit) labels(t int64) (labels []int64) {
	d := a.day
	for _, p := range a.actors {
		e := d.newest(p, t)
		if e == nil {
			return nil
		}
		if _, measured := e.proper(); !measured || e.HasOffset {
			labels = append(labels, t+e.skew()-e.Offset.Mid())
		}
		if e.Measured.N == 0 && e.Time > e.Measured.Arrived {
			// No event is dated later than it arrived.
			labels = append(labels, e.Measured.Arrived)
		}
	}
	return append(labels, d.ClusterTime(t))
}

// blur is how far the label of a true time may be out.
func (a *dayAudit) blur(t int64) int64 {
	blur := Epsilon
	for _, p := range a.actors {
		if e := a.day.newest(p, t); e != nil && e.Measured.N > 0 {
			blur = max(blur, Epsilon+min(e.Measured.Bounds[0].Width()/2, second))
		}
	}
	return blur
}

const unmeasured = math.MaxInt64

// widest returns the greatest width of the actors' bounds at a true time.
func (a *dayAudit) widest(t int64) (width int64) {
	for _, p := range a.actors {
		e := a.day.newest(p, t)
		if e == nil || e.Measured.N == 0 {
			return unmeasured
		}
		width = max(width, e.Measured.Bounds[0].Width())
	}
	return width
}

// isClear reports whether a true time is clear, whichever label stands for it.
func (a *dayAudit) isClear(t int64) bool {
	labels, blur := a.labels(t), a.blur(t)
	for _, label := range labels {
		if !slices.ContainsFunc(a.clear, func(r event.Range) bool { return r.Lo <= label-blur && label+blur < r.Hi }) {
			return false
		}
	}
	return labels != nil && t > a.since
}

// isUncertain reports whether a true time is uncertain, by any label that stands for it.
func (a *dayAudit) isUncertain(t int64) bool {
	blur := a.blur(t)
	return slices.ContainsFunc(a.labels(t), func(label int64) bool {
		return slices.ContainsFunc(a.uncertain, func(r event.Range) bool { return r.Lo <= label+blur && label-blur <= r.Hi })
	})
}

func (a *dayAudit) exposedIn(from, to int64) (exposure, bool) {
	i := slices.IndexFunc(a.exposed, func(x exposure) bool { return x.Lo <= from && to <= x.Hi })
	if i < 0 {
		return exposure{}, false
	}
	return a.exposed[i], true
}

func (a *dayAudit) checkExposures() {
	for _, x := range a.exposed {
		for t := x.Lo; t < x.Hi; t += 4 * Epsilon {
			if a.isClear(t) && !a.misdated(x, t) && (x.proves() || a.widest(t) == unmeasured) {
				a.failf("clear under skew", "%s is clear, though %s showed skew from %s to %s", show(t), x.by, show(x.Lo), show(x.Hi))
				return
			}
		}
	}
}

// misdated reports whether a true time may be clear because a restart's clock gives its label to later events.
// That explains no span which was published before the restart arrived.
func (a *dayAudit) misdated(x exposure, t int64) bool {
	labels := a.labels(t)
	return slices.ContainsFunc(x.misdated, func(first *Event) bool {
		return t >= first.Time && slices.ContainsFunc(a.published, func(v Published) bool {
			return v.Status == verdict.Clear && v.At >= first.arrives &&
				slices.ContainsFunc(labels, func(label int64) bool { return v.From <= label+a.blur(t) && label-a.blur(t) < v.To })
		})
	})
}

func (a *dayAudit) checkViolations() {
	opened := map[string]interval{}
	for _, process := range a.processes {
		for _, v := range a.intervals(process) {
			opened[label(v.open().Stream, v.open().Seq)] = v
		}
	}
	reported := map[string]bool{}
	for _, v := range a.verdicts {
		if v.Status == verdict.Uncertain || v.Ended {
			// A violation that outlasts a doubt is reported anew.
			clear(reported)
		}
		if v.Status != verdict.Violated {
			continue
		}
		var intervals []interval
		for _, cited := range v.Intervals {
			intervals = append(intervals, opened[label(cited.Stream, cited.Seq)])
		}
		if !a.consistent(intervals) {
			a.failf("not a violation", "%s", Describe(v))
			continue
		}
		c := a.judge(intervals)
		if key := v.Rule + c.key(); reported[key] && !a.day.amended() {
			a.failf("repeated", "%s", Describe(v))
		} else {
			reported[key] = true
		}
		x, exposed := a.exposedIn(min(c.trueFrom, c.trueTo), max(c.trueFrom, c.trueTo)+2*Epsilon)
		switch {
		case v.Proven && !c.happened() && (exposed || !a.day.misleads(intervals)):
			a.failf("proven but did not happen", "%s", Describe(v))
		case exposed && x.proves() && len(intervals) == len(a.processes) && x.Lo <= c.trueFrom && (v.Proven || x.Lo <= a.day.seemsToOpen(intervals, x)):
			a.failf("violated under skew", "%s, though %s showed skew from %s to %s", Describe(v), x.by, show(x.Lo), show(x.Hi))
		}
	}
}

// seemsToOpen returns the true time of the last opening, or the earlier one that a slow clock gives it if nothing else dates it.
// Only the error that the clock had before the exposure counts, as its own step back may be what is exposed.
// A right clock that opened then would send the same, and is owed the violation. That excuses no proof.
func (d *Day) seemsToOpen(intervals []interval, x exposure) (last int64) {
	for _, v := range intervals {
		e := v.open()
		if e.Measured.N == 0 && !e.HasOffset {
			skew := e.skew()
			if before := d.newest(d.index(e), x.Lo-1); before != nil && before.Stream == e.Stream {
				skew = max(skew, before.skew())
			}
			last = max(last, e.True+min(skew, 0))
		} else {
			last = max(last, e.True)
		}
	}
	return last
}

func (d *Day) amended() bool {
	return slices.ContainsFunc(d.Mishaps, func(m Mishap) bool { return m.Kind == Amend })
}

// misleads reports whether a false offset, that bounds do not contradict, says that each interval
// lasted until the starts which it truly missed.
func (d *Day) misleads(intervals []interval) bool {
	for _, v := range intervals {
		for _, other := range intervals {
			start := other.open()
			if v.close().True < start.True && !slices.ContainsFunc(v, func(e *Event) bool {
				_, measured := apart(e, start)
				return !measured && (e.believedLie() || start.believedLie())
			}) {
				return false
			}
		}
	}
	return true
}

// believedLie reports whether an event's offset is false, and its own measurement does not show that.
func (e *Event) believedLie() bool {
	b, measured := e.proper()
	return e.manner.Lies && (!measured || b.Lo-e.Measured.Wall <= e.Offset.Hi && e.Offset.Lo <= b.Hi-e.Measured.Wall)
}

// agreed reports whether the actors' clocks were truly well within epsilon, and told no lie, between two true times.
func (a *dayAudit) agreed(from, to int64) bool {
	var skews []int64
	for _, p := range a.actors {
		for _, e := range a.day.lives[p] {
			if from <= e.True && e.True <= to || e == a.day.newest(p, from) {
				if skews = append(skews, e.skew()); e.manner.Lies {
					return false
				}
			}
		}
	}
	return len(skews) > 0 && slices.Max(skews)-slices.Min(skews) <= Epsilon/2
}

// checkTrueViolations requires that one is never clear if the clocks agree or have shown that they do not. On good
// clocks it must be reported in time, unless it is uncertain.
func (a *dayAudit) checkTrueViolations() {
	came, fair := map[string]int64{}, a.day.fair()
	for _, v := range slices.Backward(a.published) {
		if v.Status == verdict.Violated {
			came[Cited(v.Verdict)] = v.At
		}
	}
	for _, c := range a.candidates(a.predicate) {
		first, last, arrived := c.trueFrom, c.trueTo, int64(0)
		for _, v := range c.intervals {
			first, last, arrived = min(first, v.open().True), max(last, v.close().True), max(arrived, v.close().arrives)
		}
		x, exposed := a.exposedIn(first, last)
		if c.trueFrom >= c.trueTo || c.trueFrom < a.since || !a.agreed(first, last) && (!exposed || a.misdated(x, c.trueFrom)) {
			continue
		}
		at, reported := came[c.key()]
		switch middle := c.trueFrom/2 + c.trueTo/2; {
		case !reported && a.isClear(middle) && !a.wide(), c.trueTo-c.trueFrom > 4*a.blur(middle) && a.isClear(middle):
			a.failf("violation in a clear span", "%s, from %s to %s", c.key(), show(c.trueFrom), show(c.trueTo))
		case a.wide() || !fair || arrived+patience > origin+dusk:
		case !reported && a.day.ClusterTime(middle) != middle && a.widest(middle) > Epsilon && a.isUncertain(middle):
			// Wide bounds are placed by the cluster's time, so if that is wrong they may give two signs of skew.
		case !reported && !a.day.Excused(middle):
			a.failf("missed", "%s, from %s to %s", c.key(), show(c.trueFrom), show(c.trueTo))
		case at > arrived+patience:
			a.failf("late", "%s arrived by %s, and came at %s", c.key(), show(arrived), show(at))
		}
	}
}

// fair reports whether every clock is good. The nodes' clocks must be too, unless every process is measured.
func (d *Day) fair() bool {
	return !slices.ContainsFunc(d.Events, func(e *Event) bool {
		return abs(e.skew()) > ms || e.manner.Lies || (!e.manner.Measured || e.HasOffset) && d.ClusterTime(e.True) != e.True
	})
}

// Excused reports whether good clocks leave the evidence of bad ones around a true time. They do if the cluster's
// time steps, or if an incarnation ends with frames that were held up.
func (d *Day) Excused(t int64) bool {
	if d.steadyUntil(t-near, 0, 0, NodeStep) < t+near {
		return true
	}
	for _, events := range d.lives {
		for i, e := range events {
			_, measured := e.proper()
			final := i+1 < len(events) && events[i+1].Seq == 1
			if abs(e.True-t) < near && final && measured && heldUp(events[:i+1]) {
				return true
			}
		}
	}
	return false
}

// heldUp reports whether the last of a process's events, or one that it had yet to hear was saved, has bounds wider than epsilon.
func heldUp(events []*Event) bool {
	last := events[len(events)-1]
	return slices.ContainsFunc(events, func(e *Event) bool {
		b, measured := e.proper()
		return e.Stream == last.Stream && e.Seq > last.Measured.Acked && measured && b.Width() > Epsilon
	})
}

// checkProgress requires that every hold ends, so that verdicts go on after the mishaps. Only a clock that nothing
// measures, and whose readings lag the cluster's time, may stop them: its frames are those of a backlog.
// That includes readings less a step forward, if the cluster's time is so slow that they seem to be in the future.
func (a *dayAudit) checkProgress(all []Published) {
	for _, p := range a.actors {
		e := a.day.newest(p, origin+dusk)
		lag := e.Measured.Arrived - e.Time + e.Offset.Mid()
		if lag < -second && !e.HasOffset {
			lag += e.skew() - a.day.lives[p][0].skew()
		}
		if e.Measured.N == 0 && lag > patience {
			return
		}
	}
	// Fast nodes date measured members far later than the rest, so a pattern's group is doubted under those others' names.
	apart := a.rule == "busy" && a.day.Pattern && a.day.ClusterTime(origin+dusk) > origin+dusk+second
	recent := func(v Published) bool { return v.At > origin+dusk-5*second }
	doubted := func(v Published) bool { return apart && v.Rule == a.rule && v.Status == verdict.Uncertain && recent(v) }
	if !slices.ContainsFunc(a.published, recent) && !slices.ContainsFunc(all, doubted) {
		a.failf("stalled", "no verdict comes after %s", show(origin+dusk-5*second))
	}
}
