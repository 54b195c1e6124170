package pairs

import (
	"cmp"
	"maps"
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
)

func (r *pairRule) Visit(c *serial.Codec) {
	r.Roster.Visit(c)
	r.due.Visit(c)
	for _, edges := range r.edges {
		for i := range edges {
			r.saveEdge(c, &edges[i])
		}
	}
}

func (r *pairRule) saveEdge(c *serial.Codec, e *edge) {
	serial.Ints(c, &e.declared, &e.reach)
	serial.Optional(c, &e.line, func(l *timeline.Line[pair]) {
		l.Visit(c, r.Env.Reader(), e.predicate, func(w *pair) {
			serial.Ints(c, &w.a, &w.b)
			c.Bools(&w.partnerFirst)
		})
		e.busy, e.waits, e.wait = l.Busy(), l.Waits(), l.Wait()
	})
}

func (r *groupRule) Visit(c *serial.Codec) {
	r.Roster.Visit(c)
	r.front.Visit(c)
	serial.Ints(c, &r.declared)
	keys := slices.SortedFunc(maps.Keys(r.live), compareKeys)
	r.busy = r.busy[:0]
	serial.Slice(c, &keys, func(key *[2]int32) {
		if serial.Ints(c, &key[0], &key[1]); c.Reading() {
			e, _ := r.edgeInGroup(key[0], key[1])
			e.predicate, r.live[*key] = r.named(key[0], &e), &e
		}
		if r.saveEdge(c, r.live[*key]); r.live[*key].busy {
			r.busy = append(r.busy, *key)
		}
	})
}

func compareKeys(a, b [2]int32) int { return cmp.Or(cmp.Compare(a[0], b[0]), cmp.Compare(a[1], b[1])) }
