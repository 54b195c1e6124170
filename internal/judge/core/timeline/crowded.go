package timeline

import (
	"math"
	"slices"
	"sort"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// If both of a pair change n times within an epsilon, they can have n² witnesses, and each is a tip. So once a pair is crowded
// with tips, no finding goes through them all. A witness is linked only with the tips whose spells are next to its own, a tip
// gives way to a later one of the same two runs of like spells, and the tips are measured a few times in an epsilon.

// fewTips is how many a pair has before it is crowded.
const fewTips = 8

func (g *lasting[W]) crowded(t *Turn) bool { return t.Terms.Form == Pair && len(g.tips) > fewTips }

func (f *Finding[W]) candidate() bool {
	return f.Reason == verdict.None && !f.Away && !f.Overrides && !f.Ends && f.Rename == nil
}

// putsOff reports whether the stretches need not be measured before a finding. It then notes how far the findings have come.
func (g *lasting[W]) putsOff(t *Turn, f *Finding[W]) bool {
	grain := max(t.Judge.Epsilon/4, 1)
	// After candidates that were passed over, the stretch's end is out of date until one has been tried.
	lags := len(g.tips) > 0 && f.From <= g.tips[len(g.tips)-1].stays
	if !f.candidate() || !lags && (!g.crowded(t) || f.From/grain > g.reached/grain) {
		return false
	}
	g.reached = max(g.reached, f.From)
	return true
}

// vicinity says which tips a witness may continue: those from an index on, whose members' spells lie within ranges that include their ends.
type vicinity struct {
	first  int
	spells []event.Range
}

func (v *vicinity) has(parts []Part) bool {
	for i, r := range v.spells {
		if parts[i].First < r.Lo || parts[i].First > r.Hi {
			return false
		}
	}
	return true
}

// vicinityOf returns that of a witness which is found at a label. Each of its spells continues those of its own run,
// and if it begins that, those of the run before.
func (g *lasting[W]) vicinityOf(t *Turn, parts []Part, label int64) (v vicinity) {
	// To find the runs costs more than to try some tips.
	if !g.crowded(t) || len(g.tips) <= 4*fewTips {
		return v
	}
	r, oldest, since := t.Judge.Reader, g.tips[0].from, int64(column.Dawn)
	v.spells = t.Out.vicinity[:len(parts)]
	for i, part := range parts {
		first, begins := firstOfRun(t, part.Track, part.First, oldest)
		if first == part.First {
			first, begins = firstOfRun(t, part.Track, first-1, oldest)
		}
		last := part.First
		for end, closed := r.End(part.Track, last); closed && end <= label && same(t, part.Track, last); end, closed = r.End(part.Track, last) {
			last++
		}
		v.spells[i], since = event.Range{Lo: first, Hi: last}, max(since, begins)
		t.charge(int(last - part.First))
	}
	// No witness is found before its spells begin.
	v.first = sort.Search(len(g.tips), func(i int) bool { return g.tips[i].from >= since })
	t.charge((len(g.tips) - v.first) / 2)
	return v
}

// firstOfRun returns the first spell of the run that has another, and its start. If that is before a label, it returns the least of each.
func firstOfRun(t *Turn, track *column.Track, spell, since int64) (first, begins int64) {
	for r := t.Judge.Reader; r.Keeps(track, spell-1); spell-- {
		t.charge(1)
		if begins, _ = r.End(track, spell-1); begins < since {
			break
		}
		if !same(t, track, spell-1) {
			return spell, begins
		}
	}
	return math.MinInt64, column.Dawn
}

// same reports whether a spell and the next are the same to the rule.
func same(t *Turn, track *column.Track, spell int64) bool {
	r := t.Judge.Reader
	if !r.Keeps(track, spell) {
		return false
	}
	state, known := r.State(track, spell)
	next, alsoKnown := r.State(track, spell+1)
	return known && alsoKnown && t.Terms.Serves(r, state, next)
}

// beganBy reports whether one of its starts has no later event than a witness's. A merged tip no longer shows that it follows that.
func (s *stretch) beganBy(other start) bool {
	later := func(p column.Point) bool {
		return !slices.ContainsFunc(other.points, func(q column.Point) bool { return p.Stream == q.Stream && p.Seq <= q.Seq })
	}
	return slices.ContainsFunc(s.starts, func(known start) bool { return !slices.ContainsFunc(known.points, later) })
}

// wonTie reports whether a stretch was begun before another of the same label. The order of their tips does not show that.
func (g *lasting[W]) wonTie(s, other *stretch) bool {
	return s != other && s.from == other.from && slices.Index(g.stretches, s) < slices.Index(g.stretches, other)
}

// supersede drops the tips that a new one follows within the same two runs. It lasts as long, has their chains, and stands for them in links.
func (g *lasting[W]) supersede(t *Turn, c Court[W], next *tip[W], links []link) {
	// When tips retire depends on the batches, so only those count that cannot have.
	live := 0
	for i := len(g.tips) - 1; g.crowded(t) && i >= 0 && live <= fewTips; i-- {
		if k := &g.tips[i]; k.grows || k.end+2*t.Judge.Epsilon >= next.from {
			live++
		}
	}
	for _, l := range slices.Backward(links) {
		k := &g.tips[l.tip]
		if !l.within || live <= fewTips && !k.merged || k.stretch != next.stretch || k.renamed || k.grows || k.end > min(next.end, g.reached) {
			continue
		}
		if k.measure(t, c, g.reached); k.yieldsTo(t, c, next, g.reached) {
			g.tips, next.merged = slices.Delete(g.tips, l.tip, l.tip+1), true
		}
	}
}

// yieldsTo reports whether it has no more to say of its stretch's length than a later tip. On other clocks it may, since their bounds differ.
func (k *tip[W]) yieldsTo(t *Turn, c Court[W], next *tip[W], reached int64) bool {
	o := t.Out
	o.parts, o.later = c.Parts(&k.witness, o.parts[:0]), c.Parts(&next.witness, o.later[:0])
	even := true
	for i, own := range o.parts {
		even = even && (own.First == o.later[i].First || oneClock(t, own.Track, own.First, o.later[i].First))
	}
	provable := k.mayProve(t, k.end) && k.chain.start.points[0].Clock.Orders()
	return even || !provable && (k.stretch.long || !k.mayHaveLasted(t, c, reached))
}

// oneClock reports whether all the events from one spell to the end of a later one have the same, and that end reads no earlier.
func oneClock(t *Turn, track *column.Track, first, last int64) bool {
	x := &t.Out.interval
	t.Judge.Reader.Interval(track, first, x)
	opening, end := x.Open.Clock, x.End
	t.Judge.Reader.Interval(track, last, x)
	return x.Closed && x.Close.Clock == opening && x.Close.Time >= end
}
