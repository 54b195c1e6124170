package core

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/model/event"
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
			j.enrol(r, next, j.idOf(edges[s.done/2][s.done%2]))
		case n < 0:
			j.enrol(r, next, j.idOf(listed[s.done]))
		case len(next.Patterns) == 0 || n == len(j.processes):
			j.finishSeating(r, next)
			return allowance
		case j.processes[n].track != nil && next.Includes(j.processes[n].track.Name):
			j.enrol(r, next, int32(n))
		}
	}
	return 0
}

// enrol makes a process a member of the version for which a rule is being seated.
func (j *Judge) enrol(r *rule, next *rules.Rule, id int32) {
	p := &j.processes[id]
	s := p.seatIn(r)
	if !r.seating.amends {
		if s == nil {
			j.seat(id, r, []kernel.Naming{kernel.NamingIn(next, p.track.Name, column.Dawn)})
		}
		return
	}
	n := kernel.NamingIn(next, p.track.Name, r.seating.version.from)
	switch {
	case s == nil:
		s = j.seat(id, r, []kernel.Naming{n})
	case s.member != released:
		j.rename(r, s.member, n)
	case n.Listed || p.left >= n.From:
		// One that has left may yet return in the time before the change, in which a pattern named it.
		since := min(p.left, n.From)
		j.admit(id, s, since, kernel.Rename(r.patterns.namings(p.track.Name, since), n))
	}
	if s.member != released {
		r.seating.stays.Add(s.member)
	}
}

// rename has a change of the rules name a member in some way.
func (j *Judge) rename(r *rule, m int32, n kernel.Naming) {
	member := &r.Members[m]
	namings := kernel.Rename(member.Namings, n)
	if len(namings) == 0 || slices.Equal(namings, member.Namings) {
		return
	}
	member.Namings = namings
	p := &j.processes[member.Process]
	// It may have come or gone since that date, before the rule took the change up.
	member.Follow(n.From, p.track.Begin <= n.From)
	if n.From < p.track.Begin && p.track.Begin < column.Dusk {
		member.Follow(p.track.Begin, true)
	}
	for label, runs := range p.moves(n.From) {
		member.Follow(max(label, n.From), runs)
	}
}

// finishSeating has an amended rule's other members leave, and the kernel take up its new definition.
func (j *Judge) finishSeating(r *rule, next *rules.Rule) {
	s := r.seating
	r.seating = nil
	if !s.amends {
		return
	}
	at := s.version.from
	for m := range r.Everyone {
		switch {
		case s.stays.Has(m):
		case r.Over == rules.Neighbours:
			j.rename(r, m, kernel.Naming{From: at})
		default:
			// One that first reported meanwhile may have been passed over.
			j.rename(r, m, kernel.NamingIn(next, r.Members[m].Track.Name, at))
		}
	}
	r.define(s.version)
	r.amendedAt = at
	j.classify(r, rules.GreatestOfBoth(r.Greatest, next.Greatest))
	r.kernel.Amend(at)
}

// classify has the classes of a rule's states allow for edges whose values are up to so great. While the time before a
// change of the topology can still be judged, those must cover the old edges too.
func (j *Judge) classify(r *rule, greatest event.State) {
	keyed, is := r.kernel.(kernel.Keyed)
	if !is || greatest.Equal(r.Greatest) {
		return
	}
	r.Rule = r.Compiled()
	r.Greatest = greatest
	j.store.ReplaceRule(r.Index, r.Rule)
	for m := range r.Everyone {
		r.Members[m].Track.Reclassify(r.Members[m].Slot, j.workers[0].Reader)
	}
	keyed.Rekey()
}

// forgetAmendments lets go of what a rule kept for the time before its changes of members, once that can no longer be judged.
func (j *Judge) forgetAmendments(r *rule) {
	r.patterns = slices.DeleteFunc(r.patterns, func(p datedPattern) bool {
		if p.Hi <= r.expired {
			closeTo(j.closed.patterns, p.pattern, p.Hi)
			j.limitClosed()
		}
		return p.Hi <= r.expired
	})
	if r.seating != nil || r.Greatest.Shape == "" {
		return
	}
	own := r.version.rule(r.Name).Greatest
	if own.Equal(r.Greatest) {
		return
	}
	searched := true
	r.pending(r.awaitsFrom(), func(_ int32, label int64) { searched = searched && label > r.amendedAt })
	if searched {
		j.classify(r, own)
	}
}
