package counts

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/skewmon/skewmon/internal/base/antichain"
	"github.com/skewmon/skewmon/internal/judge/core/trial"
)

// A member may have any number of terms within the reach of a label, and each is a candidate. So that a burst does not
// cost as its square, only the newest few are active, and the rest are buried. A search that fails digs out those that
// pass the tests against its anchor. They are consecutive: if a spell ended too soon, so did all before it,
// and if it began too late, so did all after it. Buried terms that begin at the label have a candidate for each batch of as many.
const mostActive = 16

// buried returns a member's terms that are within the reach of the worker's label and not active, oldest first.
func (w *worker) buried(m int32) []term {
	row := w.rows[m][:max(len(w.rows[m])-mostActive, 0)]
	serves := func(i int) bool { return row[i].end >= w.at-w.meets() && w.aboveFloor(&row[i]) }
	if len(row) == 0 || !serves(len(row)-1) {
		return nil
	}
	return row[sort.Search(len(row), serves):]
}

// take adds a term to its member's row.
func (w *worker) take(t term) {
	row := w.rows[t.member]
	for t.heavier = len(row) - 1; t.heavier >= 0 && row[t.heavier].weight <= t.weight; {
		t.heavier = row[t.heavier].heavier
	}
	w.rows[t.member] = append(row, t)
}

func (w *worker) isBuried(t *term) bool {
	row := w.rows[t.member]
	return len(row) > mostActive && t.spell < row[len(row)-mostActive].spell
}

// burrows returns, for each member of some items that has buried terms, the item beside which those are read.
func (w *worker) burrows(items []*item) (newest []*item) {
	w.round++
	for _, x := range items {
		if w.chosenIn[x.member] != w.round && len(w.buried(x.member)) > 0 {
			newest, w.chosenIn[x.member] = append(newest, x), w.round
		}
	}
	return newest
}

// dig returns a buried term as an item.
func (c *court) dig(t term, beside *item) *item {
	x := &item{term: t, now: beside.now, good: beside.good, disputed: beside.disputed}
	c.rule.readItem(c.worker, x, c.at)
	return x
}

// appendBatches appends a candidate for each batch that some steps bury.
func appendBatches(findings []finding, steps []step, of sheet) []finding {
	for _, s := range steps {
		if s.kind == bursts {
			findings = append(findings, finding{From: s.at, Witness: witness{sheet: of, anchored: true, batch: s.doubt, burster: s.member}})
		}
	}
	return findings
}

// anchorsOf returns a candidate's: the active items that begin at its label, or else its batch of buried terms.
func (c *court) anchorsOf(w *witness, items, burrows []*item) (anchors []*item) {
	if w.batch == 0 {
		return slices.DeleteFunc(slices.Clone(items), func(x *item) bool { return x.start != c.at })
	}
	for _, beside := range burrows {
		if beside.member != w.burster {
			continue
		}
		row := c.rows[w.burster]
		row = row[sort.Search(len(row), func(i int) bool { return row[i].start >= c.at }):]
		for _, t := range row[min(int(w.batch-1)*mostActive, len(row)):min(int(w.batch)*mostActive, len(row))] {
			if c.isBuried(&t) && c.aboveFloor(&t) && c.pass.counts(&t, c.at) {
				anchors = append(anchors, c.dig(t, beside))
			}
		}
	}
	return anchors
}

// deepen returns some items with up to so many buried terms of each member, and whether that is all which may serve.
func (c *court) deepen(s *search, items, burrows []*item, most int) (_ []*item, all bool) {
	items, all = slices.Clone(items), true
	for _, beside := range burrows {
		terms := c.buried(beside.member)
		if s.anchor != nil {
			terms = c.besideAnchor(s, terms, beside)
		}
		all = all && len(terms) <= most
		for _, t := range c.heaviestOf(s, terms, most) {
			if c.pass.counts(&t, c.at) {
				items = append(items, c.dig(t, beside))
			}
		}
	}
	slices.SortStableFunc(items, func(a, b *item) int { return cmp.Compare(b.weight, a.weight) })
	return items, all
}

// besideAnchor returns those of a member's terms that may pass the tests against the anchor.
func (c *court) besideAnchor(s *search, terms []term, beside *item) []term {
	if beside.member == s.anchor.member {
		return nil
	}
	lasts := func(i int) bool { return !s.fails(s.lasted(c.dig(terms[i], beside), s.anchor)) }
	if !lasts(len(terms) - 1) {
		return nil
	}
	terms = terms[:sort.Search(len(terms), func(i int) bool { return s.fails(s.lasted(s.anchor, c.dig(terms[i], beside))) })]
	if len(terms) == 0 || !lasts(len(terms)-1) {
		return nil
	}
	return terms[sort.Search(len(terms)-1, lasts):]
}

// heaviestOf returns so many of a member's terms, and of equals the newest first.
func (c *court) heaviestOf(s *search, terms []term, most int) (kept []term) {
	if c.rule.Sum == "" {
		terms = terms[max(len(terms)-most, 0):]
	}
	c.Work.Hits += len(terms) / 8
	for _, t := range slices.Backward(terms) {
		switch {
		case !s.mayJoin(&t):
		case len(terms) <= most:
			kept = append(kept, t)
		case len(kept) < most || t.weight > kept[most-1].weight:
			place := sort.Search(len(kept), func(i int) bool { return kept[i].weight < t.weight })
			kept = slices.Insert(kept[:min(len(kept), most-1)], place, t)
		}
	}
	return kept
}

// searchDeep is searchBeside: among some items, then with a few buried terms of each member, and but for a proof with all.
func (c *court) searchDeep(s *search, items, burrows []*item) (choice []*item, result trial.Result) {
	choice, result = c.searchBeside(s, items)
	if choice != nil || len(burrows) == 0 {
		return choice, result
	}
	deeper, all := c.deepen(s, items, burrows, mostActive)
	if len(deeper) > len(items) {
		choice, result = c.searchBeside(s, deeper)
	}
	if s.keepBeside(deeper); choice != nil || all || s.least == trial.Proven || s.choose(s.items) == nil {
		return choice, result
	}
	deeper, _ = c.deepen(s, items, burrows, math.MaxInt)
	s.deep = true
	choice, result = c.searchBeside(s, deeper)
	s.deep = false
	return choice, result
}

// linkRows links each item of one member to the first of another's that it precedes. A flow for each link would cost as their square.
func (s *search) linkRows(order *antichain.Order, nodes []*item, ends, starts int32) {
	next := 0
	for _, x := range nodes {
		for ; x.member == ends && next < len(nodes); next++ {
			if y := nodes[next]; y.member == starts && s.fails(s.lasted(x, y)) {
				order.Link(x.node, y.node)
				break
			}
		}
	}
}

// withHeavierBuried adds to some items each buried term that began before the worker's label, and is heavier than all that have since.
func (c *court) withHeavierBuried(items []*item) []*item {
	burrows := c.burrows(items)
	for _, beside := range burrows {
		row := c.rows[beside.member]
		for i := len(row) - mostActive - 1; i >= 0 && row[i].end >= c.at-c.meets(); i-- {
			if t := &row[i]; t.start < c.at && c.pass.counts(t, c.at) {
				items, i = append(slices.Clip(items), c.dig(*t, beside)), t.heavier+1
			}
		}
	}
	if len(burrows) > 0 {
		slices.SortStableFunc(items, func(a, b *item) int { return cmp.Compare(b.weight, a.weight) })
	}
	return items
}
