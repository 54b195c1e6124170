package core

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// Needs is the history that predicates may yet read of their own processes. Relays are not among them, or one
// dead process would keep everyone's. It is valid until the next call of the judge, and its methods may read History.
type Needs struct {
	judge *Judge
	// from has a label for each process.
	from []int64
}

// Needs takes time for each process and edge.
func (j *Judge) Needs() *Needs {
	n := &Needs{j, slices.Repeat([]int64{column.Dusk}, len(j.processes))}
	// Any process may be a member of a rule that is yet to begin.
	common := int64(column.Dusk)
	if len(j.coming) > 0 {
		common = j.coming[0].from
	}
	for _, r := range j.rules {
		if r.seating != nil {
			common = min(common, r.seating.version.from)
		}
		n.add(r)
	}
	common -= 4 * int64(j.current.set.Epsilon)
	for id := range n.from {
		n.from[id] = min(n.from[id], common)
	}
	return n
}

func (n *Needs) add(r *rule) {
	need := func(id int32, label int64) { n.from[id] = min(n.from[id], label) }
	for m := range r.Everyone {
		// Newcomers are judged only from a margin after what is kept.
		member := &r.Members[m]
		need(member.Process, member.Track.Watermark()-r.leastMargin())
	}
	r.pending(r.awaitsFrom(), func(m int32, label int64) { need(r.Members[m].Process, label-r.marginOf(r.Members[m].Track)) })
	r.kernel.Lines(func(s timeline.Status) {
		if s.Oldest == column.Dusk {
			return
		}
		if r.Over == rules.All {
			// Candidates may be queued behind a change of members, and so cite some that the predicate does not name yet.
			for m := range r.Everyone {
				need(r.Members[m].Process, s.Oldest-r.margin())
			}
			return
		}
		for _, name := range s.Predicate.Processes {
			if id, known := n.judge.ids[name]; known {
				need(id, s.Oldest-r.margin())
			}
		}
	})
}

// leastMargin is the least that is kept of a member before its next window. Over neighbours, a window that reaches
// further finds a gap, so little history will do. Other rules remember spells from window to window.
func (r *rule) leastMargin() int64 {
	if r.Lasts || r.Over != rules.Neighbours {
		return r.margin()
	}
	return 4 * int64(r.version.set.Epsilon)
}

// marginOf is more than the least, unless little is kept of the member at all.
func (r *rule) marginOf(t *column.Track) int64 {
	kept := t.Watermark() - max(t.KeptFrom(), min(t.Begin, t.Watermark()))
	return min(max(kept/8, r.leastMargin()), r.margin())
}

// awaitsFrom is the label from which it would judge a member that has not begun, or Dusk if it keeps nothing for those.
func (r *rule) awaitsFrom() int64 {
	if r.despairsIn > r.version.number {
		return column.Dusk
	}
	return r.expired
}

// pending gives the members that the rule has yet to search, and from where. Those that wait for a partner to begin get no less than the given label.
func (r *rule) pending(unbegun int64, visit func(member int32, label int64)) {
	r.kernel.Pending(func(m int32, label int64, waits bool) {
		if waits || label == column.Dawn {
			label = max(label, unbegun)
		}
		label = max(label, r.begins)
		if label < r.Until && !r.Vacant(m) {
			visit(m, label)
		}
	})
}

// Oldest visits the oldest event that History must keep of each process that has begun.
func (n *Needs) Oldest(visit func(stream event.Stream, seq uint64)) (err error) {
	defer column.Catch(&err)
	j := n.judge
	for id, label := range n.from {
		if j.watermarks[id] > column.Dawn {
			visit(j.workers[0].Reader.Needed(j.processes[id].track, label))
		}
	}
	return nil
}

// Laggard is a process whose events are waited for, and which so keeps those of others from expiring.
type Laggard struct {
	Name string
	// Watermark is its own, or Dawn. It is out of the way at Until, and level with those that wait for it at Level.
	Watermark, Until, Level int64
	// Relay says that it is no member of the predicates that wait.
	Relay bool
}

// sparse is a kernel in which a member has only some of the others as partners.
type sparse interface {
	Partners(member int32) iter.Seq[int32]
}

// claim is what some processes ask of their partners. The zero value asks nothing.
type claim struct {
	asks         bool
	until, level int64
	// behind is the watermark below which a partner is asked.
	behind int64
}

func (c claim) with(o claim) claim {
	if !c.asks || !o.asks {
		return cmp.Or(c, o)
	}
	return claim{true, max(c.until, o.until), max(c.level, o.level), max(c.behind, o.behind)}
}

// Laggards lists, by name, those that keep the selected events of some processes needed. With no selector, the
// processes have left, and it lists those that keep them from being forgotten.
func (n *Needs) Laggards(of []string, goes column.Selector) (_ []Laggard, err error) {
	defer column.Catch(&err)
	j, found := n.judge, map[string]Laggard{}
	add := func(name string, c claim, relay bool) {
		l := Laggard{name, j.Position(name).Watermark, c.until, max(c.level, c.until), relay}
		if known, again := found[name]; again {
			l.Until, l.Level, l.Relay = max(l.Until, known.Until), max(l.Level, known.Level), relay && known.Relay
		}
		found[name] = l
	}
	kept := map[int32]int64{}
	for _, name := range of {
		if id, known := j.ids[name]; known && j.watermarks[id] > column.Dawn {
			if kept[id] = column.Dusk; goes != nil {
				kept[id] = j.workers[0].Reader.KeptAfter(j.processes[id].track, goes)
			}
		}
	}
	for _, r := range j.rules {
		claims := j.claimsIn(r, kept)
		j.lagsIn(r, claims, func(m int32, c claim) { add(r.Members[m].Track.Name, c, false) })
		r.kernel.Lines(func(s timeline.Status) {
			var c claim
			for _, name := range s.Predicate.Processes {
				if id, known := j.ids[name]; known {
					c = c.with(claims[id])
				}
			}
			s.Line.Needs(func(need timeline.Need) {
				if c.asks && need.From < c.until {
					add(need.Stream.Process, c, true)
				}
			})
		})
	}
	return slices.SortedFunc(maps.Values(found), func(a, b Laggard) int { return cmp.Compare(a.Name, b.Name) }), nil
}

// Stalled returns a process as its own laggard, if its labels have not left the selected events behind.
func (n *Needs) Stalled(name string, goes column.Selector) (_ []Laggard, err error) {
	defer column.Catch(&err)
	j := n.judge
	t, margin := j.processes[j.ids[name]].track, 2*clock.MostReach(int64(j.current.set.Epsilon))
	if until := j.workers[0].Reader.KeptAfter(t, goes) + margin + 1; t.Watermark() < until {
		return []Laggard{{name, t.Watermark(), until, t.Watermark() + 2*margin, false}}, nil
	}
	return nil, nil
}

// claimsIn returns those of a rule's members, given the labels from which they are to be kept, or Dusk if not at all. Both are by process.
func (j *Judge) claimsIn(r *rule, kept map[int32]int64) map[int32]claim {
	claims := map[int32]claim{}
	for id, label := range kept {
		p, watermark := &j.processes[id], j.watermarks[id]
		if s := p.seatIn(r); s == nil || s.member == released {
			continue
		}
		// A page that ends at a label is needed for it, and a late member of a rule over all is searched from a length before.
		passed := label + 1
		if r.Over == rules.All && r.Lasts {
			passed += 2*r.Length + r.margin()
		}
		c := claim{true, passed + r.margin(), watermark, min(passed+r.marginOf(p.track), watermark-4*int64(r.version.set.Epsilon))}
		if label == column.Dusk {
			// Its partners must have published that time, which goes by whole seconds.
			c.until = watermark + 3*r.margin()
			c.behind = c.until
		}
		claims[id] = c
	}
	return claims
}

// lagsIn visits the members that are behind the claims of their partners.
func (j *Judge) lagsIn(r *rule, claims map[int32]claim, visit func(member int32, c claim)) {
	ask := func(m int32, c claim) {
		member := &r.Members[m]
		watermark, absence := j.watermarks[member.Process], member.Absent()
		switch {
		case !c.asks || watermark >= min(c.behind, r.Until):
		case watermark == column.Dawn && r.awaitsFrom() == column.Dusk:
		case absence == nil || watermark <= absence.Lo+4*int64(r.version.set.Epsilon):
			visit(m, c)
		}
	}
	graph, isSparse := r.kernel.(sparse)
	var all claim
	for id, c := range claims {
		if all = all.with(c); isSparse {
			for m := range graph.Partners(j.processes[id].seatIn(r).member) {
				ask(m, c)
			}
		}
	}
	for m := range r.Everyone {
		if !isSparse {
			ask(m, all)
		}
	}
}
