package detect

import "math"

// What quiet pairs hold back, and whom they wait for, follows from their guests.

// needs keeps each guest's events from where its slowest partner is published.
func (j *join) needs(n *needs) {
	slowest := j.slowest()
	for _, g := range j.guests {
		if g.begun {
			n.position(g.track, max(g.absorbed, 1)-1, 0)
		}
		if g.loose {
			continue
		}
		from := slowest
		if j.graph != nil {
			from = g.To
			j.partners(g, func(other *guest) {
				if !other.loose {
					from = min(from, other.To)
				}
			})
		}
		if from < min(g.Settled, j.until) {
			n.label(g.track, max(min(from, g.End), math.MinInt64/2)-2*j.rule.reach())
		}
	}
}

// undecided returns the label from which a quiet pair may yet read any process's events. That leaves out
// the pairs that wait for a process to begin or restart, and running says that there are none.
func (j *join) undecided() (from int64, running bool) {
	from, running = forever, true
	for _, g := range j.guests {
		switch {
		case g.loose || g.To >= j.until:
		case !g.begun || g.track.Closed() && g.End == forever && g.To == g.label:
			running = false
		default:
			from = min(from, g.To-j.rule.reach())
		}
	}
	return from, running
}

// report adds the quiet pairs, and by each track's index how many wait for it.
func (j *join) report(r *Report, waiting []int) {
	stalls := func(g *guest) bool { return g.track.Silence() >= quietWait }
	if j.graph != nil {
		for _, edge := range j.graph.edges {
			a, b := j.graph.guests[edge[0]], j.graph.guests[edge[1]]
			if !quiet(a, b) {
				continue
			}
			if r.Predicates++; b.label < a.label {
				a = b
			}
			if stalls(a) {
				waiting[a.track.Index]++
				r.Stalled++
			}
		}
		return
	}
	present := func(g *guest) bool { return !g.loose && g.End == forever && g.To < j.until }
	all, stalled := make([]int, len(j.places)), make([]int, len(j.places))
	for _, g := range j.guests {
		if present(g) {
			if all[g.Place]++; stalls(g) {
				stalled[g.Place]++
			}
		}
	}
	// Each pair is met from both its sides.
	twice, twiceStalled := 0, 0
	for _, g := range j.guests {
		if !present(g) {
			continue
		}
		pairs, both := 0, 0
		for place, owned := range j.owned[int(g.Place)*len(j.places):][:len(j.places)] {
			if owned {
				pairs, both = pairs+all[place], both+stalled[place]
			}
		}
		if j.owns(g, g) {
			pairs, both = pairs-1, both-1
		}
		for other := range g.pairs {
			if present(other) {
				if pairs--; stalls(other) {
					both--
				}
			}
		}
		if twice += pairs; stalls(g) {
			waiting[g.track.Index] += pairs
			twiceStalled += 2*pairs - both
		}
	}
	r.Predicates, r.Stalled = r.Predicates+twice/2, r.Stalled+twiceStalled/2
}
