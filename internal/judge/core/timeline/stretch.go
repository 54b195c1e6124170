package timeline

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/trial"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// lasting is the stage of a line under `for`. It joins witnesses into stretches, and holds back what is found until
// their lengths are known. It keeps no more of a stretch than its start and its newest witnesses, so history may expire.
type lasting[W any] struct {
	// tips has the witnesses that a later one may still follow, oldest first.
	tips      []tip[W]
	stretches []*stretch
	// pending is what waits to be published, in order.
	pending []entry[W]
	doubt   *doubtRun
	// reached is the label before which all findings are in.
	reached int64
	// confirmed is the From of the newest late proof.
	confirmed int64
}

// mostTips is how many a group keeps if it can, since its witnesses are large.
const mostTips = 4

type tip[W any] struct {
	witness W
	// from is where it was found, or later if that keeps the tips in order.
	from, end int64
	// stays is how far the candidates last that were passed over after it, or Dawn.
	stays int64
	// fresh says that a late verdict may cover it.
	grows, fresh, spare bool
	stretch             *stretch
	chain               chain
	// renamed says that the group's members have changed since it was found, and broken that the condition has surely failed.
	renamed, broken bool
	// tried says that it has ended, and given no proof. Wide bounds keep hundreds of such tips.
	tried bool
	// merged says that it stands for earlier witnesses of the same runs of like spells.
	merged bool
}

// stretch is a run of time in which the condition may have held.
type stretch struct {
	from, end int64
	// starts has that of its first witness, and of those that may have begun earlier though their labels are later.
	starts []start
	// clocks covers those of a count's members at its start.
	clocks *clock.Hull
	// reach is the greatest of its windows'.
	reach int64
	// open says that it has tips. freshTo is how far a late verdict may cover it under its present members, or Dawn.
	open    bool
	freshTo int64
	// dated is the From of its first entry, or Dusk.
	dated int64
	// long says that it may have lasted long enough. Its proof is awaited until due, and rests on basis.
	long, proven bool
	due          time.Duration
	basis        clock.Basis
	// sure is the longest time for which the condition certainly held.
	sure event.Range

	// origin is the label from which it may have held, by way of doubtful time. linked says that it adjoins the newest doubt.
	origin int64
	linked bool
	// excuse, unless it is layers, is a doubt that may make it long enough.
	excuse  layer
	message string

	// cites is the layer of its newest entry: violated, relayed, or layers if the predicate's name has changed since.
	// shown is the layer as which its time is published, or layers, and since is from when.
	cites, shown layer
	since        int64
	// unshown says that the predicate for which it was published has ended.
	unshown bool
	// unproven is its verdict, if that was published without a proof.
	unproven *verdict.Verdict
	// told is its verdict, if that is late and was due before the stretch had ended.
	// toldEnd, unless it is 0, is where freshTo was when that verdict's members changed.
	told    *verdict.Verdict
	toldEnd int64
	// relay is the one that its verdict names, if it lacks any. partial says that some of its witnesses are not kept for that.
	relay   string
	partial bool
	// deadline, unless it is 0, is when it stops waiting for what may follow its own tips or those before it.
	deadline time.Duration
}

// doubtRun is doubts and stretches that adjoin each other.
type doubtRun struct {
	// from and to bound all of that, and doubtTo the doubts alone.
	from, to, doubtTo int64
	layer             layer
	message           string
}

func (l *Line[W]) stage() *lasting[W] {
	if l.lasting == nil {
		g := l.spare
		if g == nil {
			g = &lasting[W]{}
		}
		*g = lasting[W]{tips: g.tips[:0], stretches: g.stretches[:0], pending: g.pending[:0], reached: column.Dawn, confirmed: column.Dawn}
		l.lasting, l.spare = g, nil
	}
	return l.lasting
}

// join adds a candidate that has passed its trial, or lacks only a relay, to a stretch. It returns what it must wait for first.
func (l *Line[W]) join(t *Turn, c Court[W], f *Finding[W], intervals []*column.Interval) trial.Result {
	g := l.stage()
	// End extends a witness's runs, so the tip takes its copy afterwards.
	end, grows := c.End(&f.Witness)
	next := tip[W]{witness: f.Witness, spare: f.Spare, from: f.From, end: end, stays: column.Dawn, grows: grows}
	if n := len(g.tips); n > 0 {
		next.from = max(f.From, g.tips[n-1].from)
	}
	links, wait := g.link(t, c, f, intervals)
	if t.awaits(wait, f.due) {
		return wait
	}
	own := startOf(t, intervals, f.From)
	next.chain = chain{from: f.From, start: own, noted: f.From, slack: f.Slack}
	follows := false
	for _, k := range links {
		before := &g.tips[k.tip]
		if next.stretch == nil || before.stretch.from < next.stretch.from || t.Terms.Form == Pair && g.wonTie(before.stretch, next.stretch) {
			next.stretch = before.stretch
		}
		if k.sure && max(before.chain.slack, f.Slack) < Unprovable && before.chain.outdoes(t, &next.chain, &own.points[0]) {
			next.chain = before.chain
			next.chain.slack = max(before.chain.slack, f.Slack)
		}
		follows = follows || k.follows || before.merged && before.stretch.beganBy(own)
	}
	if next.stretch == nil {
		next.stretch, follows = g.begin(t, c, f, own), true
	}
	s := next.stretch
	if t.Terms.Form == Count && next.chain.from == f.From {
		// Its spells may have been in force for long, while other members were cited.
		next.chain.from = min(f.From, max(own.points[0].Label(), s.from))
	}
	for _, k := range links {
		other := g.tips[k.tip].stretch
		if other != s {
			for _, first := range other.starts {
				s.allowFor(t, first)
			}
			g.absorb(s, other)
		}
	}
	if !follows {
		s.allowFor(t, own)
	}
	if s.end = max(s.end, f.From+1); f.partial {
		s.lengthen(f.due)
	}
	if !s.long {
		s.deadline = 0
	}
	if t.Terms.Length == 0 {
		s.lengthen(f.due)
		s.proven = s.proven || f.wait.Kind == trial.Proven && !f.Known
	}
	g.cite(t, c, s, f, intervals)
	// The predicate's own line may have had too little of a Known witness to go by. After a break, it may have called that clear.
	if next.fresh = !f.Known || f.From <= s.freshTo; next.fresh {
		s.freshTo = max(s.freshTo, f.From+1)
	}
	g.supersede(t, c, &next, links)
	g.keep(t, c, next)
	return trial.Result{}
}

// absorb makes one stretch of two that a witness continues, unless the later one is published or about to be.
func (g *lasting[W]) absorb(s, later *stretch) {
	if later.proven || later.shown != layers || later.dated < s.dated {
		return
	}
	if s.cites == relayed && later.cites == violated {
		// The relay may refute all of the first.
		s.partial = true
		return
	}
	if s.partial = s.partial || later.partial; later.long {
		s.lengthen(later.due)
	}
	if s.excuse == layers {
		s.excuse, s.message = later.excuse, later.message
	}
	s.end, s.origin, s.linked = max(s.end, later.end), min(s.origin, later.origin), s.linked || later.linked
	for i := len(g.tips) - 1; i >= 0 && g.tips[i].from >= later.from; i-- {
		if g.tips[i].stretch == later {
			g.tips[i].stretch = s
		}
	}
	g.pending = slices.DeleteFunc(g.pending, func(e entry[W]) bool { return e.stretch == later && e.undecided == nil })
	for i := range g.pending {
		if e := &g.pending[i]; e.stretch == later {
			e.stretch, e.verdict = s, nil
		}
	}
}

// begin returns a new stretch.
func (g *lasting[W]) begin(t *Turn, c Court[W], f *Finding[W], own start) *stretch {
	s := &stretch{from: f.From, starts: []start{own}, open: true, freshTo: column.Dawn, dated: column.Dusk, origin: f.From, basis: clock.ByBounds, excuse: layers, cites: layers, shown: layers}
	if t.Terms.Form == Count {
		s.clocks = new(c.(Counter[W]).Clocks(f.From))
	}
	s.linked = g.doubt != nil && f.From <= g.doubt.doubtTo+t.Reach
	since := f.From
	if s.linked {
		since = min(since, g.doubt.from)
	}
	cutOff := since <= t.Terms.Since+t.Reach || f.Adjoins
	t.Out.parts = c.Parts(&f.Witness, t.Out.parts[:0])
	for _, part := range t.Out.parts {
		cutOff = cutOff || t.Judge.Reader.Unbegun(part.Track, part.First, since-t.Reach)
	}
	if cutOff {
		s.origin, s.excuse = f.From-t.Terms.Length, gap
	}
	if t.Terms.HeldSince != nil && !t.Late {
		s.from = t.Terms.HeldSince(t.Predicate, s.from)
	}
	g.stretches = append(g.stretches, s)
	return s
}

// keep adds a tip. If a group has too many, it drops the first to end of those whose stretches have another.
func (g *lasting[W]) keep(t *Turn, c Court[W], next tip[W]) {
	if t.Terms.Form == Pair {
		g.tips = append(g.tips, next)
		return
	}
	// A spare that stands is not sought again, so it has a place of its own.
	stands, most := func(k tip[W]) bool { return k.spare && (k.grows || k.end > g.reached) }, mostTips
	if next.spare {
		g.tips = slices.DeleteFunc(g.tips, stands)
	}
	if g.tips = append(g.tips, next); slices.ContainsFunc(g.tips, stands) {
		most++
	}
	if len(g.tips) <= most {
		return
	}
	first := -1
	for i := range g.tips[:len(g.tips)-1] {
		k := &g.tips[i]
		// Those of other stretches were weighed when they came, unless there were few then.
		if (i < most || k.stretch == next.stretch) && !stands(*k) && (first < 0 || k.end < g.tips[first].end) && g.hasOtherTip(k) {
			first = i
		}
	}
	if first >= 0 {
		g.retire(t, c, &g.tips[first])
		g.tips = slices.Delete(g.tips, first, first+1)
	}
}

func (g *lasting[W]) hasOtherTip(k *tip[W]) bool {
	for i := range g.tips {
		other := &g.tips[i]
		if other != k && other.stretch == k.stretch && !other.spare && other.end >= k.end {
			return true
		}
	}
	return false
}

func (s *stretch) lengthen(due time.Duration) {
	if !s.long {
		s.long, s.due = true, due
	}
}

// addDoubt notes doubtful time. It adjoins every stretch that is still open.
func (g *lasting[W]) addDoubt(by layer, message string, from, to int64) {
	if g.doubt == nil {
		g.doubt = &doubtRun{from: from, to: to, doubtTo: to}
	}
	d := g.doubt
	d.from, d.to, d.doubtTo, d.layer, d.message = min(d.from, from), max(d.to, to), max(d.doubtTo, to), max(by, doubted), message
	for _, s := range g.stretches {
		s.linked = s.linked || s.open
	}
}

// refresh asks how far the tips last now.
func (g *lasting[W]) refresh(c Court[W]) {
	for i := range g.tips {
		k := &g.tips[i]
		if k.grows {
			k.end, k.grows = c.End(&k.witness)
		}
	}
}

// measure takes the stretches as far as a label, before which all findings are in.
func (g *lasting[W]) measure(t *Turn, c Court[W], reached int64) {
	g.reached = max(g.reached, reached)
	g.measureTips(t, c)
	g.close(t)
}

func (g *lasting[W]) measureTips(t *Turn, c Court[W]) {
	gone := false
	for i := 0; i < len(g.tips); {
		k := &g.tips[i]
		k.measure(t, c, g.reached)
		// Clocks that are yet to come may have wider bounds, so that only test 2 parts a witness from it.
		if k.grows || g.reached <= max(k.end, k.stays)+max(t.Reach, 2*t.Judge.Epsilon) {
			i++
		} else if g.retire(t, c, k); !g.passOn(t, c, k) {
			k.stretch, gone, i = nil, true, i+1
		}
	}
	if gone {
		g.tips = slices.DeleteFunc(g.tips, func(k tip[W]) bool { return k.stretch == nil })
	}
}

// passOn gives the chain of a count's tip that has retired to an heir, unless one that is as good goes on. It reports whether the heir does.
func (g *lasting[W]) passOn(t *Turn, c Court[W], k *tip[W]) bool {
	s, end, label := k.stretch, k.end, k.end+2*t.Judge.Epsilon
	rival := func(o tip[W]) bool {
		return o.stretch == s && o.end >= label && o.chain.outdoes(t, &k.chain, &o.chain.start.points[0])
	}
	useful := !k.renamed && !k.broken && k.chain.start.points[0].Clock.Orders() && (s.end > end || k.mayProve(t, label))
	if t.Terms.Form != Count || !useful || slices.ContainsFunc(g.tips, rival) {
		return false
	}
	// An heir may surely last longer, though not by its labels. It then has heirs in turn.
	for !s.proven && c.(Counter[W]).Heir(&k.witness, label) {
		k.end, k.grows = c.End(&k.witness)
		if k.spare, k.tried = false, false; k.end > end {
			return true
		}
		g.retire(t, c, k)
	}
	return false
}

// retire weighs a tip that no witness will follow. Every end that may come before its own is saved by now.
func (g *lasting[W]) retire(t *Turn, c Court[W], k *tip[W]) {
	if k.grows || k.end > g.reached {
		return
	}
	if k.mayProve(t, k.end) {
		// A member with wide bounds may have had only a heartbeat next, and surely lasted by a later event.
		k.prove(t, c, min(g.reached, k.end+2*t.Judge.Epsilon))
	}
	if k.stretch.long {
		return
	}
	if k.mayHaveLasted(t, c, g.reached) {
		k.stretch.lengthen(t.due)
	}
	if t.Terms.Finished && unfinished(t, c, k) {
		g.leaveOpen(t, k.stretch)
	}
}

// unfinished reports whether a tip's stretch ends only because a trace does.
func unfinished[W any](t *Turn, c Court[W], k *tip[W]) bool {
	if t.Terms.Form == Count && k.stretch.from < t.Limit && t.Limit <= k.end+t.Reach && c.(Group[W]).CutOff(k.end) {
		return true
	}
	t.Out.parts = c.Parts(&k.witness, t.Out.parts[:0])
	return slices.ContainsFunc(t.Out.parts, func(p Part) bool {
		end, _ := t.Judge.Reader.End(p.Track, p.Last)
		return end <= k.end+t.Reach && t.Judge.Reader.Unfinished(p.Track, p.Last)
	})
}

// leaveOpen notes that nothing is known of the time after a stretch.
func (g *lasting[W]) leaveOpen(t *Turn, s *stretch) {
	if s.excuse == layers {
		s.excuse = gap
	}
	if s.linked {
		g.doubt.to = max(g.doubt.to, s.end+t.Terms.Length)
	}
}

// cut ends every stretch where the findings have reached.
func (g *lasting[W]) cut(t *Turn, c Court[W]) {
	for i := range g.tips {
		g.retire(t, c, &g.tips[i])
	}
	g.tips = g.tips[:0]
	g.close(t)
}

// close notes which stretches are over, and which of them doubtful time may make long enough.
func (g *lasting[W]) close(t *Turn) {
	for _, s := range g.stretches {
		s.open = false
	}
	for i := range g.tips {
		g.tips[i].stretch.open = true
	}
	d := g.doubt
	if d == nil {
		return
	}
	goesOn := g.reached <= d.doubtTo+t.Reach
	for _, s := range g.stretches {
		if s.linked {
			d.from, d.to, goesOn = min(d.from, s.origin), max(d.to, s.end), goesOn || s.open
		}
	}
	for _, s := range g.stretches {
		if s.linked && s.excuse == layers && d.to-d.from+t.Reach+t.Terms.Drift >= t.Terms.Length {
			s.excuse, s.message = d.layer, d.message
		}
	}
	if !goesOn {
		g.endDoubt()
	}
}

func (g *lasting[W]) endDoubt() {
	g.doubt = nil
	for _, s := range g.stretches {
		s.linked = false
	}
}

// stop ends all that is going on, since the predicate or its rule does. With goesOn, another version takes over.
func (g *lasting[W]) stop(t *Turn, c Court[W], goesOn bool) {
	for i := range g.tips {
		// Only a short stretch with no doubt beside it is worth the search.
		s := g.tips[i].stretch
		if goesOn && (s.long || s.linked || s.excuse != layers || !g.tips[i].partedBefore(t, c, t.Terms.Until)) {
			g.leaveOpen(t, s)
		}
	}
	if goesOn && g.doubt != nil && g.reached <= g.doubt.doubtTo+t.Reach {
		g.doubt.to = max(g.doubt.to, g.reached+t.Terms.Length)
	}
	g.cut(t, c)
	g.endDoubt()
}

// rename lets the stretches go on, if witnesses of the next predicate follow. They are then published again.
func (g *lasting[W]) rename(t *Turn, at int64) {
	for i := range g.tips {
		k := &g.tips[i]
		k.end, k.grows, k.fresh, k.renamed = min(k.end, at), false, false, true
	}
	for _, s := range g.stretches {
		i := g.newest(s)
		if i >= 0 && s.freshTo > column.Dawn {
			g.pending[i].to = s.freshTo
		}
		if s.told != nil && s.toldEnd == 0 {
			s.toldEnd = s.freshTo
		}
		s.cites, s.freshTo, s.partial = layers, column.Dawn, true
		if !s.proven {
			// A proof that comes from here on is of other members.
			s.unproven = nil
		}
		if t.Terms.Length == 0 && s.open {
			if i >= 0 && !g.pending[i].fixed {
				g.pending[i].fixed, g.pending[i].proven = true, s.proven
			}
			s.proven, s.due = s.proven && s.unproven != nil, t.due
		}
	}
}

// covered returns how far its witnesses last.
func (g *lasting[W]) covered() int64 {
	end := int64(column.Dawn)
	for i := range g.tips {
		end = max(end, g.tips[i].end)
	}
	return end
}
