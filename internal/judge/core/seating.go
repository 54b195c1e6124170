package core

import (
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// seatsPerStep is how many names a step looks up for new rules. A topology may have millions, and other rules must go on.
const seatsPerStep = 1 << 14

// seating is how far the members that a version gives a rule have been seated. The rule does not pass that version's date meanwhile.
type seating struct {
	version *version
	// amends says that the rule was running before, and has members that may not stay.
	amends bool
	// done counts the names that have been looked up: the ends of edges, or the listed ones and then every process.
	done int
	// stays has the members that were among those.
	stays kernel.Set
}

// seatSome goes on with a rule's seating, and returns how much of an allowance of names is left.
func (j *Judge) seatSome(r *rule, allowance int) int {
	s := r.seating
	next := s.version.rule(r.Name)
	edges, listed := s.version.set.GraphOf(next).Edges, next.Processes
	for ; allowance > 0; allowance, s.done = allowance-1, s.done+1 {
		n := s.done - len(listed)
		switch {
		case s.done < 2*len(edges):
			// Neighbours get indexes that are close, and so the same worker.
			j.enrol(r, j.idOf(edges[s.done/2][s.done%2]))
		case n < 0:
			j.enrol(r, j.idOf(listed[s.done]))
		case len(next.Patterns) == 0 || n == len(j.processes):
			r.finishSeating(next)
			return allowance
		case j.processes[n].track != nil && next.Includes(j.processes[n].track.Name):
			j.enrol(r, int32(n))
		}
	}
	return 0
}

// enrol makes a process a member of the version for which a rule is being seated.
func (j *Judge) enrol(r *rule, id int32) {
	p, from := &j.processes[id], r.seating.version.from
	s := p.seatIn(r)
	if s == nil {
		s = j.seat(id, r, from)
	}
	if r.seating.amends {
		r.seating.stays.Add(s.member)
	}
}

// finishSeating has an amended rule's other members leave, and the kernel take up its new definition.
func (r *rule) finishSeating(next *rules.Rule) {
	s := r.seating
	r.seating = nil
	if !s.amends {
		return
	}
	for m := range r.Everyone {
		if s.stays.Has(m) {
			r.Members[m].Return(s.version.from)
		} else {
			r.Members[m].Leave(s.version.from, true)
		}
	}
	r.define(s.version)
	if graph, ok := r.kernel.(kernel.Rewirable); ok {
		graph.Rewire(s.version.set.GraphOf(next), s.version.from)
	}
}
