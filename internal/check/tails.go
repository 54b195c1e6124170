package check

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/topology"
)

// A stream may stop a little before the others, as when a file is cut. That hides nothing,
// unless one of them then enters a state that its last one would match.

// tails holds the states of each process from about when the first stream stopped without `last`.
type tails map[string][]column.Change

// tails must precede Finish, as lives does.
func (c *checker) tails(lives map[string]*life) (all tails, err error) {
	stop := int64(math.MaxInt64)
	for _, l := range lives {
		if !l.ended {
			stop = min(stop, l.last)
		}
	}
	all = tails{}
	for name, l := range lives {
		if l.ended && l.last < stop {
			continue
		}
		// What goes on for longer after a stream's end is a gap anyway.
		if all[name], err = c.judge.Changes(name, max(stop, l.last-raggedEnd)); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// final returns the state in which a stream stopped, if it gave no `last` and that state is known.
func (t tails) final(l *life) (column.Change, bool) {
	if l.ended {
		return column.Change{}, false
	}
	last := t[l.name][len(t[l.name])-1]
	return last, last.Known
}

// hidingPairs finds the pairs in which one enters a state that the other's final one would match.
// A condition that cannot be evaluated counts.
func (t tails) hidingPairs(set *rules.Set, r *rules.Rule, lives map[string]*life) map[[2]string]bool {
	matcher, hiding := r.NewMatcher(), map[[2]string]bool{}
	partners := t.partnersByClass(r, lives)
	if r.Over == rules.Neighbours {
		partners = neighboursOf(set.GraphOf(r).Edges, lives)
	}
	for name, changes := range t {
		if !r.Includes(name) {
			continue
		}
		for _, entered := range changes {
			if !entered.Known {
				continue
			}
			for stopped := range partners(name, entered.State) {
				if final, ok := t.final(stopped); ok && stopped.last < entered.Label {
					if holds, _, err := matcher.EvaluateOn(r.LinkOf(stopped.name, name), final.State, entered.State); holds || err != nil {
						hiding[topology.Key(name, stopped.name)] = true
					}
				}
			}
		}
	}
	return hiding
}

// partners yields the processes that one could match in a state.
type partners func(process string, state event.State) iter.Seq[*life]

func neighboursOf(edges [][2]string, lives map[string]*life) partners {
	neighbours := map[string][]*life{}
	for _, e := range edges {
		neighbours[e[0]], neighbours[e[1]] = append(neighbours[e[0]], lives[e[1]]), append(neighbours[e[1]], lives[e[0]])
	}
	return func(process string, _ event.State) iter.Seq[*life] { return slices.Values(neighbours[process]) }
}

// partnersByClass files a group's final states, since it may have too many pairs to try.
func (t tails) partnersByClass(r *rules.Rule, lives map[string]*life) partners {
	const both = rules.RoleA | rules.RoleB
	var matchers [both + 1]rules.Matcher
	var filed [both + 1]map[rules.Class][]*life
	for role := rules.RoleA; role <= both; role++ {
		matchers[role], filed[role] = r.NewSharedMatcherAs(role), map[rules.Class][]*life{}
	}
	for name, l := range lives {
		if final, ok := t.final(l); ok && r.Includes(name) {
			role := r.Groups.Role(name)
			class := matchers[role].Class(final.State)
			filed[role][class] = append(filed[role][class], l)
		}
	}
	return func(process string, state event.State) iter.Seq[*life] {
		own := r.Groups.Role(process)
		var found []*life
		for other := rules.RoleA; other <= both; other++ {
			if own|other == both {
				found = appendMeeting(found, filed[other], matchers[own].Class(state), matchers[own].Reach())
			}
		}
		return slices.Values(found)
	}
}

func appendMeeting(found []*life, filed map[rules.Class][]*life, class, reach rules.Class) []*life {
	meeting := []rules.Class{rules.Wild}
	if class == rules.Wild {
		meeting = slices.Collect(maps.Keys(filed))
	}
	for f := rules.Family(0); class != rules.Wild && class != rules.Never && f < rules.Families && (f == 0 || reach > 0); f++ {
		meeting = slices.AppendSeq(meeting, class.Among(f, reach))
	}
	for _, each := range meeting {
		found = append(found, filed[each]...)
	}
	return found
}

// hidesFromAll reports whether a member enters a state after another's stream has stopped,
// with which the newest state of each would violate an `all` rule, a count or a sum.
// It also does if that stream cuts short a stretch which has no spans, since it began after a listed member had closed.
func (t tails) hidesFromAll(r *rules.Rule, members []member) bool {
	weigh, stop, judged := weigher(r), int64(math.MaxInt64), int64(math.MaxInt64)
	for _, m := range members {
		if !m.ended {
			stop = min(stop, m.last)
		}
		if !m.leaves {
			judged = min(judged, m.last)
		}
	}
	for label, total := range t.totals(members, weigh) {
		if total >= float64(r.Need()) && label > stop {
			return true
		}
	}
	if !r.Counts() || judged >= stop {
		return false
	}
	known := func(change column.Change) float64 {
		if !change.Known {
			return 0
		}
		return weigh(change)
	}
	since := int64(math.MaxInt64)
	for label, total := range t.totals(members, known) {
		switch {
		case label > stop:
		case total < float64(r.Need()):
			since = math.MaxInt64
		default:
			since = min(since, label)
		}
	}
	return judged <= since && since < math.MaxInt64 && stop-since < int64(r.For)
}

// totals yields each label at which a member's state changes, and the group's weight from then. That of a large group could overflow an integer.
func (t tails) totals(members []member, weigh func(column.Change) float64) iter.Seq2[int64, float64] {
	type turn struct {
		label int64
		adds  float64
	}
	var turns []turn
	for _, m := range members {
		before := 0.0
		for _, change := range t[m.name] {
			now := weigh(change)
			turns, before = append(turns, turn{change.Label, now - before}), now
		}
		if m.leaves {
			turns = append(turns, turn{m.last, -before})
		}
	}
	slices.SortStableFunc(turns, func(a, b turn) int { return cmp.Compare(a.label, b.label) })
	return func(yield func(int64, float64) bool) {
		total := 0.0
		for i, each := range turns {
			if total += each.adds; (i == len(turns)-1 || turns[i+1].label > each.label) && !yield(each.label, total) {
				return
			}
		}
	}
}

// weigher gives what a state adds towards the rule's Need, or the most that it could if that is not known.
// A plain `all` rule needs 0, and each state that rules it out weighs -1.
func weigher(r *rules.Rule) func(column.Change) float64 {
	matcher := r.NewMatcher()
	if r.Sum != "" {
		matcher = r.NewSummer()
	}
	return func(change column.Change) float64 {
		weight := r.Heaviest()
		if summer, sums := matcher.(*rules.Summer); change.Known && sums {
			if own, err := summer.Weight(change.State); err == nil {
				weight = own
			}
		} else if change.Known {
			if holds, err := matcher.One(change.State); !holds && err == nil {
				weight = 0
			}
		}
		if !r.Counts() {
			weight--
		}
		return float64(weight)
	}
}
