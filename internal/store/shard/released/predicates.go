package released

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// The kinds of predicate. A via has the candidates that wait for a relay, and a late pair judges a returned process's gap.
const (
	retiredKind = iota
	pairKind
	wideKind
	viaKind
	lateKind
)

// predicate is one that is being read.
type predicate struct {
	rule    *rule
	members []*Process
	begun   bool
	// It judges the time from since to until. That up to at is decided, and the part from from on is in an unpublished span.
	since, until, from, at int64
	span                   verdict.Verdict
	// waits says that time after at is held back too.
	waits bool
	// pending is the date of the earliest verdict that is held back, or Never. newest is that of the last which is published.
	pending, newest int64
	// stands says that the latter is a violation that may go on.
	stands bool
	short  []event.Range
	// partial says that it can judge while some member has yet to begin.
	partial bool
}

// lane is a process's keys under a rule. They are stored with the first pair that has them.
type lane struct {
	process *Process
	rule    *rule
}

func (c *checkpoint) predicates() {
	kinds := make([]int64, c.count())
	for i := range kinds {
		kinds[i] = c.int()
	}
	for _, kind := range kinds {
		if kind != retiredKind {
			c.predicate(kind)
		}
	}
}

func (c *checkpoint) predicate(kind int64) {
	r, f := c.ruleOf(), c.flags()
	p := predicate{rule: r, begun: f.has(1), at: c.int(), pending: Never}
	c.ints(4)
	p.from, p.newest = p.at+c.int(), p.at+c.int()
	mute := math.MinInt64 + c.int()
	p.since, p.until = mute+c.int(), Never+c.int()
	c.skip("2 ([s 3 [s 5]])")
	p.span = c.condition()
	p.stands, p.span.Measured = p.span.Status == verdict.Violated, f.has(2) && p.span.Status == verdict.Clear
	// Its open intervals, contests, and what it waits for.
	c.skip("n (k) 3 (1 s 3)")
	switch kind {
	case wideKind:
		c.wide(&p)
	case viaKind:
		c.via(&p)
	default:
		c.pair(&p)
	}
	if kind == lateKind {
		c.skip("13 (1) 3")
	}
	late := c.text() != ""
	c.int()
	c.fold(&p)
	if c.present() {
		c.held(&p)
	}
	if c.ints(2); p.rule.lasts && c.present() {
		c.stretches(&p)
	}
	if task, open := p.task(late, kind == viaKind); open {
		c.add(task, r)
	}
}

// task reports whether any time is left.
func (p *predicate) task(late, onlyPending bool) (Task, bool) {
	t := Task{Wide: p.rule.Over == rules.All, Late: late, Begun: p.begun, Said: p.begun && p.newest != math.MinInt64, Stands: math.MinInt64, Short: p.short}
	if p.stands && !late {
		t.Stands = p.newest
	}
	for _, m := range p.members {
		t.Processes = append(t.Processes, m.Name)
	}
	switch {
	case onlyPending:
		t.Reached = p.pending
	case !p.begun:
		t.Reached = max(p.since, p.beginning())
	case p.span.Status == verdict.Violated && t.Stands != math.MinInt64:
		t.Reached = p.at
	case p.span.Status != verdict.Violated && !late && !p.waits && p.pending == Never && p.from < p.at && p.at < p.until:
		t.Reached, t.Said, t.Owed = p.at, true, &p.span
		p.span.From, p.span.To = p.from, p.at
	default:
		t.Reached = p.from
	}
	t.From = min(t.Reached, p.pending)
	return t, t.From < p.until
}

// beginning is the label from which its members have enough events, or Never.
func (p *predicate) beginning() int64 {
	firsts := []int64{Never}
	for i, m := range p.members {
		if firsts = append(firsts[:i], m.First); m.Events == 0 {
			firsts[i] = Never
		}
	}
	if p.partial {
		return slices.Min(firsts)
	}
	return slices.Max(firsts)
}

// fold is a violation that is held back, to stand for those after it.
func (c *checkpoint) fold(p *predicate) {
	if !c.present() {
		return
	}
	p.pending = min(p.pending, c.span().Lo)
	if estimated := c.flags().has(2); estimated {
		c.int()
	}
	c.skip(cited)
}

// held has how far a pair is published while its candidates wait for relays.
func (c *checkpoint) held(p *predicate) {
	from, reached := c.int(), c.int()
	p.from, p.at, p.waits = min(p.from, from), min(p.at, reached), true
	c.fold(p)
	c.skip("n 1 [10 (s 6 [" + eventID + eventID + "2]) n [a] [a]]")
}

// act is a call that such a candidate puts off.
func (r reader) act() {
	const citing, postponing = 1, 2
	kind := r.int()
	r.skip("n 2")
	switch kind {
	case citing:
		r.skip("1 " + cited)
	case postponing:
		r.match()
	}
}

// match is a candidate that waits for a relay. It returns its label.
func (r reader) match() int64 {
	r.skip("[1] [1] 1")
	label := r.int()
	r.skip("1 " + eventID)
	return label
}

func (c *checkpoint) via(p *predicate) {
	c.int()
	p.members = c.processes()
	matches := func() {
		for range c.count() {
			p.pending = min(p.pending, c.match())
		}
	}
	matches()
	for range c.count() {
		p.pending = min(p.pending, c.int())
		c.ints(3)
		matches()
	}
}

func (c *checkpoint) pair(p *predicate) {
	p.members = []*Process{c.process(), c.process()}
	c.skip("1 " + sweep + "(8) ((" + sweep + ") 1 [3]) (" + inquiry + inquiry + ") (1)")
	if tied := c.present(); !tied {
		return
	}
	c.ints(2)
	for _, m := range p.members {
		if key := (lane{m, p.rule}); !c.lanes[key] {
			c.lanes[key] = true
			c.ints(21)
			if keys := c.words(1); p.rule.shares {
				c.ints(keys - 1)
			}
			c.int()
		}
	}
}

func (c *checkpoint) wide(p *predicate) {
	members := func() (all []*Process) {
		for range c.count() {
			all = append(all, c.member(p.rule))
		}
		return all
	}
	p.members = members()
	everyone, byPattern := len(p.members), c.present()
	if byPattern {
		joiners := members()
		c.ints(9)
		if everyone += len(joiners); !p.begun {
			p.members = append(p.members, joiners...)
		}
	}
	p.partial = byPattern || p.rule.Counts()
	// Suspects, the sieve, a cut, marks of the search, and summaries of the members' clocks.
	c.skip("1 (3 [1] [4]) [1 [4]] (4 [4] [1] [1]) 8 [1] 1 [2] [s]")
	c.repeat(10, skyline)
	c.skip("[1 " + skyline + skyline + skyline + skyline + "]")
	c.repeat(16, skyline)
	c.skip("2 [s s (" + shown + ")]")
	if counts := c.present(); counts {
		c.skip("16 [n 1 [2]]")
		c.repeat(everyone, "1 "+skyline)
	}
	if c.int(); byPattern {
		c.skip("1 (4)")
	}
}

func (c *checkpoint) member(r *rule) *Process {
	p, optional := c.process(), c.flags().has(2)
	if c.ints(12); optional {
		c.stint()
	}
	c.skip("4 [" + dispute + "] " + inquiry + "3")
	if c.present() {
		c.conviction(p, r.Name)
	}
	return p
}

// stretches holds time back under `for`.
func (c *checkpoint) stretches(p *predicate) {
	c.skip("10 s [2 s 2]")
	p.stands, p.waits = false, true
	for range c.count() {
		violated := verdict.Status(c.int()) == verdict.Violated
		c.skip("1 s")
		from, to := c.int(), c.int()
		c.ints(7)
		const live, published = 3, 6
		if f := c.flags(); !f.has(published) {
			if p.pending = min(p.pending, from); f.has(live) && violated {
				p.short = append(p.short, event.Range{Lo: from, Hi: to})
			}
		} else if f.has(live) && violated {
			p.stands = true
		}
		c.skip("1 s 2 " + moments + "2 " + moments + "2 " + moments + "1 [1] " + cited)
	}
	// What a pair remembers of them, and then a group.
	c.skip("[5] [1 " + moments + "1 " + moments + "2] 3 (" + moments + "2 " + moments + "2)")
	c.skip("2 [1 " + moments + "[3]]")
	if of := c.int(); of >= 0 {
		c.skip("[3] 3 [1 [2] 4 " + moments + "] 1")
	}
	p.at, p.span = min(p.at, c.int()), c.condition()
	c.int()
}
