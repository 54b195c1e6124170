package bytime

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Up to the sixth release, a change of rules could have a predicate go on under another order of its names. The index then kept
// the violation of the first order open. Now that the order does not count, the next verdict would end it, however much later.

// mostSought bounds the verdicts that are read for their ends. Those take well under a second.
const mostSought = 1 << 22

// forsaken is a stretch that may be one of those. changed is the date of the first change of rules since it began.
type forsaken struct {
	of      *predicate
	open    stretch
	changed int64
	// outdated says that a later violation of its members is open too.
	outdated bool
}

// EndForsaken follows Open, for such a release's checkpoint. It takes the dates of the changes of rules, oldest first.
// A stretch ends at the next verdict of its members. If that may have expired, or is not found, the change is the least that is known.
func (x *Index) EndForsaken(changes []int64) error {
	all := x.displaced
	x.displaced = nil
	for _, p := range x.predicates {
		if p.open.ordinal != 0 {
			all = append(all, forsaken{of: p, open: p.open})
		}
	}
	sought, from := map[identity][]forsaken{}, int64(past.Latest)
	for i := range all {
		f := &all[i]
		if next, _ := slices.BinarySearch(changes, f.open.From+1); next < len(changes) {
			f.changed, from = changes[next], min(from, changes[next])
			sought[f.of.id] = append(sought[f.of.id], *f)
		}
	}
	err := x.seekEnds(sought, from)
	for _, f := range all {
		if f.outdated && slices.Contains(sought[f.of.id], f) {
			x.endAt(f, f.changed)
		}
	}
	return err
}

// seekEnds ends those that a verdict from a time on has followed, and takes them off the list.
func (x *Index) seekEnds(sought map[identity][]forsaken, from int64) error {
	runs, err := x.Runs().In(past.Between(from, past.Latest))
	expired, _ := x.log.Bounds()
	read := 0
	for _, run := range runs {
		r := x.log.NewReader(max(run.After, expired), nil, nil)
		for more := true; more && err == nil && len(sought) > 0 && read < mostSought; {
			more, err = r.Replay(run.Last, func(v *verdict.Verdict) {
				read++
				x.key = appendIdentity(x.key[:0], v.Rule, v.Processes)
				if left, has := sought[identity(x.key)]; has && !v.Late() {
					id := identity(x.key)
					sought[id] = slices.DeleteFunc(left, func(f forsaken) bool { return x.endBy(f, v, expired) })
				}
			}, nil)
		}
	}
	return err
}

func (x *Index) endBy(f forsaken, v *verdict.Verdict, expired uint64) (ends bool) {
	if v.From < f.changed || !past.Ends(v, f.open.From) {
		return false
	}
	if f.open.ordinal > expired {
		f.changed = v.From
	}
	x.endAt(f, f.changed)
	return true
}

func (x *Index) endAt(f forsaken, end int64) {
	rule, processes := parseKey(f.of.key)
	f.of.open = f.open
	x.addTo(f.of, &verdict.Verdict{Predicate: &verdict.Predicate{Rule: rule, Processes: processes}, From: end, To: end, Ended: true}, false)
}
