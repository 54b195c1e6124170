// Package bytime finds a shard's verdicts by time, and keeps their totals for each minute.
//
// Its state is a pure function of the verdicts and of the calls to its methods, so it is the same on every replica.
package bytime

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/prefetch"
	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/spool"
	"github.com/skewmon/skewmon/internal/store/shard/verdictlog"
)

// A run has up to runVerdicts, which is about a block of the log.
const runVerdicts = 2048

// Index follows a verdict log. It is not safe for concurrent use.
type Index struct {
	log    *verdictlog.Log
	reader *verdictlog.Reader
	// spool is the log's, so that what is kept about verdicts expires with them. A view's copy has none, and writes nothing.
	spool *spool.Spool
	// runs says which time each run of verdicts covers. open is the newest, and has so many.
	runs     tree
	open     node
	verdicts int
	// long has the long stretches, and repeats the parts of spans that did not count.
	long, repeats listing
	// covered is the time of all verdicts so far. marks holds what it was at the ordinals up to which they can expire.
	covered past.Period
	marks   []node

	// predicates holds those that have an open stretch, or totals that are not in the spool, oldest first.
	predicates []*predicate
	byKey      map[identity]*predicate
	key        []byte
	// recent is by the log's slots. It spares most verdicts the making of a key.
	recent  []named
	counter counter
	totals  [tiers]totals
	// forgotten spans the coverages that were dropped.
	forgotten past.Period
	// forgottenPairs says how far the violations reach of the pairs that were dropped.
	forgottenPairs violatedEnds
	dropped        dropped
	// shed has the pairs that Shed has dropped since the last sweep of Tick, and since the one before. They are not yet among those.
	shed [2]shedPairs
	// displaced is for EndForsaken.
	displaced []forsaken
	// shard is the one that counts from now on.
	shard int
}

// The length of Index.recent follows the number of predicates, up to this.
const mostRecent = 1 << 16

type named struct {
	name *verdict.Predicate
	*predicate
	late bool
}

type predicate struct {
	active
	key  string
	id   identity
	rows [tiers]rows
}

// active is the part of a predicate that most verdicts touch.
type active struct {
	open stretch
	// most is the newest time that counts as that. A pair's is in mostRoom.
	most     periods
	mostRoom [pairsMostPeriods + 1]past.Period
	// newest is the fine slot that was last counted in, and is in neither tier yet.
	newest row
	// coverage is nil unless it is a group's.
	coverage *coverage
	// spans is nil until it has counted time that may come again.
	spans *spans
	pair  pairMemory
}

// counter is the tally of one predicate.
type counter struct {
	*Index
	*predicate
}

func (t *counter) add(c past.Column, at, amount int64) {
	if amount == 0 {
		return
	}
	if !past.Instant(at).Within(t.newest.Period) {
		t.settle(t.predicate)
		from := floor(at, grains[fine])
		t.newest.Period = past.Period{From: from, To: from + grains[fine]}
	}
	t.newest.Sums[c] += amount
}

func (t *counter) cover(c past.Column, p past.Period) {
	if c == past.ViolatedMost && !p.Empty() {
		t.coverMost(p)
	} else {
		t.coverAll(c, p)
	}
}

func (t *counter) coverAll(c past.Column, p past.Period) {
	if p.Within(t.newest.Period) || p.Empty() {
		t.newest.Sums[c] += p.Length()
		return
	}
	head, whole, tail := cut(p, grains[fine])
	t.add(c, head.From, head.Length())
	t.inTiers(t.predicate, whole, func(all *rows) { all.cover(c, whole) })
	t.add(c, tail.From, tail.Length())
}

// settle moves a predicate's newest slot to its rows.
func (x *Index) settle(p *predicate) {
	x.inTiers(p, p.newest.Period, func(all *rows) {
		for c, amount := range p.newest.Sums {
			all.add(past.Column(c), p.newest.From, amount)
		}
	})
	p.newest = row{}
}

// inTiers counts something of a period in each tier that is kept.
func (x *Index) inTiers(p *predicate, of past.Period, count func(*rows)) {
	for tier := 0; tier < tiers && !of.Empty(); tier++ {
		t, before := &x.totals[tier], len(p.rows[tier].list)
		if tier == fine && len(x.predicates) > pageNames {
			// So many predicates have few verdicts each, and fine rows would be no quicker to read.
			t.lost = t.lost.Join(of)
			continue
		}
		count(&p.rows[tier])
		t.unwritten += len(p.rows[tier].list) - before
	}
}

// droppedKey is no predicate's. It marks the dropped ones in a checkpoint's list, since the fifth release's has none.
const droppedKey = ""

// Open starts from what Checkpoint wrote, or, if r is empty, from nothing. The totals need a spool to themselves.
func Open(log *verdictlog.Log, verdicts, totals *spool.Spool, r *varint.Reader) *Index {
	x := &Index{log: log, spool: verdicts, byKey: map[identity]*predicate{}}
	x.runs, x.open, x.verdicts = readTree(r), node{Period: readPeriod(r), Run: Run{r.Uint(), r.Uint()}}, int(r.Uint())
	x.long, x.repeats, x.forgotten = readListing(r), readListing(r), readPeriod(r)
	x.forgottenPairs, x.covered, x.marks = readViolatedEnds(r), readPeriod(r), readNodes(r)
	for range r.Count() {
		key := r.Text()
		if key == droppedKey {
			x.dropped.sweeps = readTree(r)
			continue
		}
		if key == shedKey {
			x.readShed(r)
			continue
		}
		twin := x.byKey[identityOf(key)]
		p := x.enter(key)
		p.open, p.newest = readStretch(r), row{readPeriod(r), readSums(r, r.Byte())}
		p.coverage, p.spans, p.pair = readCoverage(r), readSpans(r), readPairMemory(r)
		p.most = append(p.most, readPeriods(r)...)
		for tier := range tiers {
			p.rows[tier].read(r, 0)
			x.totals[tier].unwritten += len(p.rows[tier].list)
		}
		// Up to the sixth release, each order of the names had its own. The one with the newer violation goes on.
		if twin != nil && twin.open.ordinal > p.open.ordinal {
			x.byKey[p.id], twin = twin, p
		}
		if twin != nil && twin.open.ordinal != 0 {
			x.displaced, twin.open = append(x.displaced, forsaken{of: twin, open: twin.open, outdated: true}), stretch{}
		}
	}
	x.shard, x.totals[fine].tier = int(r.Uint()), fine
	x.totals[minutes].read(totals, r)
	x.totals[fine].read(verdicts, r)
	x.reader = log.NewReader(x.open.Last, nil, nil)
	x.reader.Foresee = x.foresee
	return x
}

// Checkpoint appends the state that is not in the spools.
func (x *Index) Checkpoint(b []byte) []byte {
	b = varint.AppendUints(appendPeriod(x.runs.append(b), x.open.Period), x.open.After, x.open.Last, uint64(x.verdicts))
	b = x.forgottenPairs.append(appendPeriod(x.repeats.append(x.long.append(b)), x.forgotten))
	b = varint.AppendUints(appendNodes(appendPeriod(b, x.covered), x.marks), uint64(2+len(x.predicates)))
	b = x.appendShed(x.dropped.sweeps.append(varint.AppendBytes(b, droppedKey)))
	for _, p := range x.predicates {
		b = appendSums(appendPeriod(p.open.append(varint.AppendBytes(b, p.key)), p.newest.Period), &p.newest.Sums)
		b = p.most.append(p.pair.append(p.spans.append(p.coverage.append(b))))
		b = p.rows[fine].append(p.rows[minutes].append(b, 0), 0)
	}
	return x.totals[fine].append(x.totals[minutes].append(varint.AppendUints(b, uint64(x.shard))))
}

func (x *Index) enter(key string) *predicate {
	p := &predicate{key: key, id: identityOf(key), rows: [tiers]rows{{grain: grains[minutes]}, {grain: grains[fine]}}}
	p.most, p.pair = p.mostRoom[:0], pairMemory{unjudgedTo: past.Latest, forgotten: x.forgottenOf(p.id)}
	x.predicates, x.byKey[p.id] = append(x.predicates, p), p
	return p
}

// verdictSpool is the log's, for reading, also in a view's copy.
func (x *Index) verdictSpool() *spool.Spool { return x.totals[fine].spool }

// Last is the ordinal up to which it has followed the log.
func (x *Index) Last() uint64 { return x.open.Last }

// Standing returns the violation that is a predicate's newest verdict so far, unless there is none, or it is folded or has expired.
func (x *Index) Standing(of *verdict.Predicate) (stands *verdict.Verdict, err error) {
	p := x.byKey[identity(appendIdentity(nil, of.Rule, of.Processes))]
	if expired, _ := x.log.Bounds(); p != nil && p.open.ordinal > expired {
		err = x.log.Each(p.open.ordinal-1, p.open.ordinal, func(v *verdict.Verdict) {
			if !v.Folded {
				stands = v.Clone()
			}
		}, nil)
	}
	return stands, err
}

// Follow takes in the log's verdicts up to an ordinal.
func (x *Index) Follow(upTo uint64) (err error) {
	for more := true; more; {
		more, err = x.reader.Replay(upTo, x.add, x.addGroup)
		for tier := range tiers {
			if x.spool != nil && x.totals[tier].unwritten > rowsEach*len(x.predicates)+spareRows {
				x.write(tier, past.Period{})
			}
		}
	}
	return err
}

func (x *Index) add(v *verdict.Verdict) {
	x.extend(past.Extent(v), 1)
	if p, late := x.find(v); p != nil {
		x.addTo(p, v, late)
	}
}

func (x *Index) addTo(p *predicate, v *verdict.Verdict, late bool) {
	if x.counter.predicate != p {
		x.counter = counter{x, p}
	}
	if v.Until != 0 {
		if s := p.open.relievedBy(v, late); s.ordinal != 0 && s.long() {
			x.long.add(x.spool, p.key, s.extent(), s.append)
		}
	}
	var ended stretch
	p.open.follow(v, x.open.Last, late, &ended)
	if p.coverage == nil && ofGroup(v) {
		p.coverage = &coverage{forgotten: x.forgotten, pending: past.Always}
	}
	once{&x.counter}.cover(spanOf(v, late))
	if p.coverage != nil && !late {
		p.coverage.follow(x.spool, v, &ended)
	}
	pair := len(v.Processes) == 2 && (!late || !ofGroup(v))
	switch {
	case ended.ordinal == 0:
	case late && ofGroup(v):
		x.addLate(p, v, &ended)
	default:
		ended.count(x.counter.tallyFor(&ended, pair, late))
		if ended.long() {
			x.long.add(x.spool, p.key, ended.extent(), ended.append)
		}
	}
	if p.pair.follow(v, late); v.Since != 0 {
		x.addStart(p, v)
	}
	if v.Folded {
		cited := citedByFold(v)
		count(x.counter.tallyFor(&stretch{Period: cited, possible: cited, resumed: past.Began(v) < v.From}, pair, late), v, late)
	} else {
		count(&x.counter, v, late)
	}
}

// addLate counts what is new in a stretch that may overlap a group's others.
func (x *Index) addLate(p *predicate, v *verdict.Verdict, s *stretch) {
	// Even a short part is listed, since the verdicts around it do not tell what is new.
	for _, part := range p.coverage.addLate(x, v, s) {
		part.count(&x.counter)
		x.counter.noteAhead(&part)
		x.long.add(x.spool, p.key, part.extent(), part.append)
	}
}

// addStart counts the time before a violation's From, as if a late verdict had cited that.
func (x *Index) addStart(p *predicate, v *verdict.Verdict) {
	var s stretch
	s.include(v, x.open.Last)
	s = stretch{Period: past.Period{From: v.Since, To: v.From}, ordinal: s.ordinal, blur: s.blur, unknown: true, broken: v.Proven}
	s.certain, s.possible = past.Period{From: s.From + s.blur, To: s.To}, past.Period{From: s.From - s.blur, To: s.To}
	if ofGroup(v) {
		x.addLate(p, v, &s)
		return
	}
	if doubts := p.spans.in(past.Uncertain); len(doubts) > 0 {
		// It may have been reported before the newest doubt too, which a pair does not remember.
		s.From = min(max(s.From, doubts[len(doubts)-1].From), s.To)
		s.possible.From = s.From - s.blur
	}
	s.count(x.counter.tallyOf(&s, true))
	x.long.add(x.spool, p.key, s.extent(), s.append)
}

func (x *Index) recentAt(slot uint32) *named {
	if len(x.recent) <= min(2*len(x.predicates), mostRecent-1) {
		x.recent = make([]named, max(2*len(x.recent), 1))
	}
	return &x.recent[slot&uint32(len(x.recent)-1)]
}

// foresee has the coming verdicts wait for memory together.
func (x *Index) foresee(slots, folds []uint32) {
	for _, slot := range slots {
		if p := x.recentAt(slot).predicate; p != nil {
			prefetch.Object(&p.active)
		}
	}
	// Each loop follows pointers in what the one before has fetched.
	for _, slot := range folds {
		if p := x.recentAt(slot).predicate; p != nil && p.spans != nil {
			prefetch.Lines(prefetch.Of(&p.spans.columns[past.Folded]), prefetch.Of(&p.spans.older[past.Folded]), prefetch.Of(&p.spans.ordinal), 0, 0, 0)
		}
	}
	for _, slot := range folds {
		if p := x.recentAt(slot).predicate; p != nil {
			prefetch.Room(p.spans.in(past.Folded), 1)
		}
	}
}

// find returns a verdict's predicate, or nil if the verdict is clear and nothing is remembered of it. It also says whether that is late.
func (x *Index) find(v *verdict.Verdict) (_ *predicate, late bool) {
	recent := x.recentAt(x.reader.Slot())
	if recent.name == v.Predicate {
		return recent.predicate, recent.late
	}
	x.key = appendIdentity(x.key[:0], v.Rule, v.Processes)
	p := x.byKey[identity(x.key)]
	if p == nil && v.Status == verdict.Clear {
		return nil, false
	}
	if p == nil {
		p = x.enter(string(appendKey(x.key[:0], v.Rule, v.Processes)))
	}
	*recent = named{v.Predicate, p, past.Late(v)}
	return p, recent.late
}

// addGroup takes the spans of quiet pairs. They follow only clear spans, and so end no stretch.
func (x *Index) addGroup(g *verdict.GroupClear) {
	var covered past.Period
	for i := range g.Members {
		if m := &g.Members[i]; m.To > m.From {
			covered = covered.Join(past.Between(min(m.From, m.Stint(0).End), min(m.To, m.End, past.Latest)+1))
		}
	}
	x.extend(covered, g.Len())
}

// extend adds a verdict, or a group that takes so many ordinals, to the open run.
func (x *Index) extend(covered past.Period, ordinals uint64) {
	x.open.Period, x.open.Last = x.open.Join(covered), x.open.Last+ordinals
	x.covered, x.verdicts = x.covered.Join(covered), x.verdicts+int(min(ordinals, runVerdicts))
	if x.verdicts >= runVerdicts && x.spool != nil {
		x.runs.add(x.spool, x.open, nil)
		x.open, x.verdicts = node{Run: Run{x.open.Last, x.open.Last}}, 0
	}
}

// Mark notes that the verdicts so far can expire together.
func (x *Index) Mark() {
	expired, _ := x.log.Bounds()
	x.marks = slices.DeleteFunc(x.marks, func(k node) bool { return k.Last < expired || k.Last == x.open.Last })
	x.marks = append(x.marks, node{Period: x.covered, Run: Run{Last: x.open.Last}})
}

// Expired returns the time that the expired verdicts covered.
func (x *Index) Expired() past.Period {
	expired, _ := x.log.Bounds()
	if expired == 0 {
		return past.Period{}
	}
	for _, k := range x.marks {
		if k.Last >= expired {
			return k.Period
		}
	}
	return x.covered
}

// Divide follows a split, after which the index is that of the given shard. The other half goes on with the predicates that leave, if any do.
func (x *Index) Divide(shard int, leaves func(rule string, processes []string) bool) {
	x.write(minutes, past.Period{})
	x.write(fine, past.Period{})
	x.shard = shard
	for _, p := range x.predicates {
		if leaves != nil && leaves(parseKey(p.key)) {
			p.open = stretch{}
		}
	}
}

// Idle groups may take idleCoverageBytes to remember what they have counted, and idle pairs as much. Each takes about predicateBytes besides.
const idleCoverageBytes, predicateBytes = 1 << 20, 512

// forgetIdle drops the idle predicates for which there is no need or no room, and shows each to forget.
func (x *Index) forgetIdle(room int, forget func(*predicate)) {
	expired, _ := x.log.Bounds()
	groupRoom, pairRoom := room, room
	var unexpired []*predicate
	gone := map[*predicate]bool{}
	for _, p := range slices.Backward(x.predicates) {
		if p.open.ordinal != 0 || !p.newest.Empty() || len(p.rows[minutes].list)+len(p.rows[fine].list) > 0 {
			continue
		}
		switch size := predicateBytes + len(p.key) + p.spans.bytes(); {
		case p.coverage != nil:
			groupRoom -= size + p.coverage.periods.bytes() + p.coverage.older.bytes()
			if groupRoom >= 0 {
				continue
			}
			x.forgotten = x.forgotten.Join(p.coverage.span())
		case p.spans != nil && p.spans.ordinal > expired:
			pairRoom -= size
			if pairRoom >= 0 {
				continue
			}
		}
		forget(p)
		if gone[p] = true; x.byKey[p.id] == p {
			delete(x.byKey, p.id)
		}
		if p.spans != nil && p.spans.ordinal > expired {
			unexpired = append(unexpired, p)
		}
	}
	x.dropped.add(x.spool, unexpired)
	x.predicates = slices.DeleteFunc(x.predicates, func(p *predicate) bool { return gone[p] })
	clear(x.recent)
}
