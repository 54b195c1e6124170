package counts

import (
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/trial"
)

// weighOutsiders limits the result of a plain `all` rule's witness by the processes that it does not cite.
// A proof must show that none of them was a member: each had left before its end, or joined after its start.
func (r *rule) weighOutsiders(w *worker, choice []*item, label int64, result trial.Result) trial.Result {
	unprovable := trial.Result{Kind: trial.Possible}
	if len(r.Patterns) > 0 && (r.Size == 0 && !r.Finished || len(choice) < r.Size) {
		return unprovable
	}
	w.round++
	for _, x := range choice {
		w.chosenIn[x.member] = w.round
	}
	for m := range r.Everyone {
		for stay := range r.stays(m) {
			if w.chosenIn[m] == w.round || stay.Hi <= label-r.mostReach() || stay.Lo > label+r.mostReach() {
				continue
			}
			joins := stay.Lo > label
			absence, known := r.absence(w, m, stay.Lo, stay.Hi, joins)
			if !known || !joins && stay.Hi > label {
				return unprovable
			}
			for _, x := range choice {
				end, start := &x.interval, &absence
				if joins {
					end, start = start, end
				}
				if tested := w.Trial.Lasted(end, start, true); tested.Worse(result) {
					result = tested
				}
			}
		}
	}
	if result.Kind <= trial.Possible && result.Need.Met() {
		return unprovable
	}
	return trial.Result{Kind: max(result.Kind, trial.Possible), Need: result.Need}
}

// absence returns an interval that ends with the first event of a stay, or else begins with its last.
// There is none if the state was unknown there, as when a silent member was given up.
func (r *rule) absence(w *worker, m int32, first, last int64, before bool) (absence column.Interval, known bool) {
	label := last
	if before {
		label = first
	}
	if label == column.Dusk {
		return absence, false
	}
	var v column.View
	w.Reader.View(r.Members[m].Track, r.Members[m].Slot, label, label+1, &v)
	spell := v.At(label)
	if _, inState := v.State(spell); !before {
		if inState || v.Starts[spell] != label || spell == 0 {
			return absence, false
		}
		spell--
	}
	if _, known = v.State(spell); !known {
		return absence, false
	}
	w.Reader.Interval(r.Members[m].Track, v.First+int64(spell), &absence)
	if before {
		absence.Close = absence.Open
	}
	absence.Open, absence.End, absence.Closed = absence.Close, absence.Close.Time, true
	return absence, true
}
