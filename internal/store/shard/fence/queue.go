package fence

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// leastSift is how many verdicts a queue takes between two sifts.
const leastSift = 1024

// Queue holds a new judge's verdicts while the old one's are still being saved. It
// drops those that are covered meanwhile, so it grows only by what the two disagree on.
type Queue struct {
	waiting []queued
	// sifted is how many the last sift left.
	sifted int
}

// queued is a group if that is set, and otherwise a verdict.
type queued struct {
	verdict.Verdict
	group *verdict.GroupClear
}

// Add copies a verdict.
func (q *Queue) Add(v *verdict.Verdict) { q.waiting = append(q.waiting, queued{Verdict: *v.Clone()}) }

// AddGroup copies a group. That may be large, so the next Sift is not put off.
func (q *Queue) AddGroup(g *verdict.GroupClear) {
	q.waiting, q.sifted = append(q.waiting, queued{group: clone(g)}), -leastSift
}

// Sift drops what a fence covers, if enough has been added to be worth it.
func (q *Queue) Sift(f *Fence) {
	if len(q.waiting) >= 2*q.sifted+leastSift {
		q.sift(f)
	}
}

// Show passes on the oldest of what a fence does not cover, while more is wanted. All of that stays in the queue.
func (q *Queue) Show(f *Fence, wanted func() bool, emit func(*verdict.Verdict), emitGroup func(*verdict.GroupClear)) {
	q.sift(f)
	for i := 0; i < len(q.waiting) && wanted(); i++ {
		q.waiting[i].give(emit, emitGroup)
	}
}

func (w *queued) give(emit func(*verdict.Verdict), emitGroup func(*verdict.GroupClear)) {
	if w.group == nil {
		emit(&w.Verdict)
	} else {
		emitGroup(w.group)
	}
}

func (q *Queue) sift(f *Fence) {
	var left []queued
	// behind holds the rules with verdicts left, which may yet need the saved groups.
	behind := map[string]bool{}
	keep := func(v verdict.Verdict) {
		if f.mayOutlast(&v) || !f.covers(&v) {
			left, behind[v.Rule] = append(left, queued{Verdict: v}), true
		}
	}
	for _, w := range q.waiting {
		if w.group == nil {
			keep(w.Verdict)
			continue
		}
		rest, spans := f.trim(w.group)
		if rest != nil {
			left, behind[w.group.Rule] = append(left, w), true
			continue
		}
		for _, v := range spans {
			keep(v)
		}
		if !behind[w.group.Rule] {
			f.overtake(w.group)
		}
	}
	q.waiting, q.sifted = left, len(left)
}

// mayOutlast reports whether a witness is news if the saved violation that stands, which cites another, turns out to be short.
func (f *Fence) mayOutlast(v *verdict.Verdict) bool {
	if v.Status != verdict.Violated || f.form(baseRule(v)) == Pair {
		return false
	}
	name, cites := f.nameOf(baseRule(v), v.Processes), f.citesOf(v)
	saved := f.openFinding(name, f.posts[name])
	return saved != nil && past.CitedEnd(v) > saved.to+int64(v.Epsilon) && !slices.ContainsFunc(f.findings[name], func(s finding) bool { return s.cites == cites })
}

// Drain passes on all that waits, in the order in which it came.
func (q *Queue) Drain(emit func(*verdict.Verdict), emitGroup func(*verdict.GroupClear)) {
	for _, w := range q.waiting {
		w.give(emit, emitGroup)
	}
	*q = Queue{}
}
