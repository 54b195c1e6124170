package verify

import (
	"sort"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// offsetGrain is how finely the record keeps a clock's true offset.
const offsetGrain = int64(10 * time.Microsecond)

// steadyRun is a stretch of a process's events at which its clock's true offset was from least to most.
type steadyRun struct {
	window
	least, most int64
}

// offsets is the recent past of one clock, oldest first.
type offsets []steadyRun

func (o *offsets) note(at, offset int64) {
	if n := len(*o); n > 0 {
		last := &(*o)[n-1]
		if least, most := min(last.least, offset), max(last.most, offset); most-least <= offsetGrain {
			last.to, last.least, last.most = at, least, most
			return
		}
	}
	*o = append(*o, steadyRun{window{at, at}, offset, offset})
}

// search returns the index of the last run that had begun by a true time, or -1.
func (o *offsets) search(at int64) int {
	return sort.Search(len(*o), func(i int) bool { return (*o)[i].from > at }) - 1
}

func (o *offsets) forget(before int64) { *o = (*o)[max(0, o.search(before)):] }

// during bounds the offset in a window, by the events in it and on either side. Without both sides it may be anything.
func (o *offsets) during(w window) (least, most int64) {
	least, most = forever, -forever
	for i := o.search(w.from); i >= 0 && i < len(*o); i++ {
		run := &(*o)[i]
		if least, most = min(least, run.least), max(most, run.most); run.to >= w.to {
			return least, most
		}
	}
	return -forever, forever
}

// leastSkew is how far apart two of the members' clocks truly were throughout a window.
func (p *predicate) leastSkew(w window) time.Duration {
	fastest, slowest := int64(-forever), int64(forever)
	for _, m := range p.members {
		least, most := p.processes[m].offsets.during(w)
		fastest, slowest = max(fastest, least), min(slowest, most)
	}
	return time.Duration(fastest - slowest)
}

// checkSkew requires that nothing is decided while the members' clocks are too far apart.
func (p *predicate) checkSkew(a *arrival) {
	// A count's other members are judged without one whose clock is bad.
	if !p.periods.near(badClock, a.From, p.members...) || p.threshold != nil && !p.isPair() {
		return
	}
	p.findings.checked(P5, 1)
	if a.Status == verdict.Uncertain {
		return
	}
	// A measured verdict claims that the clocks kept to epsilon. With coarse bounds only a
	// step shows, and one that is within epsilon may add to what healthy clocks differ by.
	limit, slack := epsilon, p.slackOf(a)
	if !a.Measured {
		limit += spread
	}
	if p.unmeasuredDrift(a.From, a.Measured) {
		return
	}
	for at := a.From; at <= min(max(a.From, a.To), a.at); at += p.slack {
		if skew := p.leastSkew(window{at - slack, at + slack}); skew > limit+p.unseenDrift(at) {
			p.findings.broken(P5, "decided though the clocks were %v apart at %s: %s", skew, clock(at), a.line)
			return
		}
	}
}

// unseenDrift is what the members' clocks gained beyond max_drift since their last few replies. Bounds rest on
// max_drift between replies, so a clock that breaks it leaves the evidence of a good one on a slightly slower path.
func (p *predicate) unseenDrift(at int64) (excess time.Duration) {
	const fewReplies, allowed = 100 * ms, 100 * time.Microsecond
	for _, m := range p.members {
		least, most := p.processes[m].offsets.during(window{at - int64(fewReplies), at})
		if most < forever && p.periods.near(drifting, at, m) {
			excess = max(excess, time.Duration(most-least)-allowed)
		}
	}
	return min(excess, ms)
}
