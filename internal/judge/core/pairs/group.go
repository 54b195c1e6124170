package pairs

import (
	"maps"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// groupPatience is how long a large group waits for a silent member.
const groupPatience = 2 * time.Second

// groupRule is a rule over the pairs of a large group. Its members move together, and one hash join
// over all of them says which pairs to visit. The visits are those of any pair rule.
//
// A member that has a debt, a gap, a Wild state or a doubtful clock is visited with every other.
type groupRule struct {
	*pairRule
	front    kernel.Mark
	declared int64
	// live has the edges whose lines are not idle, by owner and partner.
	live map[[2]int32]*edge
	// busy lists those that must be visited in the next step.
	busy  [][2]int32
	quiet *verdict.GroupClear

	views   []column.View
	calm    []int32
	heads   []int32
	entries []groupEntry
	visits  [][2]int32
}

// groupEntry is a spell in a chain of its class. next is an index plus one.
type groupEntry struct {
	start, end   int64
	member, next int32
}

func newGroupRule(pairs *pairRule) *groupRule {
	return &groupRule{pairRule: pairs, front: kernel.Mark{Old: column.Dawn, New: column.Dawn}, declared: column.Dawn, live: map[[2]int32]*edge{}, heads: make([]int32, 1<<16)}
}

func (r *groupRule) Admit(process int32, t *column.Track, slot int) kernel.Seat {
	r.views = append(r.views, column.View{})
	return r.Roster.Admit(process, t, slot)
}

func (r *groupRule) Plan(chunks []int32) ([]int32, bool) {
	return append(chunks, 0), r.MoveFront(&r.front, groupPatience)
}

func (r *groupRule) Run(shared *kernel.Worker, _ int32) {
	w := kernel.Scratch(shared, newWorker)
	from, to := r.front.Old, r.front.New
	r.visits, r.calm = r.visits[:0], r.calm[:0]
	for m := range r.Everyone {
		switch mark := &r.Marks[m]; {
		case max(mark.Old, mark.Begin) >= mark.New:
		case max(mark.Old, mark.Begin) >= from && mark.New == to && to < mark.Limit:
			r.calm = append(r.calm, m)
		default:
			r.visitAll(m)
		}
	}
	if len(r.calm) > 0 {
		r.joinCalm(w, from, to)
	}
	second := timeline.Second(to) > from
	if r.visits, r.busy = append(r.visits, r.busy...), r.busy[:0]; second {
		r.visits = slices.AppendSeq(r.visits, maps.Keys(r.live))
	}
	slices.SortFunc(r.visits, compareKeys)
	r.visits = slices.Compact(r.visits)
	for _, key := range r.visits {
		r.visitPair(w, key)
	}
	if second && len(r.calm) > 1 {
		r.noteQuiet(timeline.Second(from), timeline.Second(to))
	}
}

func (r *groupRule) visitAll(m int32) {
	for other := range r.Everyone {
		if other != m {
			r.visits = append(r.visits, [2]int32{min(m, other), max(m, other)})
		}
	}
}

func (r *groupRule) visitPair(w *worker, key [2]int32) {
	e := r.live[key]
	if e == nil {
		fresh, ok := r.edgeInGroup(key[0], key[1])
		if fresh.declared, e = r.declared, &fresh; !ok {
			return
		}
	}
	e.declared = max(e.declared, r.declared)
	w.beginOwner()
	if r.visit(w, key[0], e); e.line == nil {
		delete(r.live, key)
	} else if r.live[key] = e; e.busy {
		r.busy = append(r.busy, key)
	}
}

// joinCalm keeps in r.calm the members that nothing is wrong with, and lists their pairs whose classes meet in the window.
func (r *groupRule) joinCalm(w *worker, from, to int64) {
	hull, reach := r.ViewAll(w.Worker, r.calm, r.views, from, to)
	if !clock.Confirmed(&hull, &hull, w.Trial.Epsilon) {
		r.declared = to
	}
	hulls, suspect := make([]*clock.Hull, len(r.calm)), map[int32]bool{}
	for i, m := range r.calm {
		hulls[i] = r.views[m].Hull
	}
	for _, i := range clock.Suspects(hulls, w.Trial.Epsilon) {
		suspect[r.calm[i]] = true
	}
	r.calm = slices.DeleteFunc(r.calm, func(m int32) bool {
		v := &r.views[m]
		troubled := v.Wild || v.GapUntil > max(from, r.Marks[m].Begin) || suspect[m]
		if troubled {
			r.visitAll(m)
		}
		return troubled
	})
	r.entries = r.entries[:0]
	for _, m := range r.calm {
		v := &r.views[m]
		for i, end := v.Between(from-reach, to); i < end; i++ {
			if v.Classes[i] == rules.Never {
				continue
			}
			head, start, stop := &r.heads[v.Classes[i]], v.Starts[i], v.Starts[i+1]
			for link := *head; link != 0; link = r.entries[link-1].next {
				other := &r.entries[link-1]
				if later := max(start, other.start); later-min(stop, other.end) <= reach && later >= from && other.member != m {
					r.visits = append(r.visits, [2]int32{other.member, m})
				}
			}
			r.entries = append(r.entries, groupEntry{start, stop, m, *head})
			*head = int32(len(r.entries))
		}
	}
	clear(r.heads)
}

func (r *groupRule) noteQuiet(from, to int64) {
	r.quiet = &verdict.GroupClear{Rule: r.Name, Epsilon: r.Env.Rules.Epsilon, AllBut: true, Owned: []bool{true}, Places: 1, Whole: true}
	places := map[int32]int32{}
	for _, m := range r.calm {
		places[m] = int32(len(places))
		member := verdict.Member{Name: r.Members[m].Track.Name, Since: r.Marks[m].Begin, End: column.Dusk, Settled: column.Dusk, From: from, To: to, MeasuredFrom: r.declared}
		r.quiet.Members = append(r.quiet.Members, member)
	}
	for _, key := range r.visits {
		a, calm := places[key[0]]
		if b, alsoCalm := places[key[1]]; calm && alsoCalm {
			r.quiet.Pairs = append(r.quiet.Pairs, [2]int32{a, b})
		}
	}
}

func (r *groupRule) Commit() {
	if r.quiet != nil && r.Env.EmitGroup != nil {
		r.Env.EmitGroup(r.quiet)
	}
	r.front.Old, r.quiet = r.front.New, nil
	r.Roster.Commit()
}
