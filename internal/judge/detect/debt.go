package detect

import (
	"maps"
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Time that a count judges without a member is recorded as it is passed. That keeps the group's history
// from expiring, and starts a retrial once the member's events are ready, whatever held them up.

// debts has that time for each process.
type debts map[string]event.Range

// noteDebts takes the time that a count has searched in a turn, without some of its members.
func (d *Detector) noteDebts(w *wide, searched event.Range) {
	x := w.retrial
	switch {
	case x != nil:
	case w.belated():
		return
	case w.open():
		g := d.tenureAt(w.rule, searched.Lo)
		x = d.retrialOf(w.rule, g.since, g.until, func() []*track.Track { return nil })
	default:
		x = d.retrialOf(w.rule, w.since, w.until, w.tracks)
	}
	for _, m := range w.members {
		owed := event.Range{Lo: max(searched.Lo, m.label), Hi: searched.Hi}
		if !m.passed || m.track.Silenced() || owed.Lo >= owed.Hi {
			continue
		}
		if before, known := x.debts[m.track.Name]; known {
			owed = event.Range{Lo: min(owed.Lo, before.Lo), Hi: max(owed.Hi, before.Hi)}
		}
		x.debts[m.track.Name] = owed
	}
}

// collectDebts turns into returns the time that the members have since told of. It stops waiting for
// one that is given up on, or has left: noteComeback takes up its next run.
func (d *Detector) collectDebts(x *retrial) {
	for _, process := range slices.Sorted(maps.Keys(x.debts)) {
		t, owed := d.store.Lookup(process), x.debts[process]
		if t == nil {
			delete(x.debts, process)
			continue
		}
		if last := t.Ready(t.LastBy(forever)); last.OK() && last.Label() > owed.Lo {
			d.addReturn(x, comeback{event.Stream{Process: process}, owed.Lo, min(last.Label()+x.rule.reach(), owed.Hi, x.term)})
			owed.Lo = last.Label()
		}
		x.debts[process] = owed
		if owed.Lo >= min(owed.Hi, x.term) || t.Silenced() || t.Standstill() > d.maxSilence(t) || t.Closed() && x.group(d).matches(t) {
			delete(x.debts, process)
		}
	}
}

// endAt leaves the rest of a process's debt, from a label on, to a return.
func (o debts) endAt(process string, label int64) {
	if owed, known := o[process]; known && owed.Lo < label {
		o[process] = event.Range{Lo: owed.Lo, Hi: min(owed.Hi, label)}
	} else {
		delete(o, process)
	}
}

// keptFor returns the label from which a debt needs the group's history. A clock that is far behind holds no more than a silence would.
func (d *Detector) keptFor(x *retrial, owed event.Range) int64 {
	return max(owed.Lo, max(owed.Hi, d.front)-int64(d.patience.at(owed.Hi))) - x.rule.stretchReach() - 2*x.rule.reach()
}

// retrialNeeds returns the label from which a retrial will read, or would if it had to start again.
func (d *Detector) retrialNeeds(x *retrial) int64 {
	from := int64(forever)
	for _, back := range x.returns {
		from = min(from, x.unsearchedFrom(back)-2*x.rule.reach())
	}
	for _, owed := range x.debts {
		from = min(from, d.keptFor(x, owed))
	}
	return from
}

// debtors lists the processes for which the events of a time are kept.
func (d *Detector) debtors(label int64) (processes []string) {
	for _, x := range d.retrials {
		for process, owed := range x.debts {
			if d.keptFor(x, owed) <= label {
				processes = append(processes, process)
			}
		}
	}
	slices.Sort(processes)
	return slices.Compact(processes)
}

func (o debts) visit(c *serial.Codec) {
	processes := slices.Sorted(maps.Keys(o))
	serial.Slice(c, &processes, func(process *string) {
		c.String(process)
		owed := o[*process]
		serial.Ints(c, &owed.Lo, &owed.Hi)
		o[*process] = owed
	})
}
