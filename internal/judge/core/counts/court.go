package counts

import (
	"cmp"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/judge/core/trial"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// cited is a member's spell.
type cited struct {
	member int32
	spell  int64
}

// witness says where to look for one, and then what was found.
type witness struct {
	sheet sheet
	// An anchored one has a spell that begins at the candidate's label, and others that may have ended within the reach.
	// Otherwise all its spells are in force there, and grew says that some of those in force were not just before.
	anchored, grew bool

	cut []cited
	// It was found at from. It ends at until, which is Dusk while that is not known.
	from, until int64
	// known says that it needs no member that is owed.
	proven, known bool
}

// court seeks the witnesses of one pass, in one step.
type court struct {
	*worker
	rule *rule
	pass *pass
	// covered is the end of the pass's current witness.
	covered int64
}

func (r *rule) newCourt(w *worker, p *pass) *court {
	c := &court{worker: w, rule: r, pass: p}
	c.covered, _ = c.End(&p.current)
	return c
}

// Try seeks a witness where none stands, and a proven one where the one that stands is not.
func (c *court) Try(f *finding, patient bool) (trial.Result, []*column.Interval) {
	w, p := &f.Witness, c.pass
	s := search{worker: c.worker, patient: patient, large: len(p.predicate.Processes) > c.rule.Env.LargeGroup}
	levels := []trial.Kind{trial.Proven, trial.Possible, trial.TooShort, trial.NearMiss}
	switch covered := !f.Late && c.covered > f.From; {
	case covered && (p.current.proven || !w.anchored && !w.grew || s.large && c.rule.Counts()):
		return trial.Result{}, nil
	case covered:
		levels = levels[:1]
	case s.large:
		// Whatever it finds is proven if it can be.
		levels = levels[1:]
	}
	owes := p.late && p.owes(f.From)
	if p.late && !owes && !c.rule.Lasts {
		return trial.Result{}, nil
	}
	items := c.rule.itemsAt(c.worker, p, w, f.From)
	for _, s.least = range levels {
		if s.least < trial.Possible && s.below&(1<<trial.Possible-1)>>s.least == 0 {
			// No pair that was kept apart would pass now.
			continue
		}
		w.known = true
		choice, result := c.seek(&s, c.withoutOwed(items, f.From), f)
		if choice == nil && owes {
			w.known = false
			choice, result = c.seek(&s, items, f)
		}
		if choice != nil {
			return c.accept(f, choice, result, patient)
		}
	}
	return trial.Result{}, nil
}

func (c *court) withoutOwed(items []*item, label int64) []*item {
	owed := func(x *item) bool { return kernel.Within(c.pass.members[x.member].owed, label) }
	if !slices.ContainsFunc(items, owed) {
		return items
	}
	return slices.DeleteFunc(slices.Clone(items), owed)
}

// seek returns a choice for a candidate, or nil.
func (c *court) seek(s *search, items []*item, f *finding) ([]*item, trial.Result) {
	s.items, s.anchor, s.need = items, nil, c.need(f)
	if s.need == 0 {
		return nil, trial.Result{}
	}
	if !f.Witness.anchored {
		return c.search(s, f.From)
	}
	begins := func(x *item) bool { return x.start == f.From }
	anchors := slices.DeleteFunc(slices.Clone(items), func(x *item) bool { return !begins(x) })
	if len(anchors) > 1 {
		// A crowd that begins together would cost a search for each.
		choice, result := c.search(s, f.From)
		if choice == nil || slices.ContainsFunc(choice, begins) {
			return choice, result
		}
	}
	for _, s.anchor = range anchors {
		// A term that suffices alone is a witness of its own.
		s.items = slices.DeleteFunc(slices.Clone(items), func(x *item) bool {
			return x != s.anchor && (x.member == s.anchor.member || x.weight >= s.need)
		})
		if choice, result := c.search(s, f.From); choice != nil {
			return choice, result
		}
	}
	return nil, trial.Result{}
}

// need is the total that violates the rule at a candidate's label.
func (c *court) need(f *finding) (total int64) {
	if c.rule.Counts() {
		return c.rule.need
	}
	for m := range c.rule.Everyone {
		if c.rule.belongs(m, f.From, f.From) && (!f.Witness.known || !kernel.Within(c.pass.members[m].owed, f.From)) {
			total++
		}
	}
	return total
}

func (c *court) search(s *search, label int64) (choice []*item, result trial.Result) {
	switch {
	case s.least == trial.Proven && !s.large:
		choice, result = s.proven()
	case c.rule.Counts():
		choice, result = s.heaviest()
	default:
		choice, result = s.leastCut()
	}
	if choice != nil && !c.rule.Counts() && result.Kind > trial.Possible {
		result = c.rule.weighOutsiders(c.worker, choice, label, result)
	}
	if choice == nil || s.fails(result) {
		return nil, trial.Result{}
	}
	return choice, result
}

// accept completes a candidate's witness.
func (c *court) accept(f *finding, choice []*item, result trial.Result, patient bool) (trial.Result, []*column.Interval) {
	w, p := &f.Witness, c.pass
	if patient && !result.Need.Met() {
		return result, nil
	}
	slices.SortFunc(choice, func(a, b *item) int { return c.rule.compare(a.member, b.member) })
	w.cut, w.from, w.until, w.proven = make([]cited, len(choice)), f.From, column.Dusk, result.Kind == trial.Proven
	for i, x := range choice {
		w.cut[i] = x.cited
	}
	f.Known = p.late && w.known
	switch {
	case result.Kind < trial.Possible:
	case f.Late && slices.Equal(w.cut, p.held.cut):
		// Candidates of one moment may have waited for the same witness.
		return trial.Result{}, nil
	case f.Late:
		p.held = *w
	default:
		if end, _ := c.End(w); end > f.From {
			p.current, c.covered = *w, end
		}
	}
	return result, c.intervalsOf(choice)
}

// End is where the first of a witness's spells does, unless the group changes or one of them ceases to count before.
// Those are known only as far as the front.
func (c *court) End(w *witness) (label int64, grows bool) {
	if len(w.cut) == 0 {
		return column.Dawn, false
	}
	if w.until < column.Dusk {
		return w.until, false
	}
	p := c.pass
	label = p.front.New
	if p.late && !c.rule.Lasts {
		// A late verdict gives its own end.
		label = max(label, p.span.Hi)
	}
	stop := func(at int64) {
		if at > w.from {
			label = min(label, at)
		}
	}
	if i, _ := slices.BinarySearch(p.breaks, w.from+1); i < len(p.breaks) {
		stop(p.breaks[i])
	}
	for _, x := range w.cut {
		end, _ := c.Reader.End(c.rule.Members[x.member].Track, x.spell)
		label = min(label, end)
		for _, excluded := range p.members[x.member].excluded {
			stop(excluded.Lo)
		}
		for _, owed := range p.members[x.member].owed {
			if !w.known {
				stop(owed.Hi)
			}
		}
	}
	if label < p.front.New {
		w.until = label
	}
	return label, label >= p.front.New
}

// Parts lists a witness's spells.
func (c *court) Parts(w *witness, parts []timeline.Part) []timeline.Part {
	for _, x := range w.cut {
		parts = append(parts, timeline.Part{Track: c.rule.Members[x.member].Track, First: x.spell, Last: x.spell})
	}
	return parts
}

// Complete gives a sum's violation its total, and puts its largest terms first.
func (c *court) Complete(v *verdict.Verdict, _ *witness) {
	summer, sums := c.Reader.Matcher(c.rule.Index).Matcher.(*rules.Summer)
	if !sums {
		return
	}
	type valued struct {
		verdict.Interval
		term float64
	}
	terms := make([]valued, len(v.Intervals))
	for i, interval := range v.Intervals {
		terms[i] = valued{interval, summer.Term(interval.State)}
	}
	slices.SortStableFunc(terms, func(a, b valued) int { return cmp.Compare(b.term, a.term) })
	// JSON has no infinity.
	const greatest = 1e308
	for i := range terms {
		v.Intervals[i], v.Total = terms[i].Interval, min(v.Total+terms[i].term, greatest)
	}
}
