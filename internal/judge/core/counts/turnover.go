package counts

import (
	"cmp"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/judge/core/trial"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// Labels date joinings and leavings no better than other events. So near one, a plain `all` rule may have had fewer members
// than it seems, and those may have violated it. Such a witness is only possible, and covers only its own label.
//
// Only the author of a file gives a group's first members one date, or its last ones, and means that they came or went together.

// findBoundaries notes where a member of a plain `all` rule joins, and where it leaves.
// The rest may then make one. If nothing shows that it had left by then, they are proven once it is out of reach.
func (r *rule) findBoundaries(w *worker, p *pass, m int32, from, to int64) {
	if r.Members[m].ListedSince() == column.Dawn && len(r.Members[m].Away) == 0 {
		return
	}
	for stay := range r.stays(m) {
		if from <= stay.Lo && stay.Lo < to {
			r.noteJoining(p, m, stay.Lo)
		}
		if r.Members[m].RenamedAt(stay.Hi) {
			// The rest may make a witness from that very label.
			w.retries = append(w.retries, stay.Hi)
			continue
		}
		if stay.Hi < to && from <= stay.Hi+r.mostReach() {
			w.retries = append(w.retries, stay.Hi, stay.Hi+r.mostReach())
		}
		// One that did not satisfy the rule may have left sooner than it seems, before the others' overlap had ended.
		if v := &w.views[m]; from <= stay.Hi && stay.Hi < to && r.Marks[m].Begin < to && v.Classes[v.At(stay.Hi-1)] == rules.Never {
			w.departures = append(w.departures, stay.Hi)
		}
		if from < stay.Hi && stay.Hi <= to && stay.Lo < stay.Hi && !p.late {
			w.leavings = append(w.leavings, stay.Hi)
		}
	}
}

// noteJoining ends a pass's witnesses where a member joins. Those of a large group may stand for it until the second is over.
// Otherwise a crowd that joins a violation would cite the square of its states.
func (r *rule) noteJoining(p *pass, m int32, at int64) {
	if !r.large(p) || r.Lasts || p.late || r.Members[m].RenamedAt(at) {
		p.breaks = append(p.breaks, at)
		return
	}
	p.members[m].joining = append(p.members[m].joining, event.Range{Lo: at, Hi: timeline.Second(at) + moment})
}

// joinersEnd lowers the end of a witness to where it ceases to stand for those that have joined since it began.
// Each must still be in its first state, satisfy the rule by it, and be in no doubt.
func (c *court) joinersEnd(w *witness, label int64) int64 {
	for _, m := range c.rule.roll.seats {
		s := &c.pass.members[m]
		for _, joining := range s.joining {
			if joining.Lo <= w.from || joining.Lo >= label {
				continue
			}
			label = min(label, joining.Hi)
			v := &c.view
			c.Reader.View(c.rule.Members[m].Track, c.rule.Members[m].Slot, joining.Lo, label, v)
			if spell := v.At(joining.Lo); spell >= 0 && spell < len(v.Classes) && satisfies(v.Classes[spell]) {
				label = min(label, v.Starts[spell+1])
			} else {
				label = joining.Lo
			}
			for _, doubt := range slices.Concat(s.excluded, s.disputed, s.owed) {
				if doubt.Hi > joining.Lo {
					label = min(label, max(doubt.Lo, joining.Lo))
				}
			}
		}
	}
	return label
}

// appendLastMembers appends a candidate just before each leaving that may be the whole group's last.
func (r *rule) appendLastMembers(w *worker, findings []finding) []finding {
	slices.Sort(w.leavings)
	for _, left := range slices.Compact(w.leavings) {
		stays := func(m int32) bool {
			return r.belongsThroughout(m, left-w.reach-1, left+w.reach+1) && r.members[m].watermark > left+w.reach
		}
		follows := func(m int32) bool { return r.belongsThroughout(m, left-1, left+1) }
		parting := func(m int32) bool { _, found := r.partingSpell(w, m, left); return found }
		if !slices.ContainsFunc(w.near, stays) && (slices.ContainsFunc(w.near, follows) || slices.ContainsFunc(w.near, parting)) {
			findings = append(findings, finding{From: left - 1, Witness: witness{sheet: sheet{left - 1, left}, anchored: true, outlasts: true}})
		}
	}
	return findings
}

// partingSpell returns one that satisfies the rule, and begins at the very label at which its member leaves.
func (r *rule) partingSpell(w *worker, m int32, left int64) (spell int64, found bool) {
	if stay, _ := r.stayAt(m, left-1); stay.Hi != left {
		return 0, false
	}
	v := &w.view
	w.Reader.View(r.Members[m].Track, r.Members[m].Slot, left, left+1, v)
	for i := v.At(left); i >= 0 && v.Starts[i] == left; i-- {
		if satisfies(v.Classes[i]) {
			return v.First + int64(i), true
		}
	}
	return 0, false
}

// stayAt returns the stay of a process that is a member at a label.
func (r *rule) stayAt(m int32, label int64) (event.Range, bool) {
	for stay := range r.stays(m) {
		if stay.Lo <= label && label < stay.Hi {
			return stay, true
		}
	}
	return event.Range{}, false
}

// founding returns the label up to which stays are no joinings, given the group's first. They began together, or before this version of the rule.
func (r *rule) founding(first int64) int64 {
	founders := 0
	for m := range r.Everyone {
		if r.Marks[m].Begin != first {
			continue
		}
		if founders++; founders > 1 || r.Members[m].Track.Begin < first {
			return first
		}
	}
	return first - 1
}

// justJoined reports whether a stay began within the reach of a label. The first saved event of a process that ran before is no joining.
func (c *court) justJoined(m int32, stay event.Range, label int64) bool {
	if stay.Lo < label-c.reach || stay.Lo <= c.rule.founded || c.rule.Members[m].RenamedAt(stay.Lo) {
		return false
	}
	v := &c.views[m]
	spell := v.At(stay.Lo)
	_, known := v.State(spell)
	return !known || !c.Reader.Unbegun(c.rule.Members[m].Track, v.First+int64(spell), stay.Lo)
}

// mayJoinAfter reports whether a stay may have begun after a spell did.
func (c *court) mayJoinAfter(m int32, stay event.Range, x *item) bool {
	absence, known := c.rule.absence(c.worker, m, stay, true)
	return !known || c.Trial.Lasted(&absence, &x.interval, false).Kind != trial.Refuted
}

// crowded reports whether a large group has just had a witness of this kind. Otherwise a crowd would have one for each member.
func (c *court) crowded(label int64) bool {
	return c.rule.large(c.pass) && c.pass.turnover < label && label <= c.pass.turnover+c.reach
}

// seekWithoutJoiners leaves out the members that may have joined later than they seem to.
func (c *court) seekWithoutJoiners(s *search, items []*item, f *finding) ([]*item, trial.Result) {
	if c.crowded(f.From) {
		return nil, trial.Result{}
	}
	joiners, label := map[int32]event.Range{}, f.From
	if c.rule.Lasts && c.pass.line.Covered() < label-c.reach {
		// A stretch that begins here ends when they join, and must have room before that.
		label += max(c.rule.Length-c.rule.Drift, 0)
	}
	for _, m := range c.near {
		if stay, belongs := c.rule.stayAt(m, f.From); belongs && !c.overlooked(m, f.From) && stay.Lo >= label-c.reach && c.justJoined(m, stay, f.From) {
			joiners[m] = stay
		}
	}
	for _, x := range items {
		if x.start == f.From {
			delete(joiners, x.member)
		}
	}
	if len(items) > 0 && int64(len(joiners)) == c.need(f) {
		// They are all new. One must have been there, and the first to satisfy the rule leaves the others the most room.
		delete(joiners, slices.MinFunc(items, func(a, b *item) int { return cmp.Compare(a.start, b.start) }).member)
	}
	for len(joiners) > 0 {
		rest := slices.DeleteFunc(slices.Clone(items), func(x *item) bool { _, joins := joiners[x.member]; return joins })
		choice, result := c.seek(s, rest, c.need(f)-int64(len(joiners)), f)
		if choice == nil {
			break
		}
		latest, before := slices.MaxFunc(choice, func(a, b *item) int { return cmp.Compare(a.start, b.start) }), len(joiners)
		for _, m := range c.near {
			if stay, joins := joiners[m]; joins && !c.mayJoinAfter(m, stay, latest) {
				delete(joiners, m)
			}
		}
		if len(joiners) == before {
			f.Witness.until = f.From
			return choice, result
		}
	}
	return nil, trial.Result{}
}

// outlastingLeavers leaves out the items that had surely ended while a member which departs at a candidate still failed the rule.
func (c *court) outlastingLeavers(items []*item, f *finding) []*item {
	if !f.Witness.departs || !slices.ContainsFunc(items, func(x *item) bool { return x.end <= f.From }) {
		return items
	}
	for _, m := range c.near {
		stay, belongs := c.rule.stayAt(m, f.From-1)
		if v := &c.views[m]; !belongs || stay.Hi != f.From || v.Classes[v.At(f.From-1)] != rules.Never || c.rule.Members[m].RenamedAt(f.From) {
			continue
		}
		if leaving, known := c.rule.absence(c.worker, m, stay, false); known && !c.justJoined(m, stay, f.From) {
			items = slices.DeleteFunc(slices.Clone(items), func(x *item) bool {
				return x.end <= f.From && c.Trial.Lasted(&x.interval, &leaving, false).Kind == trial.Refuted
			})
		}
	}
	return items
}

// tryLastMember seeks a spell of a member that is about to leave, and may have outlasted all the others.
// If one that stays beyond them satisfied the rule too, the last of their departures has the witness.
func (c *court) tryLastMember(f *finding, patient bool) (trial.Result, []*column.Interval) {
	if !f.Late && (c.covered > f.From || c.crowded(f.From)) {
		return trial.Result{}, nil
	}
	c.rule.turnTo(c.worker, f.Witness.sheet)
	items := c.rule.itemsAt(c.worker, c.pass, f)
	for _, m := range c.near {
		if spell, found := c.rule.partingSpell(c.worker, m, f.From+1); found {
			x := &item{term: term{cited: cited{m, spell}}}
			c.Reader.Interval(c.rule.Members[m].Track, spell, &x.interval)
			items = append(items, x)
		}
	}
	if !c.pass.late {
		// The predicate of that time was named without them.
		items = c.withoutOwed(items, f.From)
	}
	for _, x := range items {
		if stay, _ := c.rule.stayAt(x.member, f.From); stay.Hi != f.From+1 {
			continue
		}
		if result := c.alone(x, f.From); result.Kind != trial.Refuted {
			f.Witness.until = f.From
			return c.accept(f, []*item{x}, result, patient)
		}
	}
	return trial.Result{}, nil
}

// alone tests whether each other member at a label may have left before a spell ended, or joined after it began.
func (c *court) alone(x *item, label int64) trial.Result {
	worst := trial.Result{Kind: trial.Possible}
	for _, m := range c.seats {
		stay, belongs := c.rule.stayAt(m, label)
		if !belongs || m == x.member {
			continue
		}
		result := trial.Result{Kind: trial.Possible}
		if !c.justJoined(m, stay, label) || !c.mayJoinAfter(m, stay, x) {
			result = c.outlasted(x, m, stay, label)
		}
		if result.Kind == trial.Refuted {
			return result
		}
		if result.Worse(worst) {
			worst = result
		}
	}
	return worst
}

// outlasted tests whether a spell may have lasted until the end of a stay that has a label.
func (c *court) outlasted(x *item, m int32, stay event.Range, label int64) trial.Result {
	r, result := c.rule, trial.Result{Kind: trial.Possible}
	leaving, known := r.absence(c.worker, m, stay, false)
	if stay.Hi == column.Dusk && !r.Members[m].NamingAt(label).Listed && !r.Finished {
		// Its next event may be its last.
		leaving, known = c.newest(m, label, label+c.reach)
		result = trial.Result{Kind: trial.TooShort, Need: growth(&leaving)}
	}
	if !known || c.Trial.Lasted(&x.interval, &leaving, false).Kind == trial.Refuted {
		return trial.Result{}
	}
	return result
}

// newest returns an interval that opens with a member's newest event, if that lies in a range of labels and its state is known.
func (c *court) newest(m int32, first, last int64) (x column.Interval, found bool) {
	member, v := &c.rule.Members[m], &c.view
	c.Reader.View(member.Track, member.Slot, first, last+1, v)
	spell := len(v.Classes) - 1
	if _, known := v.State(spell); !known || v.Starts[spell+1] < first || v.Starts[spell+1] > last {
		return x, false
	}
	c.Reader.Interval(member.Track, v.First+int64(spell), &x)
	x.Open = x.Close
	return x, true
}

// regroups returns the first label, from a given one on, at which a change of members ends a witness, or Dusk. A large group keeps its name through that.
func (c *court) regroups(w *witness, from int64) int64 {
	first := int64(column.Dusk)
	for _, m := range c.rule.seats(c.pass) {
		for stay := range c.rule.stays(m) {
			if stay.Lo >= from && !c.rule.Counts() {
				first = min(first, stay.Lo)
			}
			if from <= stay.Hi && stay.Hi < first && c.rule.Members[m].RenamedAt(stay.Hi) && slices.ContainsFunc(w.cut, func(x run) bool { return x.member == m }) {
				first = stay.Hi
			}
		}
	}
	return first
}
