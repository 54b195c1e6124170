package counts

import (
	"slices"
	"sort"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/judge/core/trial"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// cut is the first sieve of a plain `all` rule, in the manner of Garg and Waldecker. It has a spell for each member,
// before which no witness can have one, and no witness begins before the latest of their starts.
//
// A member moves on if its spell does not satisfy the rule, ended out of the reach of that start, or ended before
// a message that another had received when its own spell began. None moves back, so the work is linear in the events.
// Any part of a group gives a valid cut, and a message that is overlooked only leaves it further back.
type cut struct {
	*worker
	// reach covers the clocks of those that take part.
	reach int64
	// latest is that start, and to the end of the window.
	latest, to    int64
	places, saved []place
	// tried is the label of the newest anchor.
	tried int64
	// placeOf has, by a stream's ID, one more than the index of its member's place.
	placeOf []int32
	indexed bool
	// moved lists the places whose messages have yet to be followed.
	moved    []int32
	mentions []column.Mention
	live     []event.Range
	// spells has the places' intervals, and failed those that a test has found to end too soon.
	spells []column.Interval
	failed []int
}

type place struct {
	view   *column.View
	member int32
	// spell is an index in the view, and followed that of the last spell whose messages have been followed.
	spell, followed int
	// read is that of the spell whose interval the cut has.
	read int
	// closing is the event that ends the spell, if it has been looked up.
	closing column.Mention
	listed  bool
}

// narrow returns the parts of the viewed window outside which no witness begins, and no doubt matters.
// It adds to some findings the time in which a large group may have near misses, which are then not sought one by one.
func (r *rule) narrow(w *worker, findings []finding, from, to int64) ([]event.Range, []finding) {
	c := &w.cut
	if r.Counts() {
		return append(c.live[:0], event.Range{Lo: from, Hi: to}), findings
	}
	w.round++
	w.chosenIn = grown(w.chosenIn, len(r.members))
	for _, d := range w.doubts {
		w.chosenIn[d.member] = w.round
	}
	takesPart := func(m int32) bool { return w.chosenIn[m] != w.round && r.belongsThroughout(m, from-w.reach-1, to) }
	c.place(w, w.ruledOutUntil(from, to, takesPart), to, takesPart)
	leeway, _ := clock.Leeway(&w.hull, &w.hull, w.Trial.Epsilon)
	coarse := len(w.near) > r.Env.LargeGroup && w.reach > leeway
	whole, start := len(c.places) == len(w.near), c.latest
	for {
		rests, worst := c.settleExactly(r.Members, trial.NearMiss)
		if !rests {
			break
		}
		part := c.rest()
		if coarse && whole && worst == trial.NearMiss {
			findings = append(findings, finding{From: part.Lo, To: part.Hi, Reason: verdict.Skew})
		}
		c.live = append(c.live, part)
	}
	var uncertain []event.Range
	for i := 0; coarse && i < len(findings); i++ {
		if f := &findings[i]; f.Reason == verdict.Skew {
			uncertain = append(uncertain, event.Range{Lo: f.From, Hi: f.To})
		}
	}
	if len(uncertain) == 0 || len(c.live) == 0 {
		return kernel.Union(c.live), findings
	}
	// In time that is uncertain anyway only violations matter, and those pass test 2 however wide the bounds are.
	var live []event.Range
	uncertain = kernel.Union(uncertain)
	for _, part := range c.live {
		for sure := range kernel.Outside(uncertain, part.Lo, part.Hi) {
			live = append(live, sure)
		}
	}
	for _, d := range w.doubts {
		if d.reason == verdict.Skew && !slices.ContainsFunc(w.doubts, func(o doubt) bool { return o.member == d.member && o.reason != verdict.Skew }) {
			w.chosenIn[d.member] = 0
		}
	}
	c.place(w, start, to, takesPart)
	for c.reach = leeway; ; live = append(live, c.rest()) {
		if rests, _ := c.settleExactly(r.Members, trial.TooShort); !rests {
			return kernel.Union(live), findings
		}
	}
}

// settleExactly is settle, but where bounds are too wide to rule much out, the cut must also pass the tests as well as
// least. It gives the worst result of those. Every spell that begins where the cut rests costs a search of the group, and a test costs one.
func (c *cut) settleExactly(members []kernel.Member, least trial.Kind) (rests bool, worst trial.Kind) {
	if c.reach < c.Trial.Epsilon || len(c.places) < 2 || clock.Troubled(&c.hull, &c.hull, c.Trial.Epsilon) {
		return c.settle(), trial.Proven
	}
	c.spells = grown(c.spells, len(c.places))
	for c.settle() {
		c.intervals, c.failed, worst = c.intervals[:0], c.failed[:0], trial.Proven
		for i := range c.places {
			if p := &c.places[i]; p.read != p.spell {
				if _, known := p.view.State(p.spell); !known {
					return true, trial.Proven
				}
				p.read = p.spell
				c.Reader.Interval(members[p.member].Track, p.view.First+int64(p.spell), &c.spells[i])
			}
			c.intervals = append(c.intervals, &c.spells[i])
		}
		c.Work.Trials += len(c.places)
		c.set.Try(c.intervals, func(p trial.Pair, r trial.Result) (fails bool) {
			if worst, fails = min(worst, r.Kind), r.Kind < least; fails {
				c.failed = append(c.failed, p.End)
			}
			return fails
		})
		if len(c.failed) == 0 {
			return true, worst
		}
		for _, i := range c.failed {
			c.move(int32(i), c.places[i].read+1)
		}
	}
	return false, worst
}

// rest returns the time for which a cut that rests need not be tried again, and goes past that.
func (c *cut) rest() event.Range {
	part := event.Range{Lo: c.latest, Hi: c.restsUntil()}
	c.latest = part.Hi
	return part
}

// ruledOutUntil returns the label before which the members with the narrower clocks leave no witness in a window.
// One wide clock makes the group's reach long, and the whole cut would then rest everywhere.
func (w *worker) ruledOutUntil(from, to int64, takesPart func(m int32) bool) int64 {
	reach := w.reach
	if reach <= 2*w.Trial.Epsilon || len(w.near) == 0 {
		return from
	}
	reachOf := func(h *clock.Hull) int64 { return clock.Reach(h, h, w.Trial.Epsilon, w.Trial.Refute) }
	reaches := make([]int64, len(w.near))
	for i, m := range w.near {
		reaches[i] = reachOf(w.views[m].Hull)
	}
	slices.Sort(reaches)
	median := reaches[(len(reaches)-1)/2]
	// A wide clock may date a witness up to a reach after the others' last start.
	w.cut.place(w, from-reach, to, func(m int32) bool { return reachOf(w.views[m].Hull) <= 2*median && takesPart(m) })
	var hull clock.Hull
	for _, p := range w.cut.places {
		hull.Include(p.view.Hull)
	}
	w.cut.reach = reachOf(&hull)
	if w.cut.reach > reach/2 || clock.Troubled(&hull, &hull, w.Trial.Epsilon) {
		return from
	}
	w.cut.settle()
	return min(max(from, w.cut.latest), to)
}

// mayAnchor reports whether the cut allows a witness of a plain `all` rule with a spell that begins at a label of the sheet.
// Where bounds are wide, one witness leaves the cut at rest for a whole reach, and most such spells fail among their neighbours.
func (r *rule) mayAnchor(w *worker, p *pass, label int64) bool {
	c, s := &w.cut, w.sheet
	if !w.placed || label < c.tried {
		c.place(w, s.from, s.to, func(m int32) bool {
			return len(p.members[m].owed) == 0 && r.belongsThroughout(m, s.from-w.reach-1, s.to)
		})
		w.placed = true
	}
	c.latest, c.tried, w.Work.Hits = max(c.latest, label), label, w.Work.Hits+len(c.places)/4
	if !c.settle() || c.latest > label {
		return false
	}
	w.sortTerms()
	first := sort.Search(len(w.terms), func(i int) bool { return w.terms[i].start >= label })
	anchors, least := w.terms[first:], c.places
	if len(anchors) == 0 || anchors[0].start > label {
		return false
	}
	i := slices.IndexFunc(c.places, func(p place) bool { return p.member == anchors[0].member })
	if i >= 0 && (len(anchors) == 1 || anchors[1].start > label) {
		if !c.admits(int32(i), int(anchors[0].spell-c.places[i].view.First)) {
			return false
		}
		least = c.saved
	}
	w.floors = grown(w.floors, len(r.members))
	for _, p := range least {
		w.floors[p.member] = p.view.First + int64(p.spell)
	}
	return true
}

// place begins a cut of the viewed members that take part.
func (c *cut) place(w *worker, from, to int64, takesPart func(m int32) bool) {
	c.worker, c.reach, c.latest, c.to, c.tried = w, w.reach, from, to, from
	c.places, c.moved, c.live, c.indexed = c.places[:0], c.moved[:0], c.live[:0], false
	for _, m := range w.near {
		if takesPart(m) {
			c.places = append(c.places, place{view: &w.views[m], member: m, spell: -1, followed: -1, read: -1})
		}
	}
}

// admits reports whether a cut that rests can have a member's spell, and none that begins later. It leaves the cut as it was, and the least such one saved.
func (c *cut) admits(i int32, spell int) bool {
	if spell < c.places[i].spell {
		return false
	}
	latest, to := c.latest, c.to
	c.saved, c.to = append(c.saved[:0], c.places...), latest+1
	c.move(i, spell)
	c.followMessages()
	admitted := c.latest == latest && c.places[i].spell == spell
	c.places, c.saved, c.moved, c.latest, c.to = c.saved, c.places, c.moved[:0], latest, to
	return admitted
}

// settle moves the cut until it rests, and reports whether that is within the window.
func (c *cut) settle() bool {
	for c.followClocks() {
		before := c.latest
		if c.followMessages(); c.latest == before {
			return true
		}
	}
	return false
}

func (c *cut) followClocks() bool {
	for i, rested := 0, 0; rested < len(c.places) && c.latest < c.to; i = (i + 1) % len(c.places) {
		before, p := c.latest, &c.places[i]
		if p.spell < 0 || p.view.Starts[p.spell+1] < c.latest-c.reach {
			first, _ := p.view.Between(c.latest-c.reach, column.Dusk)
			c.move(int32(i), first)
		}
		if rested++; c.latest > before {
			rested = 1
		}
	}
	return c.latest < c.to
}

// move takes a member to its first spell from a given one on that may satisfy the rule.
func (c *cut) move(i int32, spell int) {
	p := &c.places[i]
	for spell < len(p.view.Classes) && p.view.Classes[spell] == rules.Never {
		spell++
	}
	if spell == len(p.view.Classes) {
		c.latest = c.to
		return
	}
	p.spell, p.closing, c.latest = spell, column.Mention{}, max(c.latest, p.view.Starts[spell])
	if !p.listed {
		p.listed, c.moved = true, append(c.moved, i)
	}
}

func (c *cut) followMessages() {
	if !c.indexed {
		c.index()
	}
	for len(c.moved) > 0 && c.latest < c.to {
		// The newest move is the furthest ahead, and so the likeliest to end the search.
		last := len(c.moved) - 1
		p := &c.places[c.moved[last]]
		c.moved, p.listed = c.moved[:last], false
		c.mentions = p.view.Heard(c.mentions[:0], p.followed, p.spell)
		p.followed, c.Work.Hits = p.spell, c.Work.Hits+len(c.mentions)
		for i := range c.mentions {
			c.push(&c.mentions[i])
		}
	}
}

// push moves a member beyond the spells that had ended when it sent a message.
func (c *cut) push(sent *column.Mention) {
	if int(sent.ID) >= len(c.placeOf) || c.placeOf[sent.ID] == 0 || c.latest >= c.to {
		return
	}
	i := c.placeOf[sent.ID] - 1
	p := &c.places[i]
	if p.closing.Seq == 0 {
		p.closing = p.view.Closing(p.spell)
	}
	spell := p.spell
	for closing := p.closing; closing.ID == sent.ID && closing.Seq <= sent.Seq; closing = p.view.Closing(spell) {
		spell++
	}
	if spell > p.spell && p.view.BearsOut(sent) {
		c.move(i, spell)
	}
}

func (c *cut) index() {
	c.placeOf = grown(c.placeOf, c.Reader.Streams())
	clear(c.placeOf)
	c.indexed = true
	for i := range c.places {
		c.placeOf[c.places[i].view.StreamID()] = int32(i + 1)
	}
}

// restsUntil returns a label after the latest start, before which the cut need not be tried again:
// the first at which some member may be false, or has had to move for a while.
func (c *cut) restsUntil() int64 {
	first := int64(column.Dusk)
	for _, p := range c.places {
		first = min(first, p.view.Starts[p.spell+1])
	}
	end := min(c.to, max(min(first, c.to)+c.reach+1, c.latest+c.Trial.Epsilon))
	for _, p := range c.places {
		for i := p.spell + 1; i < len(p.view.Classes) && p.view.Starts[i]+c.reach < end; i++ {
			if p.view.Classes[i] == rules.Never {
				end = p.view.Starts[i] + c.reach + 1
			}
		}
	}
	return max(end, c.latest+1)
}
