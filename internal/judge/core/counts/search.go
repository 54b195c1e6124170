package counts

import (
	"cmp"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/base/antichain"
	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/trial"
)

// search looks among some items for a choice that weighs enough, and of which each two pass the tests well enough.
type search struct {
	*worker
	// items are in the order of preference. The anchor, if there is one, must be chosen, and no other item is its member's.
	items  []*item
	anchor *item
	need   int64
	least  trial.Kind
	// A patient search takes a pair whose result may yet change as good enough. Its caller then waits, so
	// what is chosen in the end does not depend on how the events were batched.
	patient bool
	// large groups are tested as sets, and not pair by pair.
	large bool
	// deep says that it has all of some members' bursts.
	deep bool
	// below has a bit for each kind of result that has kept a pair apart.
	below uint
}

func (s *search) fails(r trial.Result) bool {
	if r.Kind >= s.least || s.patient && !r.Need.Met() {
		return false
	}
	s.below |= 1 << r.Kind
	return true
}

// mayJoin reports whether a term may be chosen with the anchor. One that suffices alone is a witness of its own.
func (s *search) mayJoin(t *term) bool {
	return s.anchor == nil || t.member != s.anchor.member && t.weight < s.need
}

// keepBeside takes the anchor, and those of some items that may join it.
func (s *search) keepBeside(items []*item) {
	s.items = slices.DeleteFunc(slices.Clone(items), func(x *item) bool { return !s.mayJoin(&x.term) || s.missesAnchor(x) })
	if s.anchor != nil {
		s.items = append(s.items, s.anchor)
	}
	s.Work.Hits += len(items)
}

// missesAnchor reports whether clocks alone keep an item of a large group from the anchor. Doubt brings in hundreds
// that ended long before. The search would drop a few at a time, each after a walk that only tells how it fails.
func (s *search) missesAnchor(x *item) bool {
	if !s.large || s.anchor == nil {
		return false
	}
	early, near := s.Trial.EndedEarly(&x.interval, &s.anchor.interval)
	return early && (!near || s.fails(trial.Result{Kind: trial.NearMiss}))
}

// choose takes the anchor, and then each member's first item, until they weigh enough. It returns nil if they do not.
func (s *search) choose(items []*item) []*item {
	s.round++
	choice, need := make([]*item, 0, min(int64(len(items)), s.need)+1), s.need
	if s.anchor != nil {
		choice, need = append(choice, s.anchor), need-s.anchor.weight
	}
	for _, x := range items {
		if need > 0 && x != s.anchor && s.chosenIn[x.member] != s.round {
			choice, need, s.chosenIn[x.member] = append(choice, x), need-x.weight, s.round
		}
	}
	if need > 0 {
		return nil
	}
	for i := len(choice) - 1; i >= 0 && need < 0; i-- {
		// Unless the heaviest came first, some may be spare.
		if x := choice[i]; x != s.anchor && need+x.weight <= 0 {
			choice, need = slices.Delete(choice, i, i+1), need+x.weight
		}
	}
	return choice
}

// test returns the worst result of a choice's pairs, and some that fail if any does.
func (s *search) test(choice []*item) (worst trial.Result, failed []trial.Pair) {
	s.Work.Trials += len(choice)
	worst = trial.Result{Kind: trial.Proven}
	note := func(p trial.Pair, r trial.Result) (fails bool) {
		if fails = s.fails(r); fails {
			failed = append(failed, p)
		}
		if r.Worse(worst) {
			worst = r
		}
		return fails
	}
	if s.large {
		s.set.Try(s.intervalsOf(choice), note)
	}
	// Most choices fail since a spell ended before the anchor began, and that takes only a test for each.
	for i := 1; !s.large && i < len(choice) && choice[0] == s.anchor; i++ {
		if choice[i].end <= s.anchor.start {
			note(trial.Pair{End: i}, s.lasted(choice[i], s.anchor))
		}
	}
	if !s.large && len(failed) > 0 {
		return worst, failed
	}
	s.markOutlasting(choice)
	for i, x := range choice {
		for j := 0; j < len(choice) && (!s.large || x.disputed); j++ {
			if y := choice[j]; i != j {
				note(trial.Pair{End: i, Start: j}, s.lasted(x, y))
			}
		}
	}
	return worst, failed
}

// testHits is the work of reading an interval, or of testing two.
const testHits = 3

// markOutlasting notes the items that, by bounds, lasted until all had begun. Most do, and then need no test against each.
func (s *search) markOutlasting(items []*item) {
	if s.large || len(items) < fewItems || clock.Troubled(&s.hull, &s.hull, s.Trial.Epsilon) {
		return
	}
	s.round++
	s.starts.Reset()
	for _, y := range items {
		s.starts.Add(y.interval.Open.Time, y.interval.Open.Clock)
		y.beginsIn = s.round
	}
	for _, x := range items {
		if end := &x.interval.Close; s.starts.Precede(end.Time, end.Clock, s.Trial.Epsilon) == clock.ByBounds {
			x.outlastsIn = s.round
		}
	}
	s.Work.Hits += testHits * len(items)
}

// fewItems are tested sooner pair by pair.
const fewItems = 5

// lasted tests whether x lasted until y began. It remembers the results that took a walk.
func (w *worker) lasted(x, y *item) trial.Result {
	if x.outlastsIn != 0 && x.outlastsIn == y.beginsIn {
		w.Work.Hits++
		return trial.Result{Kind: trial.Proven}
	}
	w.Work.Hits += testHits
	if w.skewed(x, y) {
		return trial.Result{}
	}
	key := [4]int64{int64(x.member), x.spell, int64(y.member), y.spell}
	if r, known := w.walked[key]; known {
		w.Trial.Note(trial.Lack{Need: r.Need, Proves: r.Kind >= trial.Possible})
		return r
	}
	walks := w.Trial.Walker.Walks
	// Wide bounds bring in states of long ago, from which a proof would be a long walk, and of no use if they fail test 2.
	apart := y.interval.Closed && x.interval.Open.Time-y.interval.End > w.Trial.Epsilon
	r := w.Trial.Lasted(&x.interval, &y.interval, !apart)
	if w.Trial.Walker.Walks > walks {
		w.walked[key] = r
	}
	return r
}

// leastCut is Garg and Waldecker's search for an item of every member. It begins with each one's oldest. One that
// ended before another began did so before that member's later ones too, so it is dropped for good.
func (s *search) leastCut() ([]*item, trial.Result) {
	// Each member's are preferred newest first.
	items := slices.Clone(s.items)
	slices.Reverse(items)
	for {
		choice := s.choose(items)
		if choice == nil {
			return nil, trial.Result{}
		}
		worst, failed := s.test(choice)
		if len(failed) == 0 {
			return choice, worst
		}
		s.round++
		for _, p := range failed {
			if choice[p.End] == s.anchor {
				return nil, trial.Result{}
			}
			choice[p.End].droppedIn = s.round
		}
		items = slices.DeleteFunc(items, func(x *item) bool { return x.droppedIn == s.round })
	}
}

// heaviest finds a choice unless each has two items that a chain of failed tests leads between. Such chains are
// a partial order, whose heaviest antichain a maximum flow gives. A test may be dear, so only chosen items are tested.
func (s *search) heaviest() ([]*item, trial.Result) {
	var order *antichain.Order
	var nodes []*item
	linked := map[[2]int32]bool{}
	for choice := s.choose(s.items); choice != nil; {
		worst, failed := s.test(choice)
		if len(failed) == 0 {
			return choice, worst
		}
		if order == nil && s.dropAgainstAnchor(choice, failed) {
			choice = s.choose(s.items)
			continue
		}
		if order == nil {
			order, nodes = s.newOrder()
		}
		s.Work.Hits += testHits * len(nodes)
		for _, p := range failed {
			order.Link(choice[p.End].node, choice[p.Start].node)
			if rows := [2]int32{choice[p.End].member, choice[p.Start].member}; s.deep && !linked[rows] {
				linked[rows] = true
				s.linkRows(order, nodes, rows[0], rows[1])
			}
		}
		s.round++
		for _, node := range order.Heaviest() {
			nodes[node.ID].keptIn = s.round
		}
		if s.anchor != nil && s.anchor.keptIn != s.round {
			break
		}
		choice = s.choose(slices.DeleteFunc(slices.Clone(s.items), func(x *item) bool { return x.keptIn != s.round }))
	}
	return nil, trial.Result{}
}

// dropAgainstAnchor drops the items that have failed against the anchor, and reports whether any had. That needs no flow.
func (s *search) dropAgainstAnchor(choice []*item, failed []trial.Pair) bool {
	s.round++
	for _, p := range failed {
		if choice[p.Start] == s.anchor {
			choice[p.End].droppedIn = s.round
		}
	}
	before := len(s.items)
	if s.anchor != nil {
		s.items = slices.DeleteFunc(s.items, func(x *item) bool { return x.droppedIn == s.round })
	}
	return len(s.items) < before
}

// newOrder returns one in which each item precedes only its member's later ones, and the items by their IDs there.
func (s *search) newOrder() (*antichain.Order, []*item) {
	nodes := slices.SortedStableFunc(slices.Values(s.items), func(a, b *item) int { return cmp.Compare(a.spell, b.spell) })
	for i, x := range nodes {
		x.node = i
	}
	items := describe(nodes)
	if s.anchor != nil {
		items[s.anchor.node].Weight = math.MaxInt64 / 2
	}
	return antichain.NewOrder(items), nodes
}

func describe(items []*item) []antichain.Item {
	described := make([]antichain.Item, len(items))
	for i, x := range items {
		described[i] = antichain.Item{ID: i, Owner: int(x.member), Weight: x.weight, End: x.end}
	}
	return described
}

// pairwise finds a choice of which each two pass, where failing is no order: a short state may lie provenly inside
// two long ones that prove no overlap, and a clock may be skewed against only some. It branches on the items that are in the way.
func (s *search) pairwise() ([]*item, trial.Result) {
	if s.choose(s.items) == nil {
		return nil, trial.Result{}
	}
	s.markOutlasting(s.items)
	branching := antichain.Search{Need: s.need, Precedes: func(end, start int) bool { return s.fails(s.lasted(s.items[end], s.items[start])) }}
	items := describe(s.items)
	if s.anchor != nil {
		branching.Need -= s.anchor.weight
		items = branching.Beside(items[slices.Index(s.items, s.anchor)], items, branching.Need)
	}
	found, ok := branching.Pairwise(items)
	if !ok {
		return nil, trial.Result{}
	}
	slices.SortFunc(found, func(a, b antichain.Item) int { return a.ID - b.ID })
	choice := make([]*item, len(found))
	for i := range found {
		choice[i] = s.items[found[i].ID]
	}
	choice = s.choose(choice)
	worst, _ := s.test(choice)
	return choice, worst
}

func isDisputed(x *item) bool { return x.disputed }

// mostTrusted is how many of a large group's disputed members one search tries to side with.
const mostTrusted = 8

// despiteDisputes first leaves out the disputed members. A large group then leaves out the rivals of one at a time, since to branch would cost too much.
func (s *search) despiteDisputes() ([]*item, trial.Result) {
	items := s.items
	if s.anchor == nil || !s.anchor.disputed {
		s.items = slices.DeleteFunc(slices.Clone(items), isDisputed)
		if choice, result := s.heaviest(); choice != nil {
			return choice, result
		}
	}
	s.items = items
	if !s.large {
		return s.pairwise()
	}
	disputed := slices.DeleteFunc(slices.Clone(items), func(x *item) bool { return !x.disputed })
	if s.anchor != nil && s.anchor.disputed {
		disputed = []*item{s.anchor}
	}
	for _, trusted := range disputed[:min(len(disputed), mostTrusted)] {
		s.items = slices.DeleteFunc(slices.Clone(items), func(x *item) bool { return x != s.anchor && s.skewed(x, trusted) })
		if choice, result := s.heaviest(); choice != nil {
			return choice, result
		}
	}
	return nil, trial.Result{}
}

// skewed reports whether a dispute keeps two items apart.
func (w *worker) skewed(x, y *item) bool {
	return (x.disputed || y.disputed) && clock.Skewed(x.now, y.now, w.Trial.Epsilon)
}
