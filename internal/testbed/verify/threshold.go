package verify

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// threshold is a condition on the parity of some processes' channels, which changes far more slowly than the channels do.
// It holds while their terms add up to need. A pair, a count and a sum all have that form.
type threshold struct {
	need int
	// summed makes a member's term its channel modulo 4, and not 1.
	summed bool
	// length is the rule's `for`, or 0.
	length time.Duration
	// terms has those of the run's two sets of rules.
	terms [2]terms
}

// terms says whether a set of rules has a predicate, and which channels count for it.
type terms struct {
	watched bool
	parity  int16
}

func (t *threshold) term(channel, parity int16) int {
	switch {
	case channel%2 != parity:
		return 0
	case t.summed:
		return int(channel % 4)
	}
	return 1
}

func (t *threshold) greatestTerm() int {
	if t.summed {
		return 3
	}
	return 1
}

// epoch is a time in which a predicate's terms do not change.
type epoch struct {
	window
	terms
}

// epochs lists the predicate's. Shards take a change at different times, so it leaves out the time in which
// they did, or if generous gives that to both sides.
func (p *predicate) epochs(generous bool) []epoch {
	all := []epoch{{window{0, forever}, p.threshold.terms[0]}}
	if p.threshold.terms[0] == p.threshold.terms[1] {
		return all
	}
	for i, change := range p.changes {
		end, start := change.from, change.to
		if generous {
			end, start = start, end
		}
		all[i].to = end
		all = append(all, epoch{window{start, forever}, p.threshold.terms[(i+1)%2]})
	}
	return all
}

// surely returns the times, around a window, in which the process is known to have held a channel that passes a test.
func (p *process) surely(w window, now int64, passes func(channel int16) bool) (times []window) {
	first := sort.Search(len(p.intervals), func(i int) bool { return p.intervals[i].to >= w.from })
	for i := min(first, len(p.intervals)-1); i >= 0 && i < len(p.intervals) && p.intervals[i].from <= w.to; i++ {
		v := &p.intervals[i]
		until := v.surelyUntil()
		if p.open && v == p.newest() && p.refusedAt == 0 {
			until = max(v.from, now)
		}
		switch last := len(times) - 1; {
		case !v.fromExact || !passes(v.channel):
		case last >= 0 && times[last].to == v.from:
			times[last].to = until
		default:
			times = append(times, window{v.from, until})
		}
	}
	return times
}

// surelyHeld returns the times around a window in which the condition truly held, and would had each change been a margin earlier or later.
func (p *predicate) surelyHeld(parity int16, w window, margin int64) []window {
	return p.countLevels(w, margin, p.threshold.need, func(channel int16, level int) bool { return p.threshold.term(channel, parity) >= level })
}

// surelyFailed returns those in which it did not, likewise.
func (p *predicate) surelyFailed(parity int16, w window, margin int64) []window {
	spare := len(p.members)*p.threshold.greatestTerm() - p.threshold.need
	return p.countLevels(w, margin, spare+1, func(channel int16, level int) bool { return p.threshold.term(channel, parity) < level })
}

// countLevels takes a term for the number of levels that it reaches. It returns the times in which
// at least so many of all the members' levels surely pass a test, as they do for a margin on both sides.
func (p *predicate) countLevels(w window, margin int64, least int, passes func(channel int16, level int) bool) (times []window) {
	type step struct {
		at int64
		by int
	}
	var steps []step
	for _, m := range p.members {
		for level := range p.threshold.greatestTerm() {
			around := window{w.from - margin, w.to + margin}
			for _, t := range p.processes[m].surely(around, p.now, func(channel int16) bool { return passes(channel, level+1) }) {
				if t.from+margin < t.to-margin {
					steps = append(steps, step{t.from + margin, 1}, step{t.to - margin, -1})
				}
			}
		}
	}
	slices.SortFunc(steps, func(a, b step) int { return cmp.Or(cmp.Compare(a.at, b.at), b.by-a.by) })
	count := 0
	for _, s := range steps {
		switch count += s.by; {
		case count == least && s.by > 0:
			times = append(times, window{s.at, s.at})
		case count == least-1 && s.by < 0:
			times[len(times)-1].to = s.at
		}
	}
	return slices.DeleteFunc(times, func(t window) bool { return t.from == t.to })
}

// between returns the parts of a window that lie in none of some others, which are in order.
func between(w window, others []window) (parts []window) {
	for _, o := range others {
		if part := (window{w.from, min(o.from, w.to)}); part.length() > 0 {
			parts = append(parts, part)
		}
		w.from = max(w.from, o.to)
	}
	if w.length() > 0 {
		parts = append(parts, w)
	}
	return parts
}

func (w window) length() int64 { return w.to - w.from }

func (w window) within(o window) window { return window{max(w.from, o.from), min(w.to, o.to)} }

func (w window) widened(by int64) window { return window{w.from - by, w.to + by} }
