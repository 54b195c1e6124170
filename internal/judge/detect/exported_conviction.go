package detect

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
)

// The witness of a conviction is in no export or backtest of a later time, so that is told of the conviction itself.

// doubtBefore returns what an export that begins with e lacks of the evidence against its clock at a label, or nil.
func (d *Detector) doubtBefore(e track.At, label int64) *event.Doubt {
	doubt, w := e.DoubtBefore(), d.watchersOf(e.Track())
	note := func(rule string, c *conviction) {
		if c == nil || label < c.since || c.over && c.at <= label {
			return
		}
		if doubt == nil {
			doubt = &event.Doubt{}
		}
		if shown := (event.Shown{Rule: rule, Witness: c.witness, Ahead: c.Ahead()}); !slices.Contains(doubt.Shown, shown) {
			doubt.Shown = append(doubt.Shown, shown)
		}
	}
	for _, seat := range w.members {
		note(seat.wide.rule.name, seat.conviction)
	}
	for i := range w.convictions {
		note(w.convictions[i].rule, &w.convictions[i].conviction)
	}
	return doubt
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
