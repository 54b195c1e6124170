package fence

import (
	"iter"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/verdictlog"
)

// A group may stand for millions of pairs, so it is clipped by its members. The few pairs
// for which that gives another span than clipping their own are taken out, and go one by one.

// group finds a GroupClear's members by name. One whose roles have changed is there once for each.
type group struct {
	*verdict.GroupClear
	index map[string][]int32
}

func indexed(g *verdict.GroupClear) group {
	index := make(map[string][]int32, len(g.Members))
	for i, m := range g.Members {
		index[m.Name] = append(index[m.Name], int32(i))
	}
	return group{g, index}
}

// clone copies a group, to outlive the call that it was given in.
func clone(g *verdict.GroupClear) *verdict.GroupClear {
	c := *g
	c.Members, c.Pairs, c.Owned = slices.Clone(g.Members), slices.Clone(g.Pairs), slices.Clone(g.Owned)
	for i := range c.Members {
		m := &c.Members[i]
		m.Earlier, m.Troubles = slices.Clone(m.Earlier), slices.Clone(m.Troubles)
	}
	return &c
}

func (g *group) visit(c *serial.Codec) {
	var stored string
	if !c.Reading() {
		stored = string(verdictlog.MarshalGroup(g.GroupClear))
	}
	c.String(&stored)
	if !c.Reading() {
		return
	}
	read, err := verdictlog.UnmarshalGroup([]byte(stored))
	if err != nil {
		c.Fail(err)
	}
	*g = indexed(read)
}

// pairsOf yields the indexes under which it has two processes.
func (g group) pairsOf(names [2]string) iter.Seq[[2]int32] {
	return func(yield func([2]int32) bool) {
		for _, a := range g.index[names[0]] {
			for _, b := range g.index[names[1]] {
				if !yield(topology.Key(a, b)) {
					return
				}
			}
		}
	}
}

func (g group) namesOf(two [2]int32) [2]string {
	return [2]string{g.Members[two[0]].Name, g.Members[two[1]].Name}
}

func (g group) leavesOut(two [2]int32) bool {
	_, found := slices.BinarySearchFunc(g.Pairs, two, verdict.ComparePairs)
	return g.AllBut && found
}

func anyPredicate(*verdict.Predicate) bool { return true }

// spansOf returns what a group would say of two members.
func spansOf(g *verdict.GroupClear, two [2]int32) (spans []verdict.Verdict) {
	alone := *g
	alone.Members, alone.Pairs = []verdict.Member{g.Members[two[0]], g.Members[two[1]]}, nil
	if !g.AllBut {
		alone.Pairs = [][2]int32{{0, 1}}
	}
	alone.Each(anyPredicate, func(v *verdict.Verdict) { spans = append(spans, *v) })
	return spans
}

func (g group) eachSpan(of *verdict.Predicate, visit func(*verdict.Verdict)) {
	if g.Rule != of.Rule || len(of.Processes) != 2 {
		return
	}
	for two := range g.pairsOf([2]string(of.Processes)) {
		if g.leavesOut(two) {
			continue
		}
		for _, v := range spansOf(g.GroupClear, two) {
			visit(&v)
		}
	}
}

// SavedGroup is Saved for the spans of quiet pairs.
func (f *Fence) SavedGroup(g *verdict.GroupClear) {
	if g.AllBut {
		f.groups = append(f.groups, indexed(clone(g)))
	} else {
		g.Each(anyPredicate, f.Saved)
	}
}

// trim divides one of the new judge's groups into what is new as it stands, or nil, and spans that have yet to Pass.
func (f *Fence) trim(whole *verdict.GroupClear) (rest *verdict.GroupClear, spans []verdict.Verdict) {
	g, rest := indexed(whole), clone(whole)
	saved := f.savedTo(g)
	for i := range rest.Members {
		m := &rest.Members[i]
		m.From, m.GoesOn = max(m.From, saved[i]), m.GoesOn || f.hasGoneOn(g.Rule, m)
	}
	apart := map[[2]int32]bool{}
	for _, two := range f.suspects(g, saved) {
		own := spansOf(whole, two)
		if len(own) == 0 || g.leavesOut(two) {
			continue
		}
		if p := f.postOf(own[0].Predicate); clips(f.withDone(p, own[0].Predicate), own, spansOf(rest, two)) {
			f.follow(p, &own[0])
			continue
		}
		name := f.named(g.Rule, own[0].Predicate)
		for _, v := range own {
			v.Predicate = name
			spans = append(spans, v)
		}
		apart[two] = true
	}
	leaveOut(rest, apart)
	if !slices.ContainsFunc(rest.Members, func(m verdict.Member) bool { return m.From < m.To }) {
		return nil, spans
	}
	return rest, spans
}

// PassGroup is Pass for the spans of quiet pairs.
func (f *Fence) PassGroup(g *verdict.GroupClear, emit func(*verdict.Verdict), emitGroup func(*verdict.GroupClear)) {
	f.Pay(emit)
	rest, spans := f.trim(g)
	for _, v := range spans {
		f.Pass(&v, "", emit)
	}
	if rest != nil {
		emitGroup(rest)
	}
	f.overtake(g)
}

// savedTo returns how far the saved groups have taken each member, under the same version of the rule.
func (f *Fence) savedTo(g group) []int64 {
	to := make([]int64, len(g.Members))
	for i := range to {
		to[i] = f.DoneWith(g.Rule, []string{g.Members[i].Name}).Spans
	}
	for _, s := range f.groups {
		for j := range s.Members {
			for i, reached := range g.sharing(s, j) {
				to[i] = max(to[i], reached)
			}
		}
	}
	return to
}

// hasGoneOn reports whether a member has no end, or the saved groups have it beyond that, as at a change of rules that only the new judge marks so.
func (f *Fence) hasGoneOn(rule string, m *verdict.Member) bool {
	return m.Settled == math.MaxInt64 || slices.ContainsFunc(f.groups, func(s group) bool {
		return s.Rule == rule && slices.ContainsFunc(s.index[m.Name], func(i int32) bool {
			return m.End < min(s.Members[i].To, s.Members[i].End)
		})
	})
}

// sharing yields where it has another group's member for any of the same time, and how far the other has taken that one.
func (g group) sharing(other group, member int) iter.Seq2[int32, int64] {
	return func(yield func(int32, int64) bool) {
		m := &other.Members[member]
		for _, i := range g.index[m.Name] {
			own := &g.Members[i]
			if g.Rule == other.Rule && m.Stint(0).Since < own.End && own.Stint(0).Since < m.End && !yield(i, takenTo(own, m)) {
				return
			}
		}
	}
}

// takenTo returns how far a member is published, going by a saved account of it.
func takenTo(own, saved *verdict.Member) int64 {
	reached := saved.To
	if own.Stint(0).End > saved.Settled {
		// One that has left counts as published for all time. This one goes on, and may have forgotten that it was away.
		reached = min(reached, saved.End)
	}
	for i := 1; i < own.Stints(); i++ {
		// The other has not heard of that return.
		if back := own.Stint(i).Since; back >= saved.End {
			reached = min(reached, back)
		}
	}
	return reached
}

// suspects lists the pairs that may not be clipped rightly by their members.
func (f *Fence) suspects(g group, saved []int64) (pairs [][2]int32) {
	if !g.AllBut {
		return g.Pairs
	}
	add := func(rule string, names [2]string) {
		if rule == g.Rule {
			pairs = slices.AppendSeq(pairs, g.pairsOf(names))
		}
	}
	for _, p := range f.posts {
		add(p.rule, p.pair)
	}
	clipped := false
	for i := range g.Members {
		clipped = clipped || g.Members[i].From < saved[i]
	}
	for _, d := range f.done {
		if !clipped {
			break
		}
		add(d.rule, d.pair)
	}
	for _, s := range f.groups {
		for _, two := range s.Pairs {
			add(s.Rule, s.namesOf(two))
		}
	}
	// A pair goes by its slower member, which may be another for the new judge than for the old.
	var ahead []int32
	for i := range g.Members {
		if g.Members[i].From > saved[i] {
			ahead = append(ahead, int32(i))
		}
	}
	for b := range g.Members {
		if g.Members[b].From >= saved[b] {
			continue
		}
		for _, a := range ahead {
			if g.Members[a].From > g.Members[b].From && saved[a] < saved[b] {
				pairs = append(pairs, topology.Key(a, int32(b)))
			}
		}
	}
	slices.SortFunc(pairs, verdict.ComparePairs)
	return slices.Compact(pairs)
}

// withDone extends a predicate's post by the time that is done with.
func (f *Fence) withDone(p post, of *verdict.Predicate) post {
	p.reached = max(p.reached, f.DoneWith(of.Rule, of.Processes).Spans)
	return p
}

// clips reports whether rest is just what a post leaves of a pair's spans.
func clips(p post, whole, rest []verdict.Verdict) bool {
	last := whole[len(whole)-1]
	if p.mayLack() && whole[0].From > p.reached {
		return false
	}
	if last.To <= p.reached {
		return len(rest) == 0 && (p.ended || !last.Ended)
	}
	return len(rest) > 0 && rest[0].From == max(whole[0].From, p.reached) && rest[len(rest)-1].Ended == last.Ended
}

func leaveOut(g *verdict.GroupClear, pairs map[[2]int32]bool) {
	if !g.AllBut {
		g.Pairs = slices.DeleteFunc(g.Pairs, func(two [2]int32) bool { return pairs[two] })
		return
	}
	for two := range pairs {
		g.Pairs = append(g.Pairs, two)
	}
	slices.SortFunc(g.Pairs, verdict.ComparePairs)
}

// overtake forgets the saved groups that one of the new judge's has gone past. That one, and all the judge's earlier verdicts, must be done with.
func (f *Fence) overtake(newest *verdict.GroupClear) {
	if !newest.AllBut || len(f.groups) == 0 {
		return
	}
	g := indexed(newest)
	// The pairs that it leaves out may still be behind.
	for _, two := range g.Pairs {
		names := g.namesOf(two)
		if g.Members[two[1]].Precedes(&g.Members[two[0]]) {
			slices.Reverse(names[:])
		}
		if p := f.postOf(&verdict.Predicate{Rule: g.Rule, Processes: names[:]}); p.reached > math.MinInt64 {
			f.posts[f.nameOf(g.Rule, names[:])] = p
		}
	}
	f.groups = slices.DeleteFunc(f.groups, func(s group) bool {
		for j := range s.Members {
			passed := false
			for i, reached := range g.sharing(s, j) {
				passed = g.Members[i].To >= reached
			}
			if !passed {
				return false
			}
		}
		return true
	})
}
