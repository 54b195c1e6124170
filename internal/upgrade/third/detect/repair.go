package detect

import "math"

// repair mends what earlier releases' faults have left in their checkpoints. Only a handover
// reads those, so every replica mends the same state at the same entry.
func (d *Detector) repair() {
	for p := range d.live {
		w, all := p.body.(*wide)
		if all && w.roster == nil {
			d.openGroup(w)
		}
		if all && w.open() {
			w.emptySieve()
		}
		if all && w.forsaken() {
			d.schedule(p)
		}
	}
	for j := range d.joins {
		for _, g := range j.guests {
			if j.registry != nil && g.begun && g.End == forever {
				g.reclass(d)
			}
		}
	}
	d.noteRivals()
	d.repairPairs()
	d.endOverruns()
}

// emptySieve drops the lapses that may have been prolonged while the group was no crowd. That only costs time.
func (w *wide) emptySieve() {
	w.sieve = nil
	for m := range w.everyone {
		m.lapse = lapse{}
	}
}

// endOverruns ends what a change of rules overlooked. The newest change may still be pending.
func (d *Detector) endOverruns() {
	until := max(d.Floor(), d.from)
	for _, p := range d.overruns() {
		d.end(p, until)
	}
}

// openGroup lets the members of a pattern leave a search that the first release began, which waited for them all.
func (d *Detector) openGroup(w *wide) {
	g := d.tenureAt(w.rule, w.since)
	if len(g.group.Patterns) == 0 {
		return
	}
	d.openRoster(w, g)
	for _, m := range w.members {
		m.optional, m.since = g.matches(m.track), math.MinInt64
		if is := d.watchersOf(m.track).stint; m.optional && is.left() {
			m.stop, m.until, m.silent = is.stop, is.until, is.silent
		}
	}
	if g.whole == nil || g.whole.since < w.since {
		g.whole = &w.predicate
	}
	d.schedule(&w.predicate)
}

// reclass files a guest's open interval again, if the first release's matcher gave it another class.
func (g *guest) reclass(d *Detector) {
	e := g.track.At(g.absorbed - 1)
	if !e.OK() {
		return
	}
	class := e.Class(&g.rule.matcher)
	if class == wild {
		class = never
	}
	if class == g.open.class {
		return
	}
	g.unshelveOpen()
	if g.open = (stay{class: never}); class != never {
		g.open = stayFrom(e.Opening(), class)
		g.announce(d)
		g.shelveOpen()
	}
}
