package bytime

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/standing"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/spool"
)

// Runs finds verdicts by the time that they show. It stays good while the index grows.
type Runs struct {
	spool *spool.Spool
	roots []node
	// Last is the ordinal of the newest verdict that it knows.
	Last uint64
}

// Runs returns those so far.
func (x *Index) Runs() Runs { return Runs{x.spool, append(x.runs.roots(), x.open), x.open.Last} }

// In lists, in order, the runs in which a kept verdict's past.Extent may meet a period.
func (r Runs) In(p past.Period) (runs []Run, _ error) {
	err := walk(r.spool, r.roots, p, func(n *node) (deeper bool, _ error) {
		switch last := len(runs) - 1; {
		case !n.leaf() && !n.Within(p):
			return true, nil
		case last >= 0 && runs[last].Last == n.After:
			runs[last].Last = n.Last
		default:
			runs = append(runs, n.Run)
		}
		return false, nil
	})
	return runs, err
}

// Scope is what a reader wants of a shard.
type Scope struct {
	// Counts selects predicates. Inherited says that the verdicts in question are an ancestor's.
	Counts func(rule string, processes []string, inherited bool) bool
	// Inherited is the last ordinal of those.
	Inherited uint64
	Frontiers []standing.Frontier
	// Slews are the times in which the cluster's ran slow.
	Slews []event.Range
	// Summed holds any period that is to be reported.
	Summed past.Period
	// Pace is called between short spells of work. Its error ends the work.
	Pace func() error
}

// View is the index as it was at one entry. It may be used without the writer's lock.
type View struct {
	Runs
	Scope
	// Expired is the time of the verdicts up to ordinal expired.
	Expired past.Period
	expired uint64

	// index is a copy of what is in memory, and long and pages lead to the rest.
	index *Index
	pages [tiers][]node
}

// View takes a time that grows with the predicates that were lately violated or uncertain.
// Its Last is the log's newest verdict, as of which the frontiers must be.
func (x *Index) View(scope Scope) *View {
	v := &View{Runs: Runs{spool: x.spool, roots: x.runs.roots()}, Scope: scope, Expired: x.Expired()}
	v.expired, v.Last = x.log.Bounds()
	v.index = &Index{log: x.log, open: x.open, long: x.long.snapshot(), repeats: x.repeats.snapshot(), shard: x.shard, covered: x.covered}
	v.index.forgotten, v.index.forgottenPairs, v.index.shed = x.forgotten, x.forgottenPairs, x.shed
	v.index.dropped.sweeps = tree{[][]node{x.dropped.sweeps.roots()}}
	predicates := make([]predicate, len(x.predicates))
	for i, p := range x.predicates {
		predicates[i] = *p
		predicates[i].coverage, predicates[i].spans, predicates[i].most = p.coverage.clone(), p.spans.clone(), slices.Clone(p.most)
		v.index.predicates = append(v.index.predicates, &predicates[i])
	}
	for tier, t := range x.totals {
		v.pages[tier], v.index.totals[tier] = t.pages.roots(), totals{spool: t.spool, lost: t.lost}
		var copied []row
		for i := range predicates {
			own, before := &predicates[i].rows[tier], len(copied)
			for _, r := range own.list {
				if r.Meets(scope.Summed) {
					copied = append(slices.Grow(copied, t.unwritten-len(copied)), r)
				}
			}
			own.list = slices.Clip(copied[before:])
		}
	}
	return v
}

// Complete takes in the verdicts up to Last that the index had yet to follow. It must precede any other use.
func (v *View) Complete() error {
	x := v.index
	x.reader, x.byKey = x.log.NewReader(x.open.Last, nil, nil), make(map[identity]*predicate, len(x.predicates))
	for _, p := range x.predicates {
		if twin := x.byKey[p.id]; twin == nil || twin.open.ordinal <= p.open.ordinal {
			x.byKey[p.id] = p
		}
	}
	err := x.Follow(v.Last)
	for _, p := range x.predicates {
		if p.newest.Meets(v.Summed) {
			x.settle(p)
		}
	}
	v.roots = append(v.roots, x.open)
	return err
}

// ErrOvertaken says that verdicts expired while they were read. A new view will tell.
var ErrOvertaken = errors.New("the verdicts expired while they were read")

func (v *View) counts(key string, ordinal uint64) bool {
	rule, processes := parseKey(key)
	return v.Counts(rule, processes, ordinal <= v.Inherited)
}

// eachOpen passes on the stretches that no verdict has ended, as far as they are decided.
func (v *View) eachOpen(visit func(key string, s stretch, ongoing bool)) {
	seen := map[*predicate]bool{}
	var id []byte
	for i := range v.Frontiers {
		f := &v.Frontiers[i]
		id = appendIdentity(id[:0], f.Rule, f.Processes)
		if p := v.index.byKey[identity(id)]; p != nil && p.open.ordinal != 0 && !seen[p] {
			seen[p] = true
			s := p.open
			s.end(f.ViolatedTo, f.Held)
			visit(p.key, s, f.Ongoing)
		}
	}
}

// eachLong passes on the long stretches that have ended, and meet a period.
func (v *View) eachLong(p past.Period, visit func(key string, s stretch)) error {
	return v.index.long.each(v.spool, p, v.Pace, func(key []byte, r *varint.Reader) {
		s := readStretch(r)
		if s.extent().Meets(p) {
			visit(string(key), s)
		}
	})
}

// replayed is a predicate whose verdicts are read again, and their sums in a period.
type replayed struct {
	key    string
	open   stretch
	within past.Period
	sums   past.Sums
	// counted, if set, is time to leave out.
	counted *spans
	// most gathers that column's time in place of sums, so that none counts twice.
	most periods
	// own and inherited say whether such verdicts count.
	own, inherited bool
}

func (r *replayed) add(c past.Column, at, amount int64) {
	if past.Instant(at).Within(r.within) {
		r.sums[c] += amount
	}
}

func (r *replayed) cover(c past.Column, p past.Period) {
	if p = p.Clip(r.within); c == past.ViolatedMost {
		r.most = r.most.with(p)
		return
	}
	r.sums[c] += p.Length() - r.counted.within(c, p)
}

// replays holds the predicates of one replay.
type replays struct {
	*View
	within past.Period
	part   *Part
	byKey  map[identity]*replayed
	// byAddress spares most verdicts the making of a key.
	byAddress map[*verdict.Predicate]*replayed
}

// find returns nil for a predicate that is not wanted.
func (all *replays) find(of *verdict.Predicate) *replayed {
	r, known := all.byAddress[of]
	if known {
		return r
	}
	if len(all.byAddress) == mostRecent {
		if clear(all.byAddress); all.part == nil {
			maps.DeleteFunc(all.byKey, func(_ identity, r *replayed) bool { return r.open.ordinal == 0 })
		}
	}
	id := identity(appendIdentity(nil, of.Rule, of.Processes))
	if r = all.byKey[id]; r == nil && all.part.has(string(id)) {
		key := string(appendKey(nil, of.Rule, of.Processes))
		if own, inherited := all.counts(key, all.Inherited+1), all.counts(key, 0); own || inherited {
			r = &replayed{key: key, within: all.within, own: own, inherited: inherited}
			if all.byKey[id] = r; all.part != nil {
				fit(all.part, all.byKey)
			}
		}
	}
	all.byAddress[of] = r
	return r
}

// replay reads the verdicts around a period again. It sums up all in that period but the listed and the open
// stretches, and passes on the others. Spans count in full, even where they repeat others.
// Each, unless it is nil, gets the verdicts that count. It takes only the predicates of a part. With none it takes all, and keeps no sums.
func (v *View) replay(p past.Period, part *Part, short func(key string, s stretch), each func(key string, next *verdict.Verdict)) (map[identity]*replayed, error) {
	around := past.Between(p.From-longStretch, p.To+longStretch)
	all := replays{View: v, within: p, part: part, byKey: map[identity]*replayed{}, byAddress: map[*verdict.Predicate]*replayed{}}
	counts := func(r *replayed, ordinal uint64) bool { return r.own && ordinal > v.Inherited || r.inherited }
	return all.byKey, v.read(around, func(next *verdict.Verdict, ordinal uint64) {
		// A stretch whose next verdict is not read comes out long, and so is passed over.
		if next.From >= around.To || next.From < around.From && !past.Extent(next).Meets(around) {
			return
		}
		r, late := all.find(next.Predicate), past.Late(next)
		if r == nil {
			return
		}
		if counts(r, ordinal) {
			count(r, next, late)
			r.cover(spanOf(next, late))
			if each != nil {
				each(r.key, next)
			}
		}
		if s := r.open.relievedBy(next, late); s.ordinal != 0 && !s.long() && counts(r, s.ordinal) {
			short(r.key, s)
		}
		var ended stretch
		r.open.follow(next, ordinal, late, &ended)
		if ended.ordinal != 0 && !ended.long() && (!late || !ofGroup(next)) && counts(r, ended.ordinal) {
			ended.count(r)
			short(r.key, ended)
		}
	})
}

// read passes on the verdicts of the runs that meet a period, except for the spans of quiet pairs.
func (v *View) read(p past.Period, emit func(_ *verdict.Verdict, ordinal uint64)) error {
	runs, err := v.In(p)
	for i := 0; i < len(runs) && err == nil; i++ {
		r := v.index.log.NewReader(max(runs[i].After, v.expired), nil, nil)
		for more := true; more && err == nil; {
			more, err = r.Replay(runs[i].Last, func(next *verdict.Verdict) { emit(next, r.After()) }, nil)
			err = cmp.Or(err, v.Pace())
		}
	}
	return cmp.Or(v.checkKept(), err)
}

// checkKept fails if anything has expired since the view was taken, since a walk passes over what has.
func (v *View) checkKept() error {
	if expired, _ := v.index.log.Bounds(); expired != v.expired {
		return ErrOvertaken
	}
	return nil
}

// holes returns what a period lacks. WantsClear says that a clear span counts only once it is published.
func (v *View) holes(p past.Period, wantsClear bool) past.Holes {
	holes := past.Holes{Expired: v.Expired.Clip(p)}
	for i := range v.Frontiers {
		switch f := &v.Frontiers[i]; {
		case !f.Unpublished.Meets(p) || !v.Counts(f.Rule, f.Processes, false):
		case wantsClear:
			holes.Await(f.Unpublished.Clip(p))
		default:
			holes.Await(f.Undecided.Clip(p))
		}
	}
	return holes
}

// Lasting returns the ordinals of the kept violations that began before a period and last into it, or may yet, and the period's holes.
func (v *View) Lasting(p past.Period, wantsClear bool) (ordinals []uint64, holes past.Holes, err error) {
	holes = v.holes(p, wantsClear)
	take := func(s stretch) {
		switch {
		case s.From > p.From || s.To <= p.From:
			// Only a fold's stretch begins later than its verdict does.
		case s.ordinal <= v.expired:
			holes.Expired = holes.Expired.Join(s.Clip(p))
		default:
			if ordinals = append(ordinals, s.ordinal); s.proof != 0 {
				ordinals = append(ordinals, s.proof)
			}
		}
	}
	takeIfCounted := func(key string, s stretch) {
		if v.counts(key, s.ordinal) {
			take(s)
		}
	}
	v.eachOpen(func(key string, s stretch, ongoing bool) {
		if ongoing {
			s.To = past.Latest
		}
		takeIfCounted(key, s)
	})
	if err = v.eachLong(past.Instant(p.From), takeIfCounted); err == nil {
		_, err = v.replay(past.Instant(p.From), nil, func(_ string, s stretch) { take(s) }, nil)
	}
	slices.Sort(ordinals)
	return slices.Compact(ordinals), holes, err
}
