package counts

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// The sieve bounds a group's total from above, as a step function of time. Each member's part depends on that member
// and the reach alone, and parts add up. It tests no two intervals: that is left to the search, where the bound suffices.

// term is a spell that adds to the total.
type term struct {
	cited
	start, end int64
	// weight is an upper bound.
	weight int64
	// heavier is, in its member's row, the index of the newest term before it that weighs more, or -1.
	heavier int
}

// step is a change of one member's part.
type step struct {
	at int64
	// now is the change of its weight in force, and most that of the heaviest of its spells within the reach.
	now, most int64
	member    int32
	kind      stepKind
	// doubt is an index among the window's doubts, or the number of a batch.
	doubt int32
}

type stepKind uint8

const (
	// opens begins a term. The zero kind only changes the weights.
	opens stepKind = iota + 1
	// retries is where the terms in force may make a witness that they did not before.
	retries
	// departs is where a member leaves that did not satisfy a plain `all` rule.
	departs
	// bursts buries a batch of terms that begin at one label.
	bursts
	doubtBegins
	doubtEnds
	joins
	leaves
)

// coarsen rounds a weight up to so few bits that no group's total overflows.
func (r *rule) coarsen(weight int64) int64 {
	const kept = 40
	return (weight-1)>>max(bits.Len64(uint64(r.need))-kept, 0) + 1
}

// weigh returns what a member's spell adds to the total.
func (r *rule) weigh(w *worker, v *column.View, spell int) (int64, error) {
	state, _ := v.State(spell)
	matcher := w.Reader.Matcher(r.Index).Matcher
	w.Work.Hits++
	if summer, sums := matcher.(*rules.Summer); sums {
		return summer.Weight(state)
	}
	holds, err := matcher.One(state)
	if holds {
		return 1, err
	}
	return 0, err
}

// appendTerms appends a member's that begin before one label, and end within the reach of another or later.
func (r *rule) appendTerms(w *worker, terms []term, m int32, from, to int64) []term {
	v, sums := &w.views[m], r.Sum != ""
	first, end := v.Between(from-w.reach, to)
	for i := first; i < end; i++ {
		class, weight := v.Classes[i], int64(1)
		switch {
		case class == rules.Never || v.Starts[i+1] < from-w.reach:
			continue
		case class == rules.Wild:
			// An error is among the doubts.
			weight, _ = r.weigh(w, v, i)
		case sums:
			weight = class.MostWeight()
		}
		if weight > 0 {
			terms = append(terms, term{cited{m, v.First + int64(i)}, v.Starts[i], v.Starts[i+1], weight, -1})
		}
	}
	return terms
}

// appendSteps appends those of one member's terms, within a window.
func (r *rule) appendSteps(w *worker, steps []step, terms []term, from, to int64) []step {
	add := func(at int64, s step) {
		if s.at, s.member = max(at, from), terms[0].member; at < to {
			steps = append(steps, s)
		}
	}
	// heaviest holds the terms within the reach that no later one outweighs, oldest first.
	w.heaviest = grown(w.heaviest, len(terms))
	heaviest, most, now := w.heaviest[:0], int64(0), int64(0)
	expire := func(label int64) {
		for len(heaviest) > 0 && heaviest[0].end+w.reach < label {
			at, rest := heaviest[0].end+w.reach+1, int64(0)
			if heaviest = heaviest[1:]; len(heaviest) > 0 {
				rest = heaviest[0].weight
			}
			add(at, step{most: rest - most})
			most = rest
		}
	}
	first := 0
	for i, t := range terms {
		if t.start > terms[first].start {
			first = i
		} else if t.start >= from && i > first && (i-first)%mostActive == 0 {
			add(t.start, step{kind: bursts, doubt: int32((i - first) / mostActive)})
		}
		expire(t.start)
		t.weight = r.coarsen(t.weight)
		for len(heaviest) > 0 && heaviest[len(heaviest)-1].weight <= t.weight {
			heaviest = heaviest[:len(heaviest)-1]
		}
		heaviest = append(heaviest, t)
		s := step{now: t.weight - now, most: heaviest[0].weight - most}
		if t.start >= from {
			s.kind = opens
		}
		add(t.start, s)
		now, most = t.weight, heaviest[0].weight
		if i+1 == len(terms) || terms[i+1].start > t.end {
			add(t.end, step{now: -now})
			now = 0
		}
	}
	expire(to)
	return steps
}

// tally is the totals at one label.
type tally struct {
	now, most int64
	// unsure is what doubtful members would add to most, if each counted in full.
	unsure  int64
	present int
	// doubts counts those of each reason, and newest has the index of the last that began.
	doubts [verdict.Relay]int
	newest [verdict.Relay]int32
	parts  []part
}

// part is one member's share of a tally.
type part struct {
	most   int64
	doubts int
}

func (p part) unsure(full int64) int64 {
	if p.doubts == 0 {
		return 0
	}
	return max(full-p.most, 0)
}

func (t *tally) apply(s *step, doubts []doubt, full int64) {
	p := &t.parts[s.member]
	t.unsure -= p.unsure(full)
	t.now, t.most, p.most = t.now+s.now, t.most+s.most, p.most+s.most
	switch s.kind {
	case doubtBegins:
		p.doubts++
		t.doubts[doubts[s.doubt].reason]++
		t.newest[doubts[s.doubt].reason] = s.doubt
	case doubtEnds:
		p.doubts--
		t.doubts[doubts[s.doubt].reason]--
	case joins:
		t.present++
	case leaves:
		t.present--
	default:
	}
	t.unsure += p.unsure(full)
}

// reason returns the first for which some member is doubtful, or else that of a missing one.
func (t *tally) reason(doubts []doubt) (verdict.Reason, string) {
	for reason, count := range t.doubts {
		if count > 0 {
			return verdict.Reason(reason), doubts[t.newest[reason]].message
		}
	}
	return verdict.Gap, ""
}

// sortSteps returns those of a window in order. It deals them into about as many buckets first, since they are many and evenly spread.
func (w *worker) sortSteps(steps []step, from, to int64) []step {
	shift := max(bits.Len64(uint64(to-from))-bits.Len(uint(len(steps))), 0)
	bucket := func(s *step) int64 { return (min(s.at, to) - from) >> shift }
	w.ends = append(w.ends[:0], make([]int32, (to-from)>>shift+2)...)
	for i := range steps {
		w.ends[bucket(&steps[i])+1]++
	}
	for i := 1; i < len(w.ends); i++ {
		w.ends[i] += w.ends[i-1]
	}
	w.ordered = grown(w.ordered, len(steps))
	for i := range steps {
		end := &w.ends[bucket(&steps[i])]
		w.ordered[*end] = steps[i]
		*end++
	}
	first := int32(0)
	for _, end := range w.ends {
		if end > first+1 {
			slices.SortFunc(w.ordered[first:end], func(a, b step) int { return cmp.Compare(a.at, b.at) })
		}
		first = end
	}
	return w.ordered[:len(steps)]
}

func nextStep(steps []step, to int64) int64 {
	if len(steps) == 0 {
		return to
	}
	return min(steps[0].at, to)
}

// sweep appends the findings of a window whose steps are given: a candidate wherever the total may suffice
// and a term begins or ends, and uncertain time wherever it would with the doubtful members counted in full.
func (r *rule) sweep(w *worker, findings []finding, steps []step, from, to int64) []finding {
	steps = w.sortSteps(steps, from, to)
	w.parts = append(w.parts[:0], make([]part, len(r.members))...)
	t, full, need := tally{parts: w.parts}, r.coarsen(r.Heaviest()), r.coarsen(r.need)
	uncertain, uncertainTo, size := -1, from, r.lineupAt(from).size
	silence := slices.ContainsFunc(w.doubts, func(d doubt) bool { return d.silent })
	for at := from; at < to; {
		var kinds uint
		here := steps
		for ; len(steps) > 0 && steps[0].at == at; steps = steps[1:] {
			t.apply(&steps[0], w.doubts, full)
			kinds |= 1 << steps[0].kind
		}
		next := nextStep(steps, to)
		missing := int64(max(size-t.present, 0))
		if !r.Counts() {
			need, missing = int64(max(t.present, 1)), 0
		}
		if (missing > 0 || t.doubts != [verdict.Relay]int{}) && t.most+t.unsure+missing*full >= need {
			reason, message := t.reason(w.doubts)
			if uncertain < 0 || kinds&(1<<retries) != 0 || uncertainTo < at || findings[uncertain].Reason != reason || findings[uncertain].Message != message {
				uncertain, findings = len(findings), append(findings, finding{From: at, Reason: reason, Message: message})
			}
			findings[uncertain].To, uncertainTo = next+w.overhang(silence || missing > 0), next
		}
		if t.most >= need && kinds&(1<<opens) != 0 && r.Lasts && r.Counts() {
			findings = append(findings, finding{From: at, Lapse: true, Witness: witness{sheet: sheet{from, to}, anchored: true}})
		}
		candidate := finding{From: at, Witness: witness{sheet: sheet{from, to}}}
		if t.now >= need {
			candidate.Witness.grew = kinds&(1<<opens|1<<retries) != 0
			findings = append(findings, candidate)
		}
		if t.now > need && r.Lasts && r.Counts() && len(w.near) <= r.Env.LargeGroup {
			findings = append(findings, finding{From: at, Spare: true, Witness: witness{sheet: sheet{from, to}}})
		}
		if t.most >= need && kinds&(1<<opens|1<<departs) != 0 {
			candidate.Witness.anchored, candidate.Witness.departs = true, kinds&(1<<departs) != 0
			findings = append(findings, candidate)
		}
		if t.most >= need && kinds&(1<<bursts) != 0 {
			findings = appendBatches(findings, here[:len(here)-len(steps)], sheet{from, to})
		}
		at = next
	}
	return findings
}

// overhang is how much longer a doubt lasts if a member's clock is unseen. The reach does not cover that one,
// which may date its witness as late as the declaration allows.
func (w *worker) overhang(unseen bool) int64 {
	if !unseen {
		return 0
	}
	return max(2*w.Trial.Epsilon-w.reach, 0)
}
