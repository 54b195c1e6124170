package detect

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/envelope"
	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

const (
	// roundEvery is how often quiet pairs are published.
	roundEvery = time.Second
	// memberGrace is how late a new member's first event usually is, at most.
	memberGrace = int64(memberPatience)
	// clockMemory is how much later than the slowest guest a new one may begin, and still be quiet.
	// Thousands may be that late together, after an outage or as copies, and each that is later is paired with all.
	clockMemory = int64(10 * time.Minute)
)

// holdRounds gives a round to each join that is due one, or to all.
func (d *Detector) holdRounds(all bool) {
	for j := range d.joins {
		if (all || j.due <= d.store.Now()) && !d.held(j.rule) {
			j.due = d.store.Now() + roundEvery
			d.round(j)
		}
	}
	d.closeJoins()
}

// round publishes a join's quiet pairs as far as its guests have come, and dissolves those that have become quiet.
func (d *Detector) round(j *join) {
	if j.registry != nil && len(j.guests) > 0 {
		j.clearRegistry(d)
	}
	held := d.heedDrags(j)
	d.coverDoubted(j)
	for _, g := range j.guests {
		d.review(g)
	}
	d.compareClocks(j)
	d.liftBlankets(j)
	moved, pace := false, j.pace()
	for _, g := range j.guests {
		if g.From = g.To; !g.loose && !g.pending && g.begun && !d.heldUp(g) {
			to, ok := held[g]
			if !ok {
				to = g.reached()
			}
			if g.lapsed {
				to = max(to, pace)
			}
			g.To = min(to, g.sureTo())
		}
		if g.missed != nil && g.To > g.missed.until+j.rule.reach() {
			g.missed = nil
		}
		moved = moved || g.To > g.From
	}
	if moved && d.Err() == nil {
		d.emitGroup(j.rule, d.describe(j))
		d.front = max(d.front, j.decided)
	}
	d.dissolveAll(j)
	d.tidy(j)
	d.unjam(j)
	j.mergeSoon()
}

// dissolveAll looks at each running pair, in the order of their slots.
func (d *Detector) dissolveAll(j *join) {
	for i := range j.slots {
		for word := j.slots[i]; word != 0; word &= word - 1 {
			var p *pair
			if found := d.predicates[i*64+bits.TrailingZeros64(word)]; found != nil && found.rule == j.rule {
				p, _ = found.body.(*pair)
			}
			if p == nil || !p.known {
				j.slots[i] &^= word & -word
			} else if !d.dissolve(p) && p.lazy && p.dozing {
				d.schedule(&p.predicate)
			}
		}
	}
}

// review does for a guest what waits for time or room.
func (d *Detector) review(g *guest) {
	j, t := g.rule.join, g.track
	d.doubtUnsure(g)
	if g.owes() && d.loosensNow(j) {
		g.doubt(g.arrears.to)
	}
	switch {
	case g.pending && d.loosensNow(j):
		d.loosen(g)
	case !g.pending && !g.loose && !g.clocks.Open && g.End == forever && g.To < j.until:
		if patience := d.maxSilence(t); !d.giveUp(t, patience) && j.until != forever {
			// The newest rules may give no reason to copy it.
			d.ask(t, patience)
		}
	}
	if !g.loose || g.deferred || !j.admits(g) || t.Closed() || d.watchersOf(t).contestedUntil > d.store.Now() {
		return
	}
	if j.graph != nil && !g.begun {
		// A busy guest's pairs read its events anyway. It looks again once a round has passed without a change.
		calm := t.Quiet(g.absorbed)
		if g.absorbed = t.After(0); calm && !absent(t) {
			g.begin(t.LastBy(forever))
			g.absorb(d)
		}
	}
	if g.begun && g.label > max(g.unsure, j.changed+g.rule.reach()) {
		// It counts as new from here on. Its pairs so far are raised, until they have passed this.
		g.loose, g.entrance = false, entrance{mute: j.changed}
		g.Since, g.To, g.End, g.Settled = g.label, g.label, forever, forever
	}
}

// admits reports whether a guest may have quiet pairs.
func (j *join) admits(g *guest) bool {
	return j.until == forever && j.paired(g) && (j.graph != nil || len(j.rule.members) > fewGuests && j.rule.group.Includes(g.Name))
}

// compareClocks raises the quiet pairs whose clocks may have been skewed since the last round.
func (d *Detector) compareClocks(j *join) {
	if !j.clocks.Open || !j.clocks.ClashWith(j.clocks.Current(), j.rule.epsilon) {
		return
	}
	var suspects []*guest
	var sum skew.Envelope
	epsilon := j.rule.epsilon
	j.eachGuest((*guest).prefetchClocks, func(g *guest) {
		if !g.pending && g.clocks.Open && g.exposes(g.clocks.Current()) && j.clocks.ClashWith(g.clocks.Current(), epsilon) {
			suspects = append(suspects, g)
			sum.Join(g.clocks.Current())
		}
	})
	var tree envelope.Tree[*guest]
	if j.graph == nil && len(suspects) > 0 {
		if j.buildTree(&tree, &sum); d.clashesSwamp(j, &tree, suspects) {
			tree.Outliers(epsilon, d.cover)
			tree = envelope.Tree[*guest]{}
			j.buildTree(&tree, &sum)
			j.sumUpClocks()
		}
	}
	for _, g := range suspects {
		suspect := func(other *guest) {
			if other != g && quiet(g, other) && g.clashes(other, min(g.To, other.To)) {
				d.alert(g, other, min(g.label, other.label), math.MinInt64)
			}
		}
		switch {
		case g.pending || !g.exposes(g.clocks.Current()):
		case j.graph != nil:
			j.partners(g, suspect)
		default:
			tree.Search(g.clocks.Current(), epsilon, suspect)
		}
	}
}

// clashesSwamp reports whether too many pairs' clocks may be skewed. It counts no further than that.
func (d *Detector) clashesSwamp(j *join, tree *envelope.Tree[*guest], suspects []*guest) bool {
	if !d.swampedBy(j, len(suspects)*len(j.guests)) {
		return false
	}
	pairs := map[[2]int]bool{}
	return slices.ContainsFunc(suspects, func(g *guest) bool {
		tree.Search(g.clocks.Current(), j.rule.epsilon, func(other *guest) {
			if a, b := g.track.Index, other.track.Index; a != b {
				pairs[[2]int{min(a, b), max(a, b)}] = true
			}
		})
		return len(pairs) > 0 && d.swampedBy(j, len(pairs))
	})
}

// sumUpClocks does so again for this round, without those that have got a blanket.
func (j *join) sumUpClocks() {
	j.clocks.Current().Empty()
	for _, g := range j.guests {
		if g.clocks.Open && g.exposes(g.clocks.Current()) {
			j.clocks.Current().Join(g.clocks.Current())
		}
	}
}

// describe sums up the round for readers. The result lasts until the next.
func (d *Detector) describe(j *join) *verdict.GroupClear {
	c := &j.clear
	*c = verdict.GroupClear{
		Rule: j.rule.name, Epsilon: time.Duration(j.rule.epsilon), AllBut: j.graph == nil, Whole: true,
		Owned: j.owned, Places: len(j.places), Members: c.Members[:0], Pairs: c.Pairs[:0],
	}
	earliest := int64(forever)
	for _, g := range j.guests {
		if g.To > g.From {
			earliest = min(earliest, g.From)
		}
	}
	var furthest [2]int64
	furthest[0], furthest[1] = math.MinInt64, math.MinInt64
	j.eachGuest((*guest).prefetchName, func(g *guest) {
		m := g.Member
		// A pair's end is published a reach after its time.
		m.Troubles = troublesAfter(m.Troubles, max(earliest, math.MinInt64/2)-2*j.rule.reach())
		for len(m.Earlier) > 0 && min(m.Earlier[0].Settled, j.until) <= earliest {
			m.Earlier = m.Earlier[1:]
		}
		// One that is behind all who moved, or that they had passed, has nothing new.
		if g.index = nobody; g.loose || !g.begun || min(g.To, g.Settled, j.until) <= earliest && len(m.Earlier) == 0 {
			return
		}
		if j.until != forever {
			m.EndBy(j.until, d.goesOn(g))
		}
		g.index, c.Members = int32(len(c.Members)), append(c.Members, m)
		if to := min(m.To, m.End); to > m.Stint(0).Since {
			furthest = [2]int64{max(furthest[0], to), max(furthest[1], min(furthest[0], to))}
		}
	})
	j.decided = max(j.decided, furthest[1])
	if j.graph != nil {
		for _, edge := range j.graph.edges {
			a, b := j.graph.guests[edge[0]], j.graph.guests[edge[1]]
			if _, raised := a.pairs[b]; !raised && a.index != nobody && b.index != nobody {
				c.Pairs = append(c.Pairs, [2]int32{a.index, b.index})
			}
		}
		return c
	}
	for _, g := range j.guests {
		if g.index == nobody {
			continue
		}
		for other := range g.pairs {
			if g.index < other.index {
				c.Pairs = append(c.Pairs, [2]int32{g.index, other.index})
			}
		}
	}
	slices.SortFunc(c.Pairs, verdict.ComparePairs)
	return c
}

func (d *Detector) emitGroup(r *rule, c *verdict.GroupClear) {
	if d.config.EmitGroup != nil {
		d.emitDoubts(r, c)
	}
	switch {
	case len(c.Members) < 2 || !c.AllBut && len(c.Pairs) == 0:
	case d.config.EmitGroup != nil:
		d.config.EmitGroup(c)
	default:
		c.Each(func(*verdict.Predicate) bool { return true }, d.config.Emit)
	}
}

// slowest returns the label from which quiet pairs have yet to be published.
func (j *join) slowest() int64 {
	slowest := int64(forever)
	for _, g := range j.guests {
		if !g.loose {
			slowest = min(slowest, g.undecidedFrom())
		}
	}
	return slowest
}

func (j *join) newest() int64 {
	newest := int64(math.MinInt64)
	for _, g := range j.guests {
		newest = max(newest, g.label)
	}
	return newest
}

// tidy removes the guests that are done with, and what the others need no longer know.
func (d *Detector) tidy(j *join) {
	slowest := j.slowest()
	if since := min(slowest, j.newest()); since > math.MinInt64+clockMemory {
		j.forgotten = max(j.forgotten, since-clockMemory)
	}
	j.clocks.Age(j.forgotten)
	j.eachGuest((*guest).prefetchClocks, func(g *guest) { g.clocks.Age(j.forgotten) })
	j.irregular = j.irregular[:0]
	kept := 0
	j.guests = slices.DeleteFunc(j.guests, func(g *guest) bool {
		if d.spent(g, slowest) {
			if w := d.watchersOf(g.track); w.left() {
				j.departed = max(j.departed, w.until)
			}
			d.unseatGuest(g)
			j.noteDropped(kept)
			return true
		}
		kept++
		g.forgetStints(slowest)
		g.Troubles = troublesAfter(g.Troubles, min(slowest, j.forgotten))
		if g.irregular = g.irregular && (g.loose || g.regularFrom() >= j.forgotten); g.irregular {
			j.irregular = append(j.irregular, g)
		}
		return false
	})
	j.tidyWaiting()
	j.tidyDeferred()
	j.tidyLagging()
}

// spent reports whether a guest has no pair left, and will get none unless it returns.
func (d *Detector) spent(g *guest, slowest int64) bool {
	if !g.loose && (g.End == forever || slowest < g.Settled) || g.awaitsReturn() {
		return false
	}
	j, w := g.rule.join, d.watchersOf(g.track)
	switch {
	case !g.loose && !d.config.Trace && g.track.Silence() < memberPatience:
		// It may be back at once, or others may prove to have joined before it left.
		return false
	case w.predicatesOf(g.rule) > 1:
		return false
	case j.graph != nil:
		return len(g.neighbours) == 0
	}
	return g.Rank == 0 && (w.left() || !j.rule.matches(g.track))
}

// buildTree takes in the envelopes that clash with the sum of those that will be searched for.
func (j *join) buildTree(t *envelope.Tree[*guest], sum *skew.Envelope) {
	j.eachGuest((*guest).prefetchClocks, func(g *guest) {
		for i := 0; i < len(g.clocks.List) && !g.loose; i++ {
			if own := &g.clocks.List[i]; own.Clashes(sum, j.rule.epsilon) && g.exposes(own) {
				t.Add(own, g)
			}
		}
	})
	t.Build()
}
