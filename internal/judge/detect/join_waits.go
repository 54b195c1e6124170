package detect

import "math"

// What quiet pairs hold back, and whom they wait for, follows from their guests.

// needs keeps each guest's events from where its slowest partner is published.
func (j *join) needs(n *needs) {
	slowest := j.slowest()
	for _, g := range j.guests {
		if g.awaitsReturn() && g.Settled <= slowest {
			continue
		}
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
		case g.loose || g.undecidedFrom() >= j.until:
		case !g.begun || g.lapsed || g.track.Closed() && g.End == forever && g.To == g.label:
			running = false
		default:
			from = min(from, g.undecidedFrom()-j.rule.reach())
		}
	}
	return from, running
}

// report adds the quiet pairs, and by each track's index how many wait for it.
func (j *join) report(r *Report, waiting []int) {
	if j.graph != nil {
		j.graph.report(r, waiting)
		return
	}
	all, stalled := make([]int, len(j.places)), make([]int, len(j.places))
	for _, g := range j.guests {
		if g.present() {
			all[g.Place]++
		}
		if g.present() && g.stalls() {
			stalled[g.Place]++
		}
	}
	// Each pair is met from both its sides.
	twice, twiceStalled := 0, 0
	for _, g := range j.guests {
		if !g.present() {
			continue
		}
		pairs := j.countQuiet(g, all, (*guest).present)
		twice += pairs
		if g.stalls() {
			waiting[g.track.Index] += pairs
			twiceStalled += 2*pairs - j.countQuiet(g, stalled, func(other *guest) bool { return other.present() && other.stalls() })
		}
	}
	r.Predicates, r.Stalled = r.Predicates+twice/2, r.Stalled+twiceStalled/2
}

func (g *guest) present() bool { return !g.loose && g.End == forever && g.To < g.rule.join.until }

func (g *guest) stalls() bool { return g.track.Standstill() >= quietWait }

// countQuiet counts a guest's quiet pairs with those of its own kind, given how many each place has.
func (j *join) countQuiet(g *guest, byPlace []int, ofKind func(*guest) bool) (n int) {
	for place, owned := range j.owned[int(g.Place)*len(j.places):][:len(j.places)] {
		if owned {
			n += byPlace[place]
		}
	}
	if j.owns(g, g) {
		n--
	}
	for other := range g.pairs {
		if ofKind(other) {
			n--
		}
	}
	return n
}

func (net *graph) report(r *Report, waiting []int) {
	for _, edge := range net.edges {
		slower, other := net.guests[edge[0]], net.guests[edge[1]]
		if !quiet(slower, other) {
			continue
		}
		r.Predicates++
		if other.label < slower.label {
			slower = other
		}
		if slower.stalls() {
			waiting[slower.track.Index]++
			r.Stalled++
		}
	}
}
