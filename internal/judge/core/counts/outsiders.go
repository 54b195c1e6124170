package counts

import (
	"github.com/skewmon/skewmon/internal/judge/core/cause"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/trial"
	"github.com/skewmon/skewmon/internal/model/event"
)

// weighOutsiders limits the result of a plain `all` rule's witness by the processes that it does not cite.
// A proof must show that none of them was a member: each had left before its end, or joined after its start.
func (r *rule) weighOutsiders(w *worker, choice []*item, label int64, result trial.Result) trial.Result {
	unprovable := trial.Result{Kind: trial.Possible}
	if group := r.lineupAt(label); group.open && (group.size == 0 && !r.Finished || len(choice) < group.size) {
		return unprovable
	}
	o, known := r.outsidersOf(w, choice, label)
	if !known {
		return unprovable
	}
	note := func(tested trial.Result) {
		if tested.Worse(result) {
			result = tested
		}
	}
	for _, x := range choice {
		for i := range o.joiners {
			note(w.Trial.Lasted(&o.joiners[i], &x.interval, true))
		}
		for i := range o.leavers {
			note(w.Trial.Lasted(&x.interval, &o.leavers[i], true))
		}
		// No event dates the leaving of a member that was given up, so the witness must outlast any error of labels.
		if x.end <= o.givenUp+r.mostReach() {
			note(trial.Result{Kind: trial.Unproven, Need: growth(&x.interval)})
		}
	}
	for i := range o.joiners {
		for k := range o.leavers {
			note(w.Trial.Lasted(&o.joiners[i], &o.leavers[k], true))
		}
	}
	if o.givenUp > column.Dawn && len(o.joiners) > 0 || result.Kind < trial.Proven && result.Need.Met() {
		return unprovable
	}
	return trial.Result{Kind: max(result.Kind, trial.Possible), Need: result.Need}
}

// outsiders are the processes that join or leave near a witness, and that it does not cite.
type outsiders struct {
	// These have the absences that events date, and givenUp is the last leaving that none does.
	joiners, leavers []column.Interval
	givenUp          int64
}

// outsidersOf reports false if one of them is a member at the label, or joins with no state.
func (r *rule) outsidersOf(w *worker, choice []*item, label int64) (o outsiders, _ bool) {
	w.round++
	for _, x := range choice {
		w.chosenIn[x.member] = w.round
	}
	o.givenUp = column.Dawn
	for _, m := range w.seats {
		for stay := range r.stays(m) {
			if w.chosenIn[m] == w.round || stay.Hi <= label-r.mostReach() || stay.Lo > label+2*r.mostReach() {
				continue
			}
			joins := stay.Lo > label
			if joins && r.Members[m].RenamedAt(stay.Lo) || stay.Hi <= label && r.Members[m].RenamedAt(stay.Hi) {
				continue
			}
			switch absence, known := r.absence(w, m, stay, joins); {
			case joins && known:
				o.joiners = append(o.joiners, absence)
			case joins || stay.Hi > label:
				return o, false
			case known:
				o.leavers = append(o.leavers, absence)
			default:
				o.givenUp = max(o.givenUp, stay.Hi)
			}
		}
	}
	return o, true
}

// growth is the event that an open interval needs to last longer.
func growth(x *column.Interval) cause.Need {
	if x.Closed {
		return cause.Need{}
	}
	return cause.Need{Stream: x.Close.Stream, Seq: x.Close.Seq + 1}
}

// absence returns an interval that ends with the first event of a stay, or else begins with its last.
// There is none if the state was unknown there, as when a silent member was given up.
func (r *rule) absence(w *worker, m int32, stay event.Range, before bool) (absence column.Interval, known bool) {
	label := stay.Hi
	if before {
		label = stay.Lo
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
