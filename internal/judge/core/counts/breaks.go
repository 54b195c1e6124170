package counts

import (
	"cmp"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/cause"
	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/judge/core/trial"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// Two witnesses of a group do not show whether it failed between them, since members that neither cites may have stood in.
// So the whole group is asked, wherever by the labels no witness lasts. The answers do not depend on the windows.

// riser is the first event from some label on at which a member takes a state that adds to the total.
type riser struct {
	member int32
	column.Interval
	// unsaved, unless it is met, says that this is only the member's newest event.
	unsaved cause.Need
}

// Lapse tests whether the total may have sufficed until the first rise at or after a finding's label.
// Whichever member that truly is, only spells that began before the label can have made up the total.
func (c *court) Lapse(f *finding) trial.Result {
	if !c.rule.Counts() {
		if c.unbroken(c.pass.line.Covered(), f.From) {
			return trial.Result{Kind: trial.Possible}
		}
		return trial.Result{Kind: trial.Refuted}
	}
	c.rule.turnTo(c.worker, cmp.Or(f.Witness.sheet, sheet{f.From, f.From + 1}))
	items := c.withHeavierBuried(c.rule.itemsAt(c.worker, c.pass, &finding{From: f.From, Witness: witness{anchored: true}}))
	if c.rule.large(c.pass) {
		// Any riser can show that it may have sufficed, and the first are the likeliest. To list all would read the whole group.
		if result := c.sufficedUntilAny(items, c.nextToRise(f.From), f.From); result.Kind != trial.Refuted && result.Need.Met() {
			return result
		}
	}
	return c.sufficedUntilAny(items, c.seats, f.From)
}

// StoodIn implements timeline.Group. It is Lapse for a label that a witness lasts beyond. It leaves the worker's items as they are.
func (c *court) StoodIn(label, ended int64) trial.Result {
	result, lack := trial.Result{Kind: trial.Possible}, c.rule.need
	if c.rule.large(c.pass) || c.lacksMember(event.Range{Lo: label - c.sharp, Hi: ended + 1}) {
		return result
	}
	risers, v := c.risers(c.seats, label), &c.view
	for _, m := range c.near {
		if c.rule.Marks[m].Begin >= label {
			continue
		}
		track, heaviest := c.rule.Members[m].Track, int64(0)
		c.Reader.View(track, c.rule.Members[m].Slot, label-c.sharp, ended+1, v)
		first, end := v.Between(label-c.sharp, label)
		for spell := first; spell < end; spell++ {
			if v.Classes[spell] == rules.Never {
				continue
			}
			weight, _ := c.rule.weigh(c.worker, v, spell)
			x, lasted := item{term: term{cited: cited{m, v.First + int64(spell)}, end: v.Starts[spell+1]}}, result
			// If its member's next spell counts too, that may be the rise.
			if weight > heaviest && x.end <= ended && spell+1 < len(v.Classes) && (spell+1 < end || v.Classes[spell+1] == rules.Never) {
				c.Reader.Interval(track, x.spell, &x.interval)
				lasted = c.lastedUntilAny(&x, risers)
			}
			if lasted.Kind != trial.Refuted {
				heaviest, result.Need = max(heaviest, weight), cmp.Or(result.Need, lasted.Need)
			}
		}
		lack -= min(heaviest, lack)
	}
	if lack > 0 {
		return trial.Result{Kind: trial.Refuted}
	}
	return result
}

// lacksMember reports whether nothing is known of some member in a time. It may have stood in, and a break of no length would have no doubt to say so.
func (c *court) lacksMember(during event.Range) bool {
	present, v := 0, &c.view
	meets := func(time event.Range) bool { return time.Lo < during.Hi && during.Lo < time.Hi }
	for _, m := range c.seats {
		if !c.rule.belongs(m, during.Lo, during.Hi-1) {
			continue
		}
		if present++; c.rule.Marks[m].Begin >= during.Hi || slices.ContainsFunc(c.pass.members[m].excluded, meets) {
			return true
		}
		c.Reader.View(c.rule.Members[m].Track, c.rule.Members[m].Slot, during.Lo, during.Hi, v)
		for spell, end := v.Between(during.Lo, during.Hi); spell < end; spell++ {
			if _, known := v.State(spell); !known && c.rule.belongs(m, v.Starts[spell], v.Starts[spell+1]-1) {
				return true
			}
		}
	}
	return present < c.rule.lineupAt(during.Lo).size
}

// nextToRise returns the members of the sheet's first few terms from a label on. The terms must be sorted.
func (c *court) nextToRise(label int64) (members []int32) {
	const few = 8
	first, _ := slices.BinarySearchFunc(c.terms, label, func(t term, label int64) int { return cmp.Compare(t.start, label) })
	for _, t := range c.terms[first:min(first+few, len(c.terms))] {
		members = append(members, t.member)
	}
	return members
}

// sufficedUntilAny is Lapse for the rises of some members.
func (c *court) sufficedUntilAny(items []*item, members []int32, label int64) trial.Result {
	var risers []*riser
	var pending []cause.Need
	lack := c.rule.need
	c.round++
	for _, x := range items {
		if x.start >= label || x.end+c.sharp < label || c.chosenIn[x.member] == c.round {
			continue
		}
		if x.end < label {
			if risers == nil {
				risers = c.risers(members, label)
			}
			result := c.lastedUntilAny(x, risers)
			if !result.Need.Met() {
				pending = append(pending, result.Need)
			}
			if result.Kind == trial.Refuted {
				continue
			}
		}
		c.chosenIn[x.member] = c.round
		if lack -= x.weight; lack > 0 {
			continue
		}
		if len(pending) > 0 {
			return trial.Result{Kind: trial.Possible, Need: pending[0]}
		}
		return trial.Result{Kind: trial.Possible}
	}
	return trial.Result{Kind: trial.Refuted}
}

// unbroken reports whether a plain `all` rule may have held between two witnesses. One member's failing is a lapse, whenever it truly came.
func (c *court) unbroken(from, to int64) bool {
	if to > from+c.reach {
		return false
	}
	for _, m := range c.seats {
		member, v := &c.rule.Members[m], &c.view
		if c.rule.Marks[m].Begin >= to || !c.rule.belongs(m, from, to-1) {
			continue
		}
		c.Reader.View(member.Track, member.Slot, from, to, v)
		for i := v.At(from); i < len(v.Classes) && v.Starts[i] < to; i++ {
			if !satisfies(v.Classes[i]) && c.rule.belongs(m, max(from, v.Starts[i]), min(to, v.Starts[i+1])-1) {
				return false
			}
		}
	}
	return true
}

// lastedUntilAny tests whether a spell that has ended may have lasted until one of some events, which are in order.
func (c *court) lastedUntilAny(x *item, risers []*riser) (result trial.Result) {
	large := c.rule.large(c.pass)
	for i := 0; i < len(risers) && risers[i].Open.Label() <= x.end+c.sharp; i++ {
		y := risers[i]
		if y.member == x.member || clock.Skewed(x.interval.Close.Clock, y.Open.Clock, c.Trial.Epsilon) {
			continue
		}
		c.Work.Trials++
		// To refute a near miss takes a long walk to each riser, so a large group leaves it in doubt.
		tested := trial.Result{Kind: trial.NearMiss}
		if _, near := c.Trial.EndedEarly(&x.interval, &y.Interval); !near || !large {
			tested = c.Trial.Lasted(&x.interval, &y.Interval, false)
		}
		switch {
		case tested.Kind == trial.Refuted:
		case !y.unsaved.Met():
			result = trial.Result{Kind: trial.Possible, Need: y.unsaved}
		case tested.Kind < trial.Possible && !tested.Need.Met():
			result = trial.Result{Kind: trial.Possible, Need: tested.Need}
		default:
			return trial.Result{Kind: trial.Possible}
		}
	}
	return result
}

// risers lists those of some members that lie within the reach of a label, in order.
func (c *court) risers(members []int32, label int64) []*riser {
	risers, v, last := []*riser{}, &c.view, label+c.sharp
	for _, m := range members {
		member := &c.rule.Members[m]
		if c.rule.Marks[m].Begin > last {
			continue
		}
		c.Reader.View(member.Track, member.Slot, label, last+1, v)
		spell := column.Search(v.Starts[:len(v.Classes)], label)
		for spell < len(v.Classes) && v.Classes[spell] == rules.Never {
			spell++
		}
		if spell < len(v.Classes) {
			y := &riser{member: m}
			c.Reader.Interval(member.Track, v.First+int64(spell), &y.Interval)
			risers = append(risers, y)
		} else if newest, found := c.newest(m, label, last); found {
			risers = append(risers, &riser{m, newest, growth(&newest)})
		}
	}
	slices.SortStableFunc(risers, func(a, b *riser) int { return cmp.Compare(a.Open.Label(), b.Open.Label()) })
	return risers
}

// Clocks covers those of each member's events on both sides of a label. Its other events are further off, whatever their clocks.
func (c *court) Clocks(label int64) (hull clock.Hull) {
	for _, m := range c.seats {
		member := &c.rule.Members[m]
		if c.rule.Marks[m].Begin > label || !c.rule.belongs(m, label-1, label) || kernel.Within(c.pass.members[m].excluded, label) {
			continue
		}
		c.Reader.View(member.Track, member.Slot, label, label+1, &c.view)
		c.covers = c.view.Covers(c.covers[:0], label-1, label+1)
		for _, cover := range c.covers {
			hull.Add(cover.Clock, 0)
		}
	}
	return hull
}
