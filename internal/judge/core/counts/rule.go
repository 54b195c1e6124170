// Package counts is the kernel of rules that have one predicate for a whole group: `all`, counts and sums.
package counts

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// wideRule is an `all` rule, a count or a sum. The first is a count of every member.
//
// Its kernel adds up the members' weights over a window, each spell lengthened by the reach. Wherever a spell
// begins or ends and the total may suffice, it makes a candidate, for which wideCourt seeks a witness. Time is
// uncertain where the total would suffice with each doubtful member counted in full.
type wideRule struct {
	kernel.Roster
	front kernel.Mark
	main  docket
	// debts has a docket for each member that has had one, under the name RULE/via/MEMBER/late.
	// RULE/via/MEMBER is that of witnesses for which it was a relay, and those have an order of their own.
	debts    map[int32]*docket
	declared int64

	present []int32
	views   []column.View
	steps   []weightStep
}

// docket is a timeline of a wide rule.
type docket struct {
	line      timeline.Line[witness]
	predicate *verdict.Predicate
	// These are the newest witness that was proven, and the newest that came after its relay.
	proven, late witness
}

// weightStep is a change of the totals.
type weightStep struct {
	at            int64
	sure, doubted int64
	// spell is the one that begins, if member is not -1.
	member  int32
	spell   int64
	reason  verdict.Reason
	message string
}

// New returns the kernel of an `all` rule, a count or a sum.
func New(base kernel.Roster) kernel.Kernel {
	r := &wideRule{Roster: base, front: kernel.Mark{Old: column.Dawn, New: column.Dawn}, debts: map[int32]*docket{}, declared: column.Dawn}
	r.main.predicate = r.NewPredicate(r.Processes)
	return r
}

func (r *wideRule) Admit(process int32, t *column.Track, slot int) kernel.Seat {
	r.views = append(r.views, column.View{})
	return r.Roster.Admit(process, t, slot)
}

func (r *wideRule) need() int64 {
	if r.Counts() {
		return r.Need()
	}
	return int64(len(r.Members))
}

func (r *wideRule) Plan(chunks []int32) ([]int32, bool) {
	patience := time.Duration(math.MaxInt64)
	if r.Counts() {
		patience = timeline.Patience
	}
	return append(chunks, 0), r.MoveFront(&r.front, patience)
}

func (r *wideRule) Commit() {
	r.front.Old = r.front.New
	r.Roster.Commit()
}

func (r *wideRule) Run(shared *kernel.Worker, _ int32) {
	w := kernel.Scratch(shared, newWorker)
	earliest, begin, limit := int64(column.Dusk), int64(column.Dawn), int64(column.Dusk)
	for _, mark := range r.Marks {
		if mark.Begin < column.Dusk {
			earliest, begin, limit = min(earliest, mark.Begin), max(begin, mark.Begin), min(limit, mark.Limit)
		}
	}
	if r.front.New == column.Dawn {
		return
	} else if r.front.Old == column.Dawn {
		r.main.line.Reset(begin)
	}
	r.judgeWindow(w, &r.main, -1, max(r.front.Old, earliest), r.front.New, limit)
	for m := range r.Everyone {
		from, to := max(r.Marks[m].Old, r.Marks[m].Begin), min(r.Marks[m].New, r.front.Old)
		if from < to && r.debts[m] == nil {
			r.debts[m] = r.newDebt(m)
			r.debts[m].line.Reset(from)
		}
		if d := r.debts[m]; d != nil {
			// The main line has published the spans of that time.
			r.judgeWindow(w, d, m, from, to, column.Dawn)
		}
	}
}

func (r *wideRule) newDebt(m int32) *docket {
	return &docket{predicate: timeline.Named(r.Name+"/via/"+r.Members[m].Track.Name+"/late", r.Processes, r.main.predicate.Epsilon)}
}

// judgeWindow runs a docket. Its witnesses must include the debtor, unless that is -1.
func (r *wideRule) judgeWindow(w *worker, d *docket, debtor int32, from, to, limit int64) {
	var findings []timeline.Finding[witness]
	if from < to {
		findings = r.find(w, debtor, from, to)
	} else if !d.line.Waits() {
		return
	}
	t := &w.Turn
	t.Predicate, t.To, t.Limit, t.Declared, t.Now = d.predicate, to, limit, r.declared, r.Env.Now()
	d.line.Run(t, &wideCourt{worker: w, rule: r, docket: d}, findings)
}

// find is the kernel.
func (r *wideRule) find(w *worker, debtor int32, from, to int64) []timeline.Finding[witness] {
	r.present = r.present[:0]
	for m := range r.Everyone {
		if r.Marks[m].Begin < column.Dusk {
			r.present = append(r.present, m)
		}
	}
	hull, reach := r.ViewAll(w.Worker, r.present, r.views, from, to)
	if !clock.Confirmed(&hull, &hull, w.Trial.Epsilon) {
		r.declared = max(r.declared, to)
	}
	skews := make([][]event.Range, len(r.Members))
	if !clock.Calm(&hull, &hull, w.Trial.Epsilon) {
		r.findSkews(w, skews, from-1, to)
	}
	first, last := from, to
	if !r.Counts() {
		// One bad clock puts all of the group in doubt.
		if all := kernel.Union(slices.Concat(skews...)); len(all) > 0 {
			skews = slices.Repeat([][]event.Range{all}, len(skews))
		}
		if first, last = r.narrow(skews, from, to, reach); first >= last {
			return nil
		}
	}
	r.steps = append(r.steps[:0], weightStep{at: first, member: -1})
	for m := range r.Everyone {
		r.addSteps(w, m, skews[m], first, last, reach)
	}
	slices.SortStableFunc(r.steps, func(a, b weightStep) int { return cmp.Compare(a.at, b.at) })
	return r.sweep(witness{reach: reach, debtor: debtor, skews: skews}, last)
}

// findSkews gives each member the times at which its clock is skewed against another, and is the further from the cluster's time.
func (r *wideRule) findSkews(w *worker, skews [][]event.Range, from, to int64) {
	blamed := make([]kernel.Skews, len(r.Members))
	w.Blame(blamed, r.present, r.views, from, to)
	for _, m := range r.present {
		skews[m] = kernel.Union(append(blamed[m].Skewed, blamed[m].Doubted...))
	}
}

// narrow returns the part of a window outside which some member of an `all` rule is false. That is most often none.
func (r *wideRule) narrow(skews [][]event.Range, from, to, reach int64) (first, last int64) {
	live, next := []event.Range{{Lo: from, Hi: to}}, []event.Range(nil)
	for _, m := range r.present {
		v := &r.views[m]
		if v.GapUntil > from || len(skews[m]) > 0 {
			continue
		}
		next = next[:0]
		for _, part := range live {
			for i, end := v.Between(part.Lo-reach, part.Hi); i < end; i++ {
				if v.Classes[i] != rules.Never {
					next = append(next, event.Range{Lo: max(v.Starts[i], part.Lo), Hi: min(v.Starts[i+1]+reach+1, part.Hi)})
				}
			}
		}
		if live, next = kernel.Union(next), live; len(live) == 0 {
			return 0, 0
		}
	}
	return live[0].Lo, live[len(live)-1].Hi
}

// weigh returns what a spell adds to the total, or why that is not known.
func (r *wideRule) weigh(w *worker, v *column.View, spell int) (weight int64, reason verdict.Reason, message string) {
	class := v.Classes[spell]
	if class == rules.Never && v.GapUntil <= v.Starts[spell] {
		return 0, verdict.None, ""
	}
	state, known := v.State(spell)
	var err error
	switch matcher := w.Reader.Matcher(r.Index).Matcher; {
	case !known:
		return 0, verdict.Gap, ""
	case class == rules.Never:
	case r.Sum != "":
		weight, err = matcher.(*rules.Summer).Weight(state)
	case class != rules.Wild:
		weight = 1
	default:
		var holds bool
		if holds, err = matcher.One(state); holds {
			weight = 1
		}
	}
	if err != nil {
		return 0, verdict.Error, err.Error()
	}
	return min(weight, r.need()), verdict.None, ""
}

// addSteps appends those of one member.
func (r *wideRule) addSteps(w *worker, m int32, skews []event.Range, from, to, reach int64) {
	full, v := r.Heaviest(), &r.views[m]
	// counted is how far the member is in a count's total with doubts, so that it is there only once.
	var counted []event.Range
	doubt := func(lo, hi int64, reason verdict.Reason, message string) {
		if lo, hi = max(lo, from), min(hi, to); lo < hi {
			r.steps = append(r.steps, weightStep{at: lo, member: -1, reason: reason, message: message}, weightStep{at: hi, member: -1, reason: -reason})
			counted = append(counted, event.Range{Lo: lo, Hi: hi})
		}
	}
	doubt(r.Marks[m].New, to, verdict.Gap, "")
	for _, skew := range skews {
		doubt(skew.Lo, skew.Hi, verdict.Skew, "")
	}
	if r.Marks[m].Begin < column.Dusk {
		for i, end := v.Between(from-reach, min(to, r.Marks[m].New)); i < end; i++ {
			start, stop := v.Starts[i], v.Starts[i+1]
			weight, reason, message := r.weigh(w, v, i)
			if reason != verdict.None {
				doubt(start, stop, reason, message)
			}
			if weight == 0 {
				continue
			}
			begins := weightStep{at: max(start, from), sure: weight, member: -1}
			if start >= from {
				begins.member, begins.spell = m, v.First+int64(i)
			}
			r.steps = append(r.steps, begins, weightStep{at: max(stop, from), member: -1}, weightStep{at: stop + reach + 1, sure: -weight, member: -1})
			if r.Sum == "" {
				counted = append(counted, event.Range{Lo: max(start, from), Hi: stop + reach + 1})
			}
		}
	}
	for _, part := range kernel.Union(counted) {
		r.steps = append(r.steps, weightStep{at: part.Lo, doubted: full, member: -1}, weightStep{at: part.Hi, doubted: -full, member: -1})
	}
}

// sweep turns sorted steps into findings, up to a label.
func (r *wideRule) sweep(template witness, to int64) (findings []timeline.Finding[witness]) {
	var sure, doubted int64
	var reasons [verdict.Relay]int
	var messages [verdict.Relay]string
	for steps := r.steps; len(steps) > 0 && steps[0].at < to; {
		at, n := steps[0].at, 0
		for ; n < len(steps) && steps[n].at == at; n++ {
			s := &steps[n]
			sure, doubted = sure+s.sure, doubted+s.doubted
			if int8(s.reason) > 0 {
				reasons[s.reason], messages[s.reason] = reasons[s.reason]+1, s.message
			} else if s.reason != verdict.None {
				reasons[-s.reason]--
			}
		}
		now, until := steps[:n], to
		if steps = steps[n:]; len(steps) > 0 {
			until = min(to, steps[0].at)
		}
		if i := slices.IndexFunc(reasons[:], func(count int) bool { return count > 0 }); i >= 0 && doubted >= r.need() {
			findings = append(findings, timeline.Finding[witness]{From: at, To: until, Reason: verdict.Reason(i), Message: messages[i]})
		}
		// A count has a member once at most, so its total with doubts is the tighter bound.
		if sure < r.need() || r.Sum == "" && doubted < r.need() {
			continue
		}
		for _, s := range now {
			if template.anchor = (cited{s.member, s.spell}); s.member >= 0 {
				findings = append(findings, timeline.Finding[witness]{From: at, Witness: template})
			}
		}
		template.anchor = cited{member: -1}
		findings = append(findings, timeline.Finding[witness]{From: at, Witness: template})
	}
	return findings
}
