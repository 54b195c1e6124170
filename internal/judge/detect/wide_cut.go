package detect

import (
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/leastcut"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// Under wide bounds nearly every opening looks like a witness, and it takes walks to set each apart. A cut
// does that for all of them in one pass, if messages are dense enough. So one is tried when the search has
// spent in vain as much as that may cost.

// cutWork is about what it takes, for each member, to bring a new cut up to the moment.
const cutWork = 32

// shortcut is a search's use of a cut.
type shortcut struct {
	cut *leastcut.Cut
	// wasted is the work that has gone into setting intervals apart from the moment wastedFrom on.
	wasted     int
	wastedFrom int64
}

func (s *shortcut) visit(c *serial.Codec) {
	if c.Since(21) {
		serial.Optional(c, &s.cut, func(cut *leastcut.Cut) { cut.Visit(c) })
		serial.Ints(c, &s.wasted)
		serial.Ints(c, &s.wastedFrom)
	}
}

func (w *wide) group() leastcut.Group {
	return leastcut.Group{Members: w.tracks(), By: &w.rule.matcher, Holds: holds}
}

// wakeCut shows the cut what has been saved since the last turn.
func (w *wide) wakeCut() {
	if w.cut == nil {
		return
	}
	if g := w.group(); !w.cut.Spent(w.moment) && w.cut.Holds(g) {
		w.cut.Wake(g)
	} else {
		w.cut = nil
	}
}

// ruledOutTo returns the label up to which the sieve or the cut rules out witnesses from the moment on.
func (w *wide) ruledOutTo() int64 {
	sifted := w.sifted()
	if sifted-w.moment > w.rule.epsilon && w.cut != nil && w.cut.Reach(w.moment) < sifted+w.rule.reach() {
		// Bounds are narrow again, and the sieve is the cheaper.
		w.cut = nil
	}
	if w.cut == nil || !w.mayLeap() {
		return sifted
	}
	return max(sifted, w.cut.Reach(w.moment))
}

func (w *wide) cutMoves() bool { return w.cut != nil && w.cut.Moving() }

// cutMayHelp reports whether the cut may yet rule out the moment.
func (w *wide) cutMayHelp() bool { return w.cutMoves() && w.mayLeap() }

func (w *wide) advanceCut(h *worker) {
	if w.cutMoves() {
		h.work += w.cut.Advance(w.group(), max(h.share-h.work, len(w.members)))
	}
}

// noteWaste takes the work of a search that found no witness at the moment.
func (w *wide) noteWaste(h *worker, work int) {
	if w.wasted == 0 || w.moment-w.wastedFrom > longestFold {
		w.wasted, w.wastedFrom = 0, w.moment
	}
	w.wasted += work
	ahead := w.cut != nil && w.cut.Reach(w.moment) > w.moment
	if ahead || w.wasted < cutWork*len(w.members) || w.retrial != nil || w.rule.stepwise {
		return
	}
	since := w.moment - w.rule.reach() - w.clocks.Stagger(w.moment)
	positions := make([]uint64, len(w.members))
	for i, m := range w.members {
		// The search has just been to the moment.
		e := m.track.At(m.hint - 1)
		for e.Label() >= since && e.Prev().OK() {
			e = e.Prev()
		}
		positions[i] = e.Pos()
		h.work += 1 + int(m.hint-e.Pos())/unitEvents
	}
	w.shortcut = shortcut{cut: leastcut.New(w.group(), w.moment, positions)}
}

// scheduleCuts lets each cut follow the new events while they are in memory, even if its search waits for a member.
func (d *Detector) scheduleCuts() {
	for _, r := range d.active {
		if r.over != rules.All || len(r.members) == 0 {
			continue
		}
		for _, m := range d.watchersOf(r.members[0]).members {
			if m.wide.cut != nil {
				d.schedule(&m.wide.predicate)
			}
		}
	}
}
