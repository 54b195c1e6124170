package detect

import (
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
)

// The witness of a conviction is in no export or backtest of a later time, so that is told of the conviction itself.

// doubtBefore returns what an export that begins with e lacks of the evidence against its clock at a label, or nil.
func (d *Detector) doubtBefore(e track.At, label int64) *event.Doubt {
	return e.DoubtBefore().With(d.Convictions(e.Track().Name, label))
}

// Convictions returns those of a process that held at a label, under the rules that are judged here.
func (d *Detector) Convictions(process string, label int64) (all []event.Shown) {
	t := d.store.Lookup(process)
	if t == nil {
		return nil
	}
	note := func(rule string, c *conviction) {
		if c != nil && c.since <= label && (!c.over || label < c.at) {
			all = append(all, event.Shown{Rule: rule, Witness: c.witness, Ahead: c.Ahead()})
		}
	}
	w := d.watchersOf(t)
	for _, seat := range w.members {
		note(seat.wide.rule.name, seat.conviction)
	}
	for i := range w.convictions {
		note(w.convictions[i].rule, &w.convictions[i].conviction)
	}
	return all
}

// Convict takes that in, once the process's first events are saved. It counts for a rule of that name, and any whose group has the witness.
func (d *Detector) Convict(process string, shown event.Shown) {
	d.lookAt(process, func(t *track.Track) {
		first := t.At(t.Oldest())
		for _, seat := range d.watchersOf(t).members {
			if r := seat.wide.rule; (r.name == shown.Rule || r.group.Includes(shown.Witness)) && max(shown.Ahead, -shown.Ahead) > r.epsilon {
				seat.conviction = &conviction{Conviction: track.ConvictionAt(first, shown.Ahead), since: first.Label(), at: first.Label(), witness: shown.Witness}
			}
		}
	})
}
