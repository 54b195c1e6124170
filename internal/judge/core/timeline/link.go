package timeline

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/trial"
)

// link says that the condition may have held unbroken from a tip to a new witness.
type link struct {
	tip int
	// sure says that it did, and follows that none of the new witness's spells is older than the tip's.
	sure, follows bool
	// within says that it follows, and that no member's state has changed for the rule.
	within bool
}

// mostTests bounds the comparisons of two witnesses. Beyond it they are taken to be linked, but not surely.
const mostTests = 1 << 16

// link lists the tips that a witness continues, and names an event that may change that.
func (g *lasting[W]) link(t *Turn, c Court[W], f *Finding[W], intervals []*column.Interval) (links []link, wait trial.Result) {
	o := t.Out
	o.later, o.links = c.Parts(&f.Witness, o.later[:0]), o.links[:0]
	near, covered := g.vicinityOf(t, o.later, f.From), int64(column.Dusk)
	if f.Adjoins {
		covered = g.covered()
	}
	for i := near.first; i < len(g.tips); i++ {
		if o.parts = c.Parts(&g.tips[i].witness, o.parts[:0]); !near.has(o.parts) {
			continue
		}
		apart := g.tips[i].endsBefore(t, f.From)
		// Only the last to end can adjoin it. Another may be from before a lapse.
		adjoins := f.Adjoins && g.tips[i].end >= covered && !g.tips[i].failed(t)
		if g.tips[i].broken || apart && !adjoins {
			continue
		}
		apart = apart || g.tips[i].failsAt(t, f.From)
		result, follows := compare(t, o.parts, o.later, intervals, g.tips[i].merged)
		if result.Kind == trial.Refuted && t.Terms.Form == Count {
			result = g.tips[i].standIn(c, f, intervals)
		}
		if result.Kind == trial.Refuted && !adjoins {
			continue
		}
		o.links = append(o.links, link{i, result.Kind == trial.Proven && !apart, follows, follows && len(o.changed) == 0})
		// A stretch that is proven need only know whether it goes on.
		if (wait.Need.Met() || result.Need.Unanswered()) && (result.Kind <= trial.Possible || !g.tips[i].stretch.proven) {
			wait = result
		}
	}
	return o.links, wait
}

// lapse lets no witness follow the tips if a count surely failed after them. It reports whether that is known yet.
func (g *lasting[W]) lapse(t *Turn, c Court[W], f *Finding[W]) (known bool) {
	if g == nil || g.covered() >= f.From || !slices.ContainsFunc(g.tips, func(k tip[W]) bool { return !k.broken }) {
		return true
	}
	if !t.awaits(f.wait, f.due) {
		f.wait = c.Lapse(f)
	}
	if t.awaits(f.wait, f.due) {
		return false
	}
	for i := 0; f.wait.Kind == trial.Refuted && i < len(g.tips); i++ {
		g.tips[i].broken = true
	}
	return true
}

// endsBefore reports whether a plain `all` rule failed between a tip and a later witness of other members.
// Comparing the two cannot show that, since the member that failed it may be missing from either.
func (k *tip[W]) endsBefore(t *Turn, label int64) bool {
	return k.end < label && k.regroups(t)
}

// partedBefore reports whether a pair's tip has ended, and each member has an event that came after that and is dated before a label.
// Whatever took over from the tip is then dated before the label too, so it has been found.
func (k *tip[W]) partedBefore(t *Turn, c Court[W], label int64) bool {
	if t.Terms.Form != Pair || t.Late || !t.Judge.Refute || k.grows || k.end >= label {
		return false
	}
	o, r := t.Out, t.Judge.Reader
	o.parts = c.Parts(&k.witness, o.parts[:0])
	for _, first := range o.parts {
		if end, closed := r.End(first.Track, first.Last); closed && end == k.end {
			r.Interval(first.Track, first.Last, &o.interval)
			left := detach(o.interval.Close)
			return heardAfter(t, o.parts[0], &left, label) && heardAfter(t, o.parts[1], &left, label)
		}
	}
	return false
}

// heardAfter reports whether bounds show that a member has an event after a given one, and dated before a label.
func heardAfter(t *Turn, member Part, p *column.Point, label int64) bool {
	r := t.Judge.Reader
	for spell := member.Last; ; spell++ {
		if _, known := r.State(member.Track, spell); !known {
			return false
		}
		r.Interval(member.Track, spell, &t.Out.interval)
		q := eventBefore(t, &t.Out.interval, label-1)
		if order, basis := clock.Compare(p.Clock, q.Clock, p.Time-q.Time, t.Judge.Epsilon); order == clock.Before && basis == clock.ByBounds {
			return true
		}
		if end, closed := r.End(member.Track, spell); !closed || end >= label {
			return false
		}
	}
}

func (k *tip[W]) regroups(t *Turn) bool {
	sameTrack := func(x, y Part) bool { return x.Track == y.Track }
	return t.Terms.Form == All && (k.renamed || !slices.EqualFunc(t.Out.parts, t.Out.later, sameTrack))
}

// failed reports whether a tip of a plain `all` rule ended since one of its members, which are in t.Out.parts, ceased to satisfy that.
func (k *tip[W]) failed(t *Turn) bool {
	r := t.Judge.Reader
	return t.Terms.Form == All && slices.ContainsFunc(t.Out.parts, func(p Part) bool {
		if end, closed := r.End(p.Track, p.Last); !closed || end != k.end {
			return false
		}
		state, known := r.State(p.Track, p.Last+1)
		return known && !t.Terms.Serves(r, state, state)
	})
}

// failsAt is endsBefore for a member that failed the rule for so short a time that it has one label, with its leaving or joining.
func (k *tip[W]) failsAt(t *Turn, label int64) bool {
	r := t.Judge.Reader
	fails := func(track *column.Track, spell, step int64) bool {
		for ; r.Keeps(track, spell); spell += step {
			end, closed := r.End(track, spell)
			state, known := r.State(track, spell)
			if !closed || end != label || !known {
				break
			}
			if !t.Terms.Serves(r, state, state) {
				return true
			}
		}
		return false
	}
	return k.end == label && k.regroups(t) && (slices.ContainsFunc(t.Out.parts, func(p Part) bool { return fails(p.Track, p.Last, 1) }) ||
		slices.ContainsFunc(t.Out.later, func(p Part) bool { return fails(p.Track, p.First-1, -1) }))
}

// compare tests whether the later of two witnesses began before the earlier one ended. It may overwrite the earlier.
//
// Spells that follow each other and are alike to the rule count as one. So only the members whose states have changed
// for the rule need be tested, and a condition is proven to last however often other fields change.
// If the earlier is merged, each of its parts stands for its whole run of such spells.
func compare(t *Turn, earlier, later []Part, intervals []*column.Interval, merged bool) (result trial.Result, follows bool) {
	o, places := t.Out, places{parts: earlier}
	result, follows, o.changed = trial.Result{Kind: trial.Proven}, true, o.changed[:0]
	for i, y := range later {
		x := places.find(y.Track, i)
		switch {
		case x == nil:
			o.changed = append(o.changed, i)
		case y.First < x.First && merged && alike(t, &y, x.First):
			follows = false
		case y.First < x.First && t.Terms.Form == Pair:
			// A pair's witnesses come in order, so its other spell is newer than the tip's, and no timing has both.
			return trial.Result{Kind: trial.Refuted}, false
		case y.First <= x.First:
			follows = follows && y.First == x.First
		case alike(t, x, y.First):
			x.Last = max(x.Last, y.Last)
		case y.First <= x.Last+1:
			o.changed = append(o.changed, i)
		case merged && same(t, y.Track, y.First-2) && alike(t, x, y.First-1):
			x.Last, o.changed = y.First-1, append(o.changed, i)
		default:
			return trial.Result{Kind: trial.Refuted}, false
		}
	}
	if len(o.changed)*len(earlier) > mostTests {
		return trial.Result{Kind: trial.Possible}, false
	}
	for _, i := range o.changed {
		for _, x := range earlier {
			if x.Track == later[i].Track {
				continue
			}
			r := lasted(t, x, intervals[i])
			if r.Kind == trial.Refuted {
				return r, false
			}
			if r.Worse(result) {
				result = r
			}
		}
	}
	return result, follows
}

// lasted tests whether a part lasted until an interval began. How many of its member's spells a count's part has depends on
// where a window ended, so the next few count too if they are the same to the rule.
func lasted(t *Turn, x Part, later *column.Interval) trial.Result {
	const few = 8
	o, r := t.Out, t.Judge.Reader
	for spell := x.Last; ; spell++ {
		r.Interval(x.Track, spell, &o.interval)
		result, cited := t.Judge.Lasted(&o.interval, later, true), o.interval.State
		if result.Kind == trial.Proven || t.Terms.Form != Count || !o.interval.Closed || spell == x.Last+few {
			return result
		}
		if next, known := r.State(x.Track, spell+1); !known || !t.Terms.Serves(r, next, cited) {
			return result
		}
	}
}

// alike reports whether all of a track's spells from a part's first to a later one are the same to the rule.
func alike(t *Turn, from *Part, to int64) bool {
	r := t.Judge.Reader
	spell := from.First
	if t.Terms.Form == All {
		// These are all true, and the first may have expired.
		spell = from.Last
	}
	if !r.Keeps(from.Track, spell) {
		return false
	}
	// Each of a line's tips, and each partner's line, asks about the same spell.
	key := spellOf{from.Track, to}
	run, asked := t.Out.alike[key]
	if !asked {
		run.first = to
	}
	if run.first > spell && !run.whole {
		last, _ := r.State(from.Track, to)
		for run.first > spell && !run.whole {
			state, known := r.State(from.Track, run.first-1)
			run.whole = !known || !t.Terms.Serves(r, state, last)
			if !run.whole {
				run.first--
			}
		}
		if t.Out.alike == nil {
			t.Out.alike = map[spellOf]alikeRun{}
		}
		t.Out.alike[key] = run
	}
	return run.first <= spell
}

type spellOf struct {
	track *column.Track
	index int64
}

// alikeRun says from which spell on all are the same to the rule as a later one. whole says that the one before is not.
type alikeRun struct {
	first int64
	whole bool
}

// places finds a witness's part by its track.
type places struct {
	parts   []Part
	byTrack map[*column.Track]int
}

// find tries a hint first, since two witnesses mostly have the same members in the same order.
func (p *places) find(track *column.Track, hint int) *Part {
	if hint < len(p.parts) && p.parts[hint].Track == track {
		return &p.parts[hint]
	}
	if p.byTrack == nil {
		p.byTrack = make(map[*column.Track]int, len(p.parts))
		for i, part := range p.parts {
			p.byTrack[part.Track] = i
		}
	}
	if i, found := p.byTrack[track]; found {
		return &p.parts[i]
	}
	return nil
}
