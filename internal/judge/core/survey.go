package core

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/standing"
)

// Query says what a Survey should have besides the rules' paces, which take little time.
type Query struct {
	// Report and Frontiers take time for each predicate.
	Report    *ReportQuery
	Frontiers bool
	// Terms and Wants ask what it needs of other judges.
	Terms, Wants bool
	// Backlogs names the rules whose members' are wanted.
	Backlogs []string
	// Copied selects the processes that another judge has saved first. It may be nil.
	Copied func(process string) bool
}

// Survey is what the judge can tell of the present.
type Survey struct {
	Paces []Pace
	Terms []Term
	Wants Wants
	// Ending is how much time must pass before the predicates of the listed members that have ended are judged to their ends.
	Ending    time.Duration
	Report    standing.Report
	Frontiers []standing.Frontier
	Backlogs  []standing.Backlog
}

// Pace says how well a rule keeps up. While an older version has time to judge, it has its own.
type Pace struct {
	Rule string
	// Lag is how much saved time it has to catch up on, or for how long it has had any if that is more.
	// Slow says that it is held to short steps or to spare time, since its work is costly.
	Lag  time.Duration
	Slow bool
}

// Late reports whether the rule is slow, and far enough behind to be named.
func (p Pace) Late() bool { return p.Slow && p.Lag >= time.Second }

// Slow names the rules that are late.
func (s Survey) Slow() (names []string) {
	for _, p := range s.Paces {
		if p.Late() && !slices.Contains(names, p.Rule) {
			names = append(names, p.Rule)
		}
	}
	return names
}

// Survey changes no later verdict.
func (j *Judge) Survey(q Query) (s Survey) {
	if q.Copied == nil {
		q.Copied = func(string) bool { return false }
	}
	for _, r := range j.rules {
		s.Paces = append(s.Paces, j.paceOf(r))
	}
	s.Ending = j.endsWithin()
	if q.Terms {
		s.Terms = j.terms()
	}
	if q.Wants {
		s.Wants = j.Wants()
	}
	if q.Report != nil {
		s.Report = j.report(&q)
	}
	if q.Frontiers {
		s.Frontiers = j.frontiers()
	}
	if len(q.Backlogs) > 0 {
		s.Backlogs = j.backlogs(&q)
	}
	return s
}

func (j *Judge) paceOf(r *rule) Pace {
	p := Pace{Rule: r.Name, Slow: r.budget.behind && (r.budget.level > 0 || r.budget.credit < 0)}
	if !r.budget.behind {
		return p
	}
	p.Lag = j.now - r.budget.caughtUp
	for m := range r.Everyone {
		if mark := &r.Marks[m]; mark.Begin < column.Dusk {
			p.Lag = max(p.Lag, time.Duration(min(j.watermarks[r.Members[m].Process], r.Until)-max(mark.Old, mark.Begin)))
		}
	}
	return p
}

// role is what an entry counts as.
type role uint8

const (
	// runs is that of a predicate which is in force, or has time left to judge.
	runs role = iota
	// over is that of one which has ended, or waits only for processes that may never come.
	over
	// overtaken is that of one which has time left to judge, while a later version runs in its place.
	overtaken
	// queued is that of one whose earlier version runs.
	queued
)

// walk visits the entries of all rules, older versions first. Silent selects processes by their indexes.
func (j *Judge) walk(silent kernel.Set, visit func(*rule, *kernel.Entry, role)) {
	type identity struct {
		rule      string
		processes [2]int32
	}
	running := map[identity]bool{}
	for _, r := range j.rules {
		identify := func(e *kernel.Entry) identity {
			if r.Over == rules.All {
				return identity{r.Name, [2]int32{-1, -1}}
			}
			a, b := r.Members[e.Members[0]].Process, r.Members[e.Members[len(e.Members)-1]].Process
			return identity{r.Name, [2]int32{min(a, b), max(a, b)}}
		}
		s := kernel.Survey{Visit: func(e *kernel.Entry) {
			switch {
			case e.Until < column.Dusk && j.isOver(r, e):
				visit(r, e, over)
			case r.follows && running[identify(e)]:
				visit(r, e, queued)
			case r.overtaken:
				visit(r, e, overtaken)
			default:
				if r.next != nil {
					running[identify(e)] = true
				}
				visit(r, e, runs)
			}
		}}
		for m := range r.Everyone {
			if silent.Has(r.Members[m].Process) {
				s.Silent.Add(m)
			}
		}
		r.kernel.Survey(&s)
	}
}

// isOver takes an entry that has an end. One that a later version goes on with is undecided for as long as anyone may report.
func (j *Judge) isOver(r *rule, e *kernel.Entry) bool {
	if e.Decided >= e.Until {
		return true
	}
	behind, absent := false, true
	// It can be judged until it lacks a member, or a count until it lacks them all.
	least, most := int64(column.Dusk), int64(column.Dawn)
	for _, m := range e.Members {
		most = max(most, j.watermarks[r.Members[m].Process])
		// A rule over all goes on without one that a change has taken out.
		member := &r.Members[m]
		if dropped := r.Over == rules.All && member.NamingAt(column.Dusk).Roles == 0; !dropped && j.watermarks[member.Process] < e.Until {
			// One that ended while it was listed, and that only a pattern names now, makes the same pair again if it returns.
			away := member.Absent()
			mayReturn := away != nil && away.Unlisted && member.NamingAt(column.Dusk).Roles != 0
			behind, absent = true, absent && !mayReturn && (member.Track.Ended() || member.Track.Newest() == nil)
			lacked := member.PresentFrom(j.watermarks[member.Process])
			if passedOver := member.Track.Newest() != nil && lacked+kernel.Overlap(r.Env.Rules.Epsilon) < e.Reached; !passedOver {
				least = min(least, lacked)
			}
		}
	}
	if r.Counts() {
		least = most
	}
	return behind && absent && e.Reached >= least && !j.mayGoOn(r, e)
}

// mayGoOn reports whether a later version of an entry's rule has all its members.
func (j *Judge) mayGoOn(r *rule, e *kernel.Entry) bool {
	return slices.ContainsFunc(j.rules[slices.Index(j.rules, r)+1:], func(later *rule) bool {
		lacks := func(m int32) bool { return j.processes[r.Members[m].Process].seatIn(later) == nil }
		return later.Name == r.Name && !slices.ContainsFunc(e.Members, lacks)
	})
}

func (j *Judge) isFollowed(r *rule) bool {
	return slices.ContainsFunc(j.rules[slices.Index(j.rules, r)+1:], func(later *rule) bool { return later.Name == r.Name })
}

func (r *rule) namesOf(e *kernel.Entry) []string {
	if e.Predicate != nil {
		return e.Predicate.Processes
	}
	names := make([]string, len(e.Members))
	for i, m := range e.Members {
		names[i] = r.Members[m].Track.Name
	}
	return names
}

// frontiers lists last those that are published to their ends, since a later version may know that their violations go on.
func (j *Judge) frontiers() []standing.Frontier {
	var all, lingering []standing.Frontier
	j.walk(nil, func(r *rule, e *kernel.Entry, role role) {
		if role == queued || role == over && e.Predicate == nil && e.Published >= e.Until {
			return
		}
		f := standing.Frontier{Rule: r.Name, Processes: r.namesOf(e), Group: e.Crowd, ViolatedTo: e.Published, Held: e.Held}
		if role != runs {
			f.Lingers = true
			if role == overtaken {
				f.Undecided = past.Between(timeOf(e.Decided), e.Until)
			}
			if role == overtaken || e.Decided >= e.Until {
				f.Unpublished = past.Between(timeOf(e.Published), e.Until)
			}
			if e.Published < e.Until {
				all = append(all, f)
			} else {
				lingering = append(lingering, f)
			}
			return
		}
		until := e.Until
		if r.next != nil && until == r.Until && (j.mayGoOn(r, e) || r.Over == rules.All && j.isFollowed(r)) {
			// The later version is queued, and has no frontier of its own.
			until = column.Dusk
		}
		f.Undecided, f.Unpublished, f.Ongoing = past.Between(timeOf(e.Decided), until), past.Between(timeOf(e.Published), until), e.Ongoing
		all = append(all, f)
	})
	return slices.Concat(all, lingering)
}

// timeOf returns a label as readers take it.
func timeOf(label int64) int64 {
	if label <= column.Dawn {
		return past.Earliest
	}
	return label
}
