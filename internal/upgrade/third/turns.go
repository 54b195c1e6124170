package third

import (
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/upgrade/third/detect"
)

// A full shard must not seal a process for a silence that it has imposed. So those that it waits for
// may always save their next frame at each turn, and more while there is room.

// Next names the event with which a process goes on.
type Next struct{ Incarnation, Seq uint64 }

// reaches reports whether a frame that begins at n leaves out nothing before the next event.
func (n Next) reaches(next Next) bool {
	return n.Seq == 1 || n.Incarnation == next.Incarnation && n.Seq <= next.Seq
}

// Takes reports whether the disk budget lets a frame in.
func (m *Machine) Takes(f *event.Frame) bool {
	if m.Admits(f.Process) {
		return true
	}
	if !m.gauges.full.Load() && m.continuesSealed(f) {
		// It brings a crowded shard no new name, and its sender must learn that to retry is of no use.
		return true
	}
	offered := Next{f.Incarnation, f.Seq}
	laggards := m.laggards()
	if turn, awaited := laggards[f.Process]; awaited {
		if turn.Seq += eventsLike(f, m.turnBytes()/uint64(len(laggards))); offered.reaches(turn) {
			return true
		}
	}
	turn, made, granted := m.pleas.turnOf(f.Process)
	return made && offered.reaches(turn) || granted && !m.gauges.overdrawn.Load()
}

func (m *Machine) continuesSealed(f *event.Frame) (sealed bool) {
	m.inspect(func(d *detect.Detector) {
		info, _ := d.Process(f.Process)
		sealed = info.Sealed && info.Incarnation == f.Incarnation && f.Seq > 1
	})
	return sealed
}

// turnBytes is what the laggards share at one turn. It is part of what is left of the
// overdraft, so that the rest goes to those that are still in the way at the next.
func (m *Machine) turnBytes() uint64 {
	const parts = 4
	most := m.gauges.budget.Load() / steps * (steps + overdraftSteps)
	return (most - min(m.gauges.rebated.Load(), most)) / parts
}

// eventsLike returns how many events fit in some bytes, in frames like f.
func eventsLike(f *event.Frame, bytes uint64) uint64 {
	const frameOverhead = 16
	return bytes * uint64(f.Count) / uint64(len(f.Body)+frameOverhead)
}

// laggards returns whom the oldest step waits for while the budget is used up, and where each stood when that was found.
func (m *Machine) laggards() map[string]Next {
	if laggards := m.gauges.laggards.Load(); laggards != nil && m.gauges.full.Load() {
		return *laggards
	}
	return nil
}

// overdrawn reports whether the laggards must take turns.
func (m *Machine) overdrawn() bool { return m.filled(steps + 1) }

// overdraftSpent reports whether the laggards have had all the room that there is for them.
func (m *Machine) overdraftSpent() bool {
	r := &m.retention
	return r.filledTo > 0 && m.chargedBytes() >= r.filledTo+r.budget/steps*overdraftSteps
}

// noteFill leaves what was under way as the shard filled out of the laggards' overdraft.
func (m *Machine) noteFill() {
	if r := &m.retention; !m.filled(steps) {
		r.filledTo = 0
	} else if r.filledTo == 0 {
		r.filledTo = m.chargedBytes()
	}
}
