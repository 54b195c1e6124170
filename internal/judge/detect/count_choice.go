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
	// fold, if set, stands for the witnesses that are no weightier than its own.
	fold *verdict.Verdict
	// items has the intervals among them, in the order of their starts. An item's ID is its index there and in near.
	items []antichain.Item
	// declared says that epsilon showed some item to be Early or to Last, and met which outcomes tests have had.
	declared bool
	met      [apart + 1]bool
	// stopped says that openers were left for the next turn, since the work had passed stopAt.
	stopAt  int
	stopped bool
}

// witness is some intervals in the order of the members, and what is known of them.
type witness struct {
	finding
	cites []cite
	// inForce says that all are open at the moment.
	inForce bool
}

// standard says which outcomes of a test each two intervals of a witness may have.
type standard struct {
	test   test
	allows func(outcome) bool
	// chains says that a witness may be left out if a chain of other intervals fails the test.
	chains bool
}

var (
	unrefuted   = standard{testOrder, func(o outcome) bool { return o != apart }, true}
	undoubted   = standard{testOrder, func(o outcome) bool { return o == proven || o == open }, false}
	certain     = standard{testOrder, func(o outcome) bool { return o == proven }, true}
	likely      = standard{testLikely, certain.allows, true}
	maybeLikely = standard{testLikely, unrefuted.allows, true}
	provable    = standard{testHope, func(o outcome) bool { return o == proven }, false}
	provenNow   = standard{testProof, func(o outcome) bool { return o == proven }, false}
	provenLater = standard{testProof, func(o outcome) bool { return o <= proofPending || o == open }, false}
)

// find returns some items that meet a standard and weigh need, or nil. They include the opener, if there is one.
func (k *choice) find(by standard, opener *antichain.Item, items []antichain.Item, need int64) []antichain.Item {
	s := antichain.Search{Need: need, Precedes: func(end, start int) bool {
		o := k.ask(question{by.test, k.near[end], k.near[start]})
		k.met[o] = true
		return !by.allows(o)
	}}
	defer func() { k.worker.work += s.Steps / scannedPerWork }()
	search := s.Pairwise
	if by.chains {
		search = s.Heaviest
	}
	if opener == nil {
		found, _ := search(items)
		return found
	}
	s.Need, s.Recent = need-opener.Weight, true
	switch by.test {
	case testLikely:
		items = k.beside(opener, items, s.Need, testEstimates)
	case testProof:
		items = s.Beside(*opener, k.beside(opener, items, s.Need, testHope), s.Need)
	case testHope:
		items = s.Beside(*opener, items, s.Need)
	}
	// Most pass a test of order, which may take walks, so only the chosen are tested with the opener.
	for {
		found, ok := search(items)
		if !ok {
			return nil
		}
		failed := slices.DeleteFunc(slices.Clone(found), func(item antichain.Item) bool { return s.Allows(item, *opener) })
		if len(failed) == 0 {
			return append(found, *opener)
		}
		items = slices.DeleteFunc(slices.Clone(items), func(item antichain.Item) bool { return slices.Contains(failed, item) })
	}
}

// beside is antichain.Search.Beside for a test that takes no walk.
func (k *choice) beside(opener *antichain.Item, items []antichain.Item, need int64, by test) []antichain.Item {
	s := antichain.Search{Precedes: func(end, start int) bool { return k.ask(question{by, k.near[end], k.near[start]}) != proven }}
	return s.Beside(*opener, items, need)
}

// best returns the weightiest witness among some items, or nil. One that may yet be proven
// comes before one that cannot, so that certainty does not depend on batching.
func (k *choice) best(opener *antichain.Item, items []antichain.Item) *witness {
	find := func(by standard) []antichain.Item { return k.find(by, opener, items, int64(k.worker.sweep.need)) }
	var found, better []antichain.Item
	switch {
	case k.wantsOnlyProof():
	case k.fold != nil:
		found = find(maybeLikely)
	default:
		if found = k.find(unrefuted, opener, k.markUnparted(items), int64(k.worker.sweep.need)); found == nil {
			return nil
		}
	}
	hopeless := find(provable) == nil
	if !hopeless {
		if better = find(provenNow); better == nil && (k.met[proofPending] || k.met[open]) {
			better = find(provenLater)
		}
	}
	if better == nil && found != nil && (k.met[relayLost] || k.met[relayPending] || k.met[nearMiss]) {
		better = find(undoubted)
	}
	switch {
	case better != nil:
		return k.judge(better, false, false)
	case found != nil:
		return k.judge(found, !slices.Contains(k.met[relayLost:apart], true), hopeless)
	}
	return nil
}

// inForce returns the weightiest witness whose intervals are all open at the moment.
func (k *choice) inForce() *witness {
	k.prepare()
	return k.best(nil, k.itemsInForce())
}

func (k *choice) itemsInForce() []antichain.Item {
	return slices.DeleteFunc(slices.Clone(k.items), func(item antichain.Item) bool { return item.End <= k.wide.moment })
}

// heldThroughChanges reports whether the intervals in force, though they make no witness, weigh enough when each that
// ended too soon or began too late counts for no more than the state that took its place. It is given what an unknown one weighs.
func (k *choice) heldThroughChanges(unknown int64) bool {
	s, r, items := &k.worker.sweep, k.wide.rule, k.itemsInForce()
	var absent int64
	if k.wide.sized() {
		absent = unknown
	}
	// weigh is for the time from an event until its next.
	weigh := func(e track.At) int64 {
		if next := e.Next(); e.Has(track.Unknown) || e.Class(&r.matcher) == wild || next.OK() && next.Has(track.Break) {
			return unknown
		}
		return r.weigh(e)
	}
	after := func(item antichain.Item) int64 {
		p := k.near[item.ID]
		switch c, m := p.cited, k.wide.members[p.member]; {
		case m.left() && c.end.Pos()+1 == m.stop:
			return absent
		case c.end == c.start:
		case c.end.Has(track.Opens):
			return weigh(c.end)
		case c.closed && !c.cut:
			return unknown
		}
		return 0
	}
	before := func(item antichain.Item) int64 {
		p := k.near[item.ID]
		if e := p.cited.start.Prev(); e.OK() && e.Pos() >= k.wide.members[p.member].first {
			return weigh(e)
		}
		return absent
	}
	if !slices.ContainsFunc(items, func(item antichain.Item) bool { return !item.Lasts && after(item) > 0 }) {
		return false
	}
	weights := make([]int64, len(items))
	for i, item := range items {
		weights[i] = item.Weight
	}
	for i, end := range items {
		for j := 0; j < len(items) && !end.Lasts; j++ {
			if start := items[j]; i != j && !start.Early && k.ask(question{testOrder, k.near[end.ID], k.near[start.ID]}) == apart {
				weights[i], weights[j] = min(weights[i], after(end)), min(weights[j], before(start))
			}
		}
	}
	lacking := int64(s.need)
	for i := 0; i < len(weights) && lacking > 0; i++ {
		lacking -= weights[i]
	}
	return lacking <= 0
}

// heldIfNotCutShort reports whether the intervals in force would make a witness, but for ends at which only a doubt of a clock has put them.
func (k *choice) heldIfNotCutShort() bool {
	items, found := k.itemsInForce(), false
	for i, item := range items {
		if !item.Lasts && k.near[item.ID].cited.cutShort() {
			items[i].Lasts, found = true, true
		}
	}
	return found && k.find(unrefuted, nil, items, int64(k.worker.sweep.need)) != nil
}

// cutShort reports whether the interval is known to go on past its end, to a reading that a partner's clock puts in doubt.
func (c *cite) cutShort() bool {
	next := c.end.Next()
	return c.closed && !c.cut && (c.end == c.from || !c.end.Has(track.Opens)) && next.OK() && !next.Has(track.Break|track.Bad|track.Stepped)
}

// leastOpeners are tried in each turn, however much it cost to list them.
const leastOpeners = 4

// openers yields each of some items that begins at the moment, with those before it that clocks do not part from it, if they may weigh need.
// Any number may, so it stops with the turn. It counts them in done, and passes over those that were, except for number again.
func (k *choice) openers(items []antichain.Item, need int64, done *int, again int) func(func(*antichain.Item, []antichain.Item) bool) {
	s := antichain.Search{Precedes: func(end, start int) bool {
		c := k.near[end].cited
		o, _ := k.wide.rule.byClocks(c, k.near[start].cited.start)
		return o == apart && !c.cut
	}}
	return func(yield func(*antichain.Item, []antichain.Item) bool) {
		for i, before := len(items)-1, *done; i >= 0 && k.near[items[i].ID].from == k.wide.moment; i-- {
			number := len(items) - i
			if number <= before && number != again {
				continue
			}
			if k.stopped = number > before+leastOpeners && k.worker.work > k.stopAt; k.stopped {
				return
			}
			if s.Need = need; !s.Reaches(items[:i+1]) {
				return
			}
			k.worker.work += i / sweptPerWork
			s.Need -= items[i].Weight
			if rest := s.Beside(items[i], items[:i], s.Need); s.Reaches(rest) && !yield(&items[i], rest) {
				return
			}
			*done = max(*done, number)
		}
	}
}

// opening returns the weightiest witness whose latest start is the moment, if some interval that is near has ended.
func (k *choice) opening() (best *witness) {
	if !slices.ContainsFunc(k.near, func(p *part) bool { return p.doubt == noDoubt && p.end <= k.wide.moment }) {
		return nil
	}
	k.prepare()
	tried, hopeless := &k.wide.count.tried, k.tooBriefToProve()
	for opener, rest := range k.openers(k.items, int64(k.worker.sweep.need), &tried.known, tried.fittest) {
		found := k.best(opener, rest)
		if found != nil && (found.outcome == proven || found.outcome == open || hopeless && found.outcome == possible) {
			return found
		}
		if hopeless && k.wantsOnlyProof() {
			return nil
		}
		if found != nil && (best == nil || found.outcome < best.outcome) {
			best, tried.fittest = found, len(k.items)-opener.ID
		}
	}
	return best
}

// wantsOnlyProof reports whether a violation stands, or a fold, beside which nothing else is news.
func (k *choice) wantsOnlyProof() bool {
	return k.wide.current.status == verdict.Violated || k.fold != nil && k.fold.Likelihood() != verdict.Unlikely
}

// tooBriefToProve reports whether each witness needs two intervals that took no time and in which no message came.
// Nothing can show that each of those ended after the other began.
func (k *choice) tooBriefToProve() bool {
	var heaviest int64
	rest := slices.DeleteFunc(slices.Clone(k.items), func(item antichain.Item) bool {
		c := k.near[item.ID].cited
		brief := c.closed && !c.cut && c.end.Pos() == c.start.Pos()+1 && c.end.Label() == c.start.Label() && c.peak == c.start.Point().Time && !c.end.Receives()
		if brief {
			heaviest = max(heaviest, item.Weight)
		}
		return brief
	})
	s := antichain.Search{Need: k.wide.rule.count.Need() - heaviest}
	return heaviest > 0 && !s.Reaches(rest)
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
		items, gravest = append(items, antichain.Item{ID: i, Owner: int(p.member), Weight: int64(p.most), Lasts: true, Early: true}), max(gravest, int64(p.doubt))
	}
	slices.SortStableFunc(items, func(a, b antichain.Item) int { return cmp.Compare(k.near[a.ID].from, k.near[b.ID].from) })
	for opener, rest := range k.openers(items, need, &k.wide.count.tried.doubted, 0) {
		if (!cut || opener.ID < len(k.items)) && k.find(unrefuted, opener, rest, need) != nil {
			return gravest
		}
	}
	return noDoubt
}
