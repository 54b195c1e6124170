package check

import (
	"maps"
	"slices"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// window passes on the verdicts that cover any of a period, and counts them.
type window struct {
	past.Period
	Summary
	emit func(*verdict.Verdict)
	// begun holds each predicate's last violation before the period, until its next verdict shows how long it lasted.
	begun map[string]*verdict.Verdict
}

func (w *window) take(v *verdict.Verdict) {
	covers := past.Extent(v).Meets(w.Period)
	if !past.Late(v) && (len(w.begun) > 0 || !covers) {
		w.follow(v, covers)
	}
	if covers {
		w.show(v)
	}
}

func (w *window) follow(v *verdict.Verdict, covers bool) {
	name := nameOf(v.Rule, v.Processes)
	last := w.begun[name]
	if last != nil && past.Ends(v, last.From) {
		if past.EndOfLast(v) > w.From {
			w.show(last)
		}
		last = nil
		delete(w.begun, name)
	}
	if v.Status == verdict.Violated && !covers && v.From < w.From && (last == nil || past.ReachOf(v).Exceeds(past.ReachOf(last))) {
		w.begun[name] = v.Clone()
	}
}

func (w *window) show(v *verdict.Verdict) {
	w.count(v)
	w.emit(v)
}

// finish takes the violations that nothing followed to last into the period, unless they are over by then.
func (w *window) finish(over func(*verdict.Verdict) bool) {
	for _, name := range slices.Sorted(maps.Keys(w.begun)) {
		if !over(w.begun[name]) {
			w.show(w.begun[name])
		}
	}
}
