package counts

import (
	"cmp"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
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
	// departs says that a member leaves there, which serves in place of a spell that begins.
	// outlasts says that one is about to, which may be the last of them all.
	departs, outlasts bool
	// batch, unless it is 0, says which of the burster's many spells that begin there are its anchors.
	batch, burster int32

	// If it is folded, it stands for the candidates before resumes.
	resumes int64

	cut []run
	// It was found at from. It ends at until, which is Dusk while that is not known.
	from, until int64
	// known says that it needs no member that is owed.
	// final says that no other witness can do better while it lasts.
	final, known, folded bool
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
	// Its end must be noted while its spells are kept.
	c.End(&p.narrow)
	return c
}

// Try seeks a witness where none stands, and a proven one where the one that stands is not.
func (c *court) Try(f *finding, patient bool) (trial.Result, []*column.Interval) {
	w, p := &f.Witness, c.pass
	w.until, c.floors = column.Dusk, c.floors[:0]
	if w.outlasts {
		return c.tryLastMember(f, patient)
	}
	s := search{worker: c.worker, patient: patient, large: c.rule.large(p)}
	levels := []trial.Kind{trial.Proven, trial.Possible, trial.TooShort, trial.NearMiss}
	if len(w.cut) > 0 && !f.Late && !f.Spare && w.from == p.current.from && sameSpells(w.cut, p.current.cut) {
		// The timeline had to wait before it could take this witness.
		p.current = p.former
		c.covered, _ = c.End(&p.current)
	}
	switch covered := !f.Late && c.covered > f.From; {
	case f.Spare && !covered, w.batch > 0 && !covered && !f.Late && len(w.cut) == 0 && p.found == f.From:
		return trial.Result{}, nil
	case f.Spare:
		levels = levels[:2]
	case covered && (p.current.final || !w.anchored && !w.grew):
		return trial.Result{}, nil
	case covered:
		levels = levels[:1]
	case s.large:
		// Whatever it finds is proven if it can be.
		levels = levels[1:]
	}
	owes := c.owes(f.From)
	if p.late && !owes && !c.rule.Lasts {
		return trial.Result{}, nil
	}
	c.rule.turnTo(c.worker, w.sheet)
	if w.anchored && !w.departs && !c.rule.Counts() && !c.rule.mayAnchor(c.worker, p, f.From) {
		return trial.Result{}, nil
	}
	items := c.outlastingLeavers(c.rule.itemsAt(c.worker, p, f), f)
	for _, s.least = range levels {
		if s.least < trial.Possible && s.below&(1<<trial.Possible-1)>>s.least == 0 {
			// No pair that was kept apart would pass now.
			continue
		}
		var choice []*item
		var result trial.Result
		if w.known = true; !owes || !c.passedOver(f.From) {
			choice, result = c.seek(&s, c.withoutOwed(items, f.From), c.need(f), f)
		}
		if choice == nil && owes {
			w.known = false
			choice, result = c.seek(&s, items, c.need(f), f)
		}
		if choice == nil && s.least == trial.Possible && w.anchored && !c.rule.Counts() && !p.late {
			choice, result = c.seekWithoutJoiners(&s, c.withoutOwed(items, f.From), f)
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
func (c *court) seek(s *search, items []*item, need int64, f *finding) ([]*item, trial.Result) {
	s.items, s.anchor, s.need = items, nil, need
	if s.need == 0 {
		return nil, trial.Result{}
	}
	if !f.Witness.anchored {
		return c.search(s, f.From)
	}
	burrows := c.burrows(items)
	if f.Witness.departs {
		return c.searchDeep(s, items, burrows)
	}
	anchors := c.anchorsOf(&f.Witness, items, burrows)
	if len(anchors) > 1 && (len(burrows) == 0 || len(anchors) > mostActive) {
		// A crowd that begins together would cost a search for each.
		choice, result := c.searchDeep(s, items, burrows)
		if choice == nil || slices.ContainsFunc(choice, func(x *item) bool { return x.start == f.From }) {
			return choice, result
		}
	}
	for _, s.anchor = range anchors {
		if choice, result := c.searchDeep(s, items, burrows); choice != nil {
			return choice, result
		}
	}
	return nil, trial.Result{}
}

// searchBeside returns a choice of some items that needs the anchor, if there is one.
func (c *court) searchBeside(s *search, items []*item) ([]*item, trial.Result) {
	s.keepBeside(items)
	choice, result := c.search(s, c.at)
	if choice == nil || s.anchor == nil || !s.padded(choice) {
		return choice, result
	}
	s.keepBeside(items)
	lean, leanResult, complete := s.needingAnchor(s.items)
	if !complete && s.least <= trial.Possible {
		// The others have had their verdict. Whether this term makes another violation is not known.
		return choice, trial.Result{Kind: trial.NearMiss}
	}
	return lean, leanResult
}

// need is the total that violates the rule at a candidate's label.
func (c *court) need(f *finding) (total int64) {
	if c.rule.Counts() {
		return c.rule.need
	}
	for _, m := range c.seats {
		if c.rule.belongs(m, f.From, f.From) && (!f.Witness.known || !c.overlooked(m, f.From)) {
			total++
		}
	}
	return total
}

// overlooked reports whether the main pass went over a label without knowing that a process was a member.
func (c *court) overlooked(m int32, label int64) bool {
	return kernel.Within(c.pass.members[m].owed, label) && !c.rule.Members[m].NamingAt(label).Listed
}

// owes reports whether a late pass may find a witness at a label that the main pass could not.
func (c *court) owes(label int64) bool {
	return c.pass.late && (c.pass.owes(label) || c.skips(label))
}

func (c *court) skips(label int64) bool {
	return c.Turn.Skipped.Lo <= label && label < c.Turn.Skipped.Hi
}

// passedOver reports whether the main pass could have no witness at a label: it skipped that, or a plain `all` rule lacked a member that is owed.
func (c *court) passedOver(label int64) bool {
	return c.skips(label) || slices.ContainsFunc(c.seats, func(m int32) bool {
		lacked := c.rule.members[m].lacked
		return lacked.Lo <= label && label < lacked.Hi && kernel.Within(c.pass.members[m].owed, label)
	})
}

func (c *court) search(s *search, label int64) (choice []*item, result trial.Result) {
	switch {
	case s.least == trial.Proven && !s.large:
		choice, result = s.pairwise()
	case slices.ContainsFunc(s.items, isDisputed):
		choice, result = s.despiteDisputes()
	case c.rule.Counts(), s.deep:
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

// mostHeld is how many late witnesses are kept anyway. An older one stays only for another candidate of its moment.
const mostHeld = 32

func (p *pass) hold(w *witness) {
	if i := len(p.held) - mostHeld; i >= 0 && !p.line.Holds(p.held[i].from) {
		p.held = slices.Delete(p.held, i, i+1)
	}
	p.held = append(p.held, *w)
}

// released reports whether a witness has been published after a relay's wait.
func (p *pass) released(w *witness) bool {
	for i := range p.held {
		if held := &p.held[i]; (held.from == w.from || i >= len(p.held)-mostHeld) && sameSpells(w.cut, held.cut) {
			return true
		}
	}
	return false
}

// accept completes a candidate's witness.
func (c *court) accept(f *finding, choice []*item, result trial.Result, patient bool) (trial.Result, []*column.Interval) {
	w, r, p := &f.Witness, c.rule, c.pass
	if patient && !result.Need.Met() || f.Tentative {
		return result, nil
	}
	again := len(w.cut) > 0
	if !f.Late {
		f.Adjoins = r.Lasts && !r.Counts() && (p.vacated <= f.From && f.From <= p.vacated+c.reach || c.covered < f.From && c.unbroken(c.covered, f.From))
	}
	if w.until == f.From {
		p.turnover = max(p.turnover, f.From)
	}
	slices.SortFunc(choice, func(a, b *item) int { return r.compare(a.member, b.member) })
	w.cut, w.from, f.Known = make([]run, len(choice)), f.From, p.late && w.known
	for i, x := range choice {
		w.cut[i] = run{x.cited, x.spell}
	}
	if r.Lasts && !r.Counts() && r.lineupAt(f.From).open {
		f.Slack = c.reach
		if r.weighOutsiders(c.worker, choice, f.From, trial.Result{Kind: trial.Proven}).Kind < trial.Unproven {
			f.Slack = timeline.Unprovable
		}
	}
	// A length is proven by the runs, whatever the spells come to.
	w.final = result.Kind == trial.Proven || r.large(p) && r.Counts() || r.For > 0 && r.Sum == "" && f.Slack < timeline.Unprovable
	switch {
	case result.Kind < trial.Possible, f.Late && r.Lasts:
	case f.Late && p.released(w), f.Spare && !again && (c.repeats(w, &p.current) || c.repeats(w, &p.narrow)):
		// Candidates of one moment may come to the same witness.
		return trial.Result{}, nil
	case !f.Late && !f.Spare && !r.Lasts && r.Counts() && c.covered > f.From && sameSpells(w.cut, p.current.cut):
		// Its proof came after its verdict, which stands. A plain `all` rule does prove the rest anew, once a leaver is out of reach.
		return trial.Result{}, nil
	case f.Late:
		p.hold(w)
	case f.Spare:
		p.narrow = *w
		c.End(&p.narrow)
	default:
		p.found = f.From
		c.fold(w, choice)
		if end, _ := c.End(w); end > f.From {
			p.former, p.current, c.covered = p.current, *w, end
		}
	}
	if r.runs() {
		return result, r.runIntervals(c.worker, choice, f.From)
	}
	return result, c.intervalsOf(choice)
}

// repeats reports whether an earlier witness has a new one's members, and still stands.
func (c *court) repeats(w, earlier *witness) bool {
	end, _ := c.End(earlier)
	return end > w.from && sameMembers(w.cut, earlier.cut)
}

// fold lets a large group's witness stand for the next candidates, if there is a storm.
func (c *court) fold(w *witness, choice []*item) {
	r, p := c.rule, c.pass
	if !r.large(p) || !r.Env.Rules.Fold || r.Finished || r.Lasts || p.late || !p.storm.note(w.from, weightOf(c.intervalsOf(choice))) {
		return
	}
	w.resumes = min(w.resumes, p.nextBreak(w.from))
	if end, _ := c.End(w); w.resumes > max(end, w.from+1) {
		w.folded, w.final, w.until = true, true, w.resumes
		// The storm is taken to go on meanwhile.
		p.storm += storm(w.resumes - w.from)
	}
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
		// A late verdict gives its own end, which must not be past that of its predicate.
		label = max(label, c.rule.outdated(c.worker, p, label, min(p.span.Hi, c.regroups(w, label))))
	}
	stop := func(at int64) {
		if at > w.from {
			label = min(label, at)
		}
	}
	stop(p.nextBreak(w.from))
	if c.rule.runs() {
		// Its copies must not grow with it, since they would not after a restore.
		w.cut = slices.Clone(w.cut)
	}
	for i := range w.cut {
		x := &w.cut[i]
		label = min(label, c.rule.extend(c.worker, x, label))
		for _, excluded := range p.members[x.member].excluded {
			stop(excluded.Lo)
		}
		for _, disputed := range p.members[x.member].disputed {
			if w.from < disputed.Lo && disputed.Lo < label && c.parted(w, x.member, disputed.Lo) {
				stop(disputed.Lo)
			}
		}
		for _, owed := range p.members[x.member].owed {
			if w.known {
				stop(owed.Lo)
			} else {
				stop(owed.Hi)
			}
		}
	}
	if !c.rule.Counts() && !p.late {
		label = c.joinersEnd(w, label)
	}
	grows = label >= p.front.New
	for i := 0; grows && c.rule.Finished && i < len(w.cut); i++ {
		// The last window of a trace may end just where a spell does.
		grows = c.rule.extend(c.worker, &w.cut[i], label+1) > label
	}
	// Nothing keeps its spells once the rule's version is over.
	if !grows || label >= c.rule.Until {
		w.until = label
	}
	return label, grows
}

// parted reports whether a member's clock is skewed against that of another of a witness's, once a dispute has begun.
func (c *court) parted(w *witness, m int32, label int64) bool {
	next := func(m int32) *clock.Clock {
		member := &c.rule.Members[m]
		c.Reader.View(member.Track, member.Slot, label, label+1, &c.view)
		c.covers = c.view.Covers(c.covers[:0], label, label+1)
		if len(c.covers) == 0 {
			return c.Reader.ClockAt(member.Track, label)
		}
		return c.covers[len(c.covers)-1].Clock
	}
	own := next(m)
	return slices.ContainsFunc(w.cut, func(x run) bool { return x.member != m && clock.Skewed(own, next(x.member), c.Trial.Epsilon) })
}

// Parts lists a witness's spells.
func (c *court) Parts(w *witness, parts []timeline.Part) []timeline.Part {
	for _, x := range w.cut {
		parts = append(parts, timeline.Part{Track: c.rule.Members[x.member].Track, First: x.spell, Last: x.last})
	}
	return parts
}

// Complete marks a fold, gives a sum's violation its total, and puts its largest terms first.
func (c *court) Complete(v *verdict.Verdict, w *witness) {
	if w.folded {
		v.Folded, v.To, v.Margins = true, w.until, verdict.Margins{}
		if v.Likelihood() == verdict.Unlikely {
			// It may stand for a likely one.
			v.Estimated, v.Overlap = false, 0
		}
	}
	for i := 0; c.rule.runs() && i < len(v.Intervals); i++ {
		// It cites the spell that was tested, and not its run.
		v.Intervals[i].Start = c.tested[i]
	}
	summer, sums := c.Reader.Matcher(c.rule.Index).Matcher.(*rules.Summer)
	if !sums {
		return
	}
	intervals, terms, order := slices.Clone(v.Intervals), make([]float64, len(v.Intervals)), make([]int, len(v.Intervals))
	for i := range intervals {
		terms[i], order[i] = summer.Term(intervals[i].State), i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Or(cmp.Compare(terms[b], terms[a]), a-b) })
	// JSON has no infinity.
	const greatest = 1e308
	for place, i := range order {
		v.Intervals[place], v.Total = intervals[i], min(v.Total+terms[i], greatest)
	}
}

// Fetch has nothing to do, since a witness is only sought in its trial.
func (*court) Fetch(*witness) {}
