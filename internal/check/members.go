package check

import (
	"cmp"
	"iter"
	"slices"

	"github.com/skewmon/skewmon/internal/model/rules"
)

// life is when a process had events, in the time of verdicts.
type life struct {
	name        string
	first, last int64
	// ended says that its final event has `last`.
	ended bool
}

// member is a process in one rule's group.
type member struct {
	*life
	// leaves says that it was a member only while it lived: it ended, and only a pattern names it.
	leaves bool
	// rank is its place among the names that the rule lists, or after them all.
	rank int
}

// names lists members as the rule does, and then those of its patterns by name.
func names(members []member) (list []string) {
	inOrder := func(a, b member) int { return cmp.Or(a.rank-b.rank, cmp.Compare(a.name, b.name)) }
	for _, m := range slices.SortedFunc(slices.Values(members), inOrder) {
		list = append(list, m.name)
	}
	return list
}

// findLives describes the processes. It must precede Finish, which ends them all.
func (c *checker) findLives() map[string]*life {
	lives := make(map[string]*life, len(c.newest))
	for name := range c.newest {
		extent, ended := c.judge.Extent(name)
		lives[name] = &life{name, extent.Lo, extent.Hi, ended}
	}
	return lives
}

// group lists the members of a rule over pairs or all, in the order that they began.
func group(r *rules.Rule, lives map[string]*life) (members []member) {
	ranks := map[string]int{}
	for i, name := range r.Processes {
		ranks[name] = i
	}
	for name, l := range lives {
		if rank, listed := ranks[name]; listed {
			members = append(members, member{life: l, rank: rank})
		} else if r.Includes(name) {
			members = append(members, member{life: l, leaves: l.ended, rank: len(ranks)})
		}
	}
	slices.SortFunc(members, func(a, b member) int { return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(a.name, b.name)) })
	return members
}

// predicates yields the members of each of a rule's predicates. An `all` rule's group
// may change, and is yielded once, with all who were ever in it. Of a group's pairs, it yields only those with a wanted member.
func predicates(set *rules.Set, r *rules.Rule, lives map[string]*life, wanted func(member) bool) iter.Seq[[]member] {
	return func(yield func([]member) bool) {
		switch r.Over {
		case rules.Neighbours:
			for _, e := range set.GraphOf(r).Edges {
				if !yield([]member{{life: lives[e[0]]}, {life: lives[e[1]]}}) {
					return
				}
			}
		case rules.Pairs:
			pairs(group(r, lives), int64(set.Epsilon), wanted, func(two []member) bool {
				return !r.Groups.Pairs(two[0].name, two[1].name) || yield(two)
			})
		case rules.All:
			if members := group(r, lives); len(members) > 0 {
				yield(members)
			}
		}
	}
}

func pairs(members []member, epsilon int64, wanted func(member) bool, yield func([]member) bool) {
	pair := make([]member, 2)
	laterWanted := slices.DeleteFunc(slices.Clone(members), func(m member) bool { return !wanted(m) })
	for i, a := range members {
		partners := laterWanted
		if wanted(a) {
			partners, laterWanted = members[i+1:], laterWanted[1:]
		}
		for _, b := range partners {
			if a.leaves && b.first > a.last+epsilon {
				break
			}
			if pair[0], pair[1] = a, b; !yield(pair) {
				return
			}
		}
	}
}
