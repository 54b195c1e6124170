package detect

import (
	"cmp"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/antichain"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// choice picks a count's witnesses among the parts that are near one moment.
type choice struct {
	wide   *wide
	worker *worker
	near   []*part
	// items has the intervals among them, in the order of their starts. An item's ID is its index there, in near and in cites.
	items []antichain.Item
	cites []cite
	// tested has the outcomes that took more than clocks, by end and start.
	tested map[[2]int]outcome
}

// prepare extends the intervals against the latest start, unless it has.
func (k *choice) prepare() {
	if k.tested != nil {
		return
	}
	w, h, s := k.wide, k.worker, &k.worker.sweep
	k.tested = map[[2]int]outcome{}
	slices.SortStableFunc(k.near, func(a, b *part) int {
		return cmp.Or(cmp.Compare(min(a.doubt, 0), min(b.doubt, 0)), cmp.Compare(a.from, b.from))
	})
	k.cites, k.items = h.cites[:0], make([]antichain.Item, 0, len(k.near))
	for i := 0; i < len(k.near) && k.near[i].doubt == noDoubt; i++ {
		p := k.near[i]
		c := cite{from: p.event, start: s.startOf(p), amongLive: s.live, passed: w.members[p.member].passed}
		for e := c.from.Next(); e.OK() && e.Label() <= w.moment && e.Label() < p.end; e = e.Next() {
			c.from = e
		}
		// The group's clocks agree at the moment, though a pair's own range might not say so.
		if p.end > c.from.Label() {
			c.good = c.from.Pos() + 1
		}
		k.cites = append(k.cites, c)
		k.items = append(k.items, antichain.Item{ID: i, Owner: int(p.member), Weight: w.rule.weigh(p.event), End: p.end})
	}
	if h.cites = k.cites; len(k.cites) == 0 {
		return
	}
	all := sumStarts(k.cites)
	for i := range k.cites {
		k.cites[i].extend(h, w.rule.epsilon, k.other(i).start, k.other(i).from)
		k.items[i].Lasts = all.passedBy(&k.cites[i], w.rule.epsilon) != unproven
	}
	h.work += len(k.cites)
}

// other returns the interval that starts last, apart from number i.
func (k *choice) other(i int) *cite {
	last := len(k.cites) - 1
	if i == last {
		last = max(last-1, 0)
	}
	return &k.cites[last]
}

// test judges one interval's end against another's start. A doubt passes with any.
func (k *choice) test(end, start int) outcome {
	h, r := k.worker, k.wide.rule
	if h.work++; start >= len(k.cites) {
		return proven
	}
	if o, how := r.byClocks(&k.cites[end], k.cites[start].start); o == apart && !k.cites[end].cut || o == proven && how == byBounds {
		return o
	}
	o, known := k.tested[[2]int{end, start}]
	if !known {
		two := [2]cite{k.cites[end], k.cites[start]}
		two[1].followsAll, two[1].cut = byBounds, false
		o = h.judgeAll(r, two[:], func(int) track.At { return k.other(end).from }).outcome
		k.tested[[2]int{end, start}] = o
	}
	return o
}

// standard says which outcomes each two intervals of a witness may have.
type standard func(outcome) bool

func isProven(o outcome) bool    { return o == proven }
func mayBeProven(o outcome) bool { return o <= proofPending || o == open }
func mayViolate(o outcome) bool  { return o <= possible || o == open }
func isUnrefuted(o outcome) bool { return o != apart }

type finder func(*antichain.Search, []antichain.Item) ([]antichain.Item, bool)

// find returns some items that meet a standard and weigh need, or nil. They include the opener, if there is one.
func (k *choice) find(by finder, meets standard, opener *antichain.Item, items []antichain.Item, need int64) []antichain.Item {
	s := antichain.Search{Need: need, Precedes: func(end, start int) bool { return !meets(k.test(end, start)) }}
	if opener != nil {
		s.Need, items = need-opener.Weight, s.Beside(*opener, items)
	}
	found, ok := by(&s, items)
	if k.worker.work += s.Steps / walkSteps; !ok {
		return nil
	}
	if opener != nil {
		found = append(found, *opener)
	}
	return found
}

// best returns the weightiest witness among some items, in the order of the members. One that
// may yet be proven comes before one that cannot, so that certainty does not depend on batching.
func (k *choice) best(opener *antichain.Item, items []antichain.Item) (cites []cite) {
	need := k.wide.rule.count.Need()
	var found []antichain.Item
	// Beside a violation that stands, only a proof is news.
	if k.wide.current.status != verdict.Violated {
		if found = k.find((*antichain.Search).Heaviest, isUnrefuted, opener, items, need); found == nil {
			return nil
		}
	}
	better := k.find((*antichain.Search).Pairwise, isProven, opener, items, need)
	if better == nil && k.met(proofPending, open) {
		better = k.find((*antichain.Search).Pairwise, mayBeProven, opener, items, need)
	}
	if better == nil && found != nil && k.met(relayLost, relayPending, nearMiss) {
		better = k.find((*antichain.Search).Pairwise, mayViolate, opener, items, need)
	}
	if better != nil {
		found = better
	}
	slices.SortFunc(found, func(a, b antichain.Item) int { return a.Owner - b.Owner })
	for _, item := range found {
		cites = append(cites, k.cites[item.ID])
	}
	return cites
}

// met reports whether any test has had one of these outcomes.
func (k *choice) met(outcomes ...outcome) bool {
	for _, o := range k.tested {
		if slices.Contains(outcomes, o) {
			return true
		}
	}
	return false
}

// inForce returns the weightiest witness whose intervals are all open at the moment.
func (k *choice) inForce() []cite {
	k.prepare()
	return k.best(nil, slices.DeleteFunc(slices.Clone(k.items), func(item antichain.Item) bool { return item.End <= k.wide.moment }))
}

// openers yields each of some items that begins at the moment, with those before it that clocks do not part from it, if they may weigh need.
func (k *choice) openers(items []antichain.Item, need int64) func(func(*antichain.Item, []antichain.Item) bool) {
	s := antichain.Search{Precedes: func(end, start int) bool {
		if start >= len(k.cites) || k.cites[end].cut {
			return false
		}
		o, _ := k.wide.rule.byClocks(&k.cites[end], k.cites[start].start)
		return o == apart
	}}
	return func(yield func(*antichain.Item, []antichain.Item) bool) {
		for i := len(items) - 1; i >= 0 && k.near[items[i].ID].from == k.wide.moment; i-- {
			if s.Need = need; !s.Reaches(items[:i+1]) {
				return
			}
			k.worker.work += i
			rest := s.Beside(items[i], items[:i])
			if s.Need -= items[i].Weight; s.Reaches(rest) && !yield(&items[i], rest) {
				return
			}
		}
	}
}

// opening returns the weightiest witness whose latest start is the moment, if some interval that is near has ended.
func (k *choice) opening() (best []cite) {
	w, least := k.wide, apart
	if !slices.ContainsFunc(k.near, func(p *part) bool { return p.doubt == noDoubt && p.end <= w.moment }) {
		return nil
	}
	k.prepare()
	for opener, rest := range k.openers(k.items, w.rule.count.Need()) {
		cites := k.best(opener, rest)
		if cites == nil {
			continue
		}
		o := k.worker.judgeAll(w.rule, cites, func(i int) track.At { return cites[(i+1)%len(cites)].from }).outcome
		if o == open {
			o = proofPending
		}
		if best == nil || o < least {
			best, least = cites, o
		}
		if o == proven {
			break
		}
	}
	return best
}

// doubtedOpening returns the gravest doubt of a witness that would begin at the moment if its doubtful
// members counted, or noDoubt. After a file was cut, only a new state makes one.
func (k *choice) doubtedOpening(cut bool) int64 {
	s, gravest := &k.worker.sweep, int64(noDoubt)
	if s.missing > 0 {
		gravest = doubtGap
	} else if !slices.ContainsFunc(k.near, func(p *part) bool { return p.doubt != noDoubt }) {
		return noDoubt
	}
	k.prepare()
	items, need := slices.Clone(k.items), k.wide.rule.count.Need()
	need -= int64(min(s.missing, float64(need)))
	for i := len(k.items); i < len(k.near); i++ {
		p := k.near[i]
		items, gravest = append(items, antichain.Item{ID: i, Owner: int(p.member), Weight: int64(p.most), Lasts: true}), max(gravest, int64(p.doubt))
	}
	slices.SortStableFunc(items, func(a, b antichain.Item) int { return cmp.Compare(k.near[a.ID].from, k.near[b.ID].from) })
	for opener, rest := range k.openers(items, need) {
		if (!cut || opener.ID < len(k.items)) && k.find((*antichain.Search).Heaviest, isUnrefuted, opener, rest, need) != nil {
			return gravest
		}
	}
	return noDoubt
}
