package core

import (
	"fmt"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// version is a set of rules, and the label from which it applies.
type version struct {
	number uint64
	set    *rules.Set
	from   int64
}

func (v *version) rule(name string) *rules.Rule {
	i := slices.IndexFunc(v.set.Rules, func(r rules.Rule) bool { return r.Name == name })
	if i < 0 {
		return nil
	}
	return &v.set.Rules[i]
}

// agrees reports whether two versions judge a predicate of a rule alike, if both have it.
func (v *version) agrees(o *version, name string) bool {
	a, b := v.rule(name), o.rule(name)
	return a != nil && b != nil && a.SameCondition(b) && v.set.Epsilon == o.set.Epsilon && v.set.Refute == o.set.Refute && v.set.MaxDrift == o.set.MaxDrift
}

// SetRules has a new version of the rules apply from a label, or from what is already judged if that is later, and
// returns which. It takes the place of any version that has yet to apply, and would from no earlier.
//
// A rule whose condition stays the same goes on, whatever becomes of its members, and so do those of its predicates that stay.
// Any other ends there with all its predicates, and its successor begins with the states that are in force.
func (j *Judge) SetRules(number uint64, set *rules.Set, from int64) (applies int64) {
	// Each predicate must have a window left, in which it can end.
	applies = max(from, j.judged()+1)
	j.coming = slices.DeleteFunc(j.coming, func(v *version) bool { return v.from >= applies })
	next := &version{number, set, applies}
	j.noteChange(next)
	j.coming = append(j.coming, next)
	return applies
}

// judged returns a label that no window has passed, and before which no rule can begin.
func (j *Judge) judged() int64 {
	label := max(j.current.from, j.expired)
	for _, r := range j.rules {
		for m := range r.Marks {
			label = max(label, r.Marks[m].Old, r.Passable(int32(m)))
		}
	}
	return label
}

// changeRules takes up the next version once some process has reached it, and keeps the rules from passing one that must wait.
func (j *Judge) changeRules() (more bool) {
	busy := slices.ContainsFunc(j.rules, func(r *rule) bool { return r.seating != nil })
	if !busy && len(j.coming) > 0 && j.newest >= j.coming[0].from {
		j.takeUp(j.coming[0])
		j.coming = j.coming[1:]
	}
	allowance := seatsPerStep
	for _, r := range j.rules {
		if r.seating != nil {
			allowance = j.seatSome(r, allowance)
		}
		hold := int64(column.Dusk)
		if len(j.coming) > 0 {
			hold = j.coming[0].from - 1
		}
		if r.seating != nil {
			hold, more = r.seating.version.from-1, true
		}
		r.holdAt(hold)
	}
	return more || len(j.coming) > 0 && j.newest >= j.coming[0].from
}

func (r *rule) holdAt(label int64) {
	if label > r.Hold {
		r.wake()
	}
	r.Hold = label
}

// wake has the kernel look at every member's watermark.
func (r *rule) wake() {
	for m := range r.Everyone {
		r.Behind.Add(m)
	}
}

func (j *Judge) takeUp(v *version) {
	kept := map[string]bool{}
	for _, r := range j.rules {
		if r.next == nil {
			kept[r.Name] = r.carryOn(v)
		}
		if r.next == nil && !kept[r.Name] {
			r.endAt(v, j.now)
		}
	}
	previous := j.current
	j.current = v
	for i := range v.set.Rules {
		name := v.set.Rules[i].Name
		if !kept[name] {
			j.begin(v, previous, name)
		}
	}
	j.setEpsilon()
}

// carryOn reports whether the rule goes on under a version, and if so has it do that.
func (r *rule) carryOn(v *version) bool {
	if !r.version.agrees(v, r.Name) {
		return false
	}
	next := v.rule(r.Name)
	if r.SameGroup(next) && r.version.set.GraphOf(r.Rule).Equal(v.set.GraphOf(next)) {
		r.define(v)
		return true
	}
	r.seating = &seating{version: v, amends: true}
	if r.patterns.change(next, v.from) {
		// What the other judges have said was of the old patterns.
		r.Heard = min(r.Heard, v.from)
	}
	return true
}

func (r *rule) endAt(v *version, now time.Duration) {
	r.next, r.endedAt, r.Until = v, now, v.from
	r.handover = handover{published: column.Dawn, movedAt: now}
	for m := range r.Everyone {
		r.Marks[m].Limit = min(r.Marks[m].Limit, v.from)
	}
}

// begin adds a version's rule, unless another judge owns it. The first version has no previous one.
func (j *Judge) begin(v, previous *version, name string) {
	if !j.ownsWhole(v.rule(name)) {
		return
	}
	r := j.newRule(v, name)
	r.begins, r.seating, r.Finished = v.from, &seating{version: v}, j.finished
	if previous == nil || previous.rule(name) != nil {
		r.Since = v.from
	}
	if previous != nil {
		r.Suffix = fmt.Sprint("/v", v.number)
		r.follows = slices.ContainsFunc(j.rules, func(old *rule) bool { return old.Name == name })
	}
	j.rules = append(j.rules, r)
	if r.Over == rules.All && r.follows {
		r.Front = v.from
	}
}

func (j *Judge) setEpsilon() {
	least := j.current.set.Epsilon
	for _, r := range j.rules {
		least = min(least, r.version.set.Epsilon)
	}
	j.store.SetEpsilon(int64(least))
}

// lingering is how long a rule is kept after it has ended, for processes that have yet to report their first events.
const lingering = time.Minute

// retire drops the rules that have judged all their time, or whose time has expired.
// One that was overtaken needs its successors, to know which of its verdicts are late.
func (j *Judge) retire() {
	needed := map[string]bool{}
	j.drop(func(r *rule) bool {
		over := j.outlived(r) && !needed[r.Name] && r.heardOut() && r.done()
		if over {
			j.closeDropped(r)
		} else if r.overtaken {
			needed[r.Name] = true
		}
		return over
	})
}

// outlived reports whether a rule has ended, and need wait no longer for processes to begin.
func (j *Judge) outlived(r *rule) bool {
	return r.next != nil && (r.Until <= r.expired || j.now >= r.endedAt+lingering)
}

// done reports whether a rule that has ended has nothing left to judge, but for members that have not begun.
func (r *rule) done() bool {
	done := r.seating == nil
	r.pending(column.Dusk, func(int32, int64) { done = false })
	r.kernel.Lines(func(s timeline.Status) { done = done && !s.Holds && s.Oldest == column.Dusk })
	return done
}

// drop removes some rules with no verdict.
func (j *Judge) drop(goes func(*rule) bool) {
	j.rules = slices.DeleteFunc(j.rules, func(r *rule) bool {
		if !goes(r) {
			return false
		}
		for id := range j.processes {
			j.processes[id].unseat(r)
		}
		j.store.DropRule(r.Index)
		return true
	})
	j.setEpsilon()
}
