package oracle

import (
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Fault says how the first process's clock goes wrong, and what shows it.
type Fault uint8

const (
	// Steps is a step, which a measured process reports.
	Steps Fault = iota
	// Slews moves all its clocks away gradually, so that it sees no step. Once that has been
	// measured, everybody's bounds may turn too wide to show it. It is stepped or slewed back.
	Slews
	// Reports is a step that a process with no bounds reports.
	Reports
	// Leaps is a step forward that only the arrival times show.
	Leaps
	// Hedges is a step around which the offsets allow for both readings.
	Hedges
	// Denies is a step that measurements show, while its reported offsets say that all is well.
	Denies
	// Offside is a clock that is always wrong, which only messages show.
	Offside
	// Boasts is a clock within epsilon that reports being exact, which only messages contradict.
	Boasts
	// Feigns is a leap that arrival times show, while its reported offsets say that all is well.
	Feigns
)

// Change says whether another epsilon is declared, at the start, for some other time.
type Change uint8

const (
	// Unchanged leaves Epsilon.
	Unchanged Change = iota
	// Tomorrow has a much wider or narrower one apply after the execution.
	Tomorrow
	// Midway has wideEpsilon apply in one half, in which good clocks are further apart than Epsilon.
	Midway
)

const wideEpsilon = 4 * Epsilon

// Era is a time with one epsilon.
type Era struct{ Since, Epsilon int64 }

// ramp is how far a slewing clock has come.
type ramp struct {
	by, at int64
	// shown counts the measurements since it was all the way out.
	shown int
	// blurs says that bounds then turn wide, and gently that it is slewed back.
	blurs, gently bool
}

func (g *generator) chooseFault() {
	switch g.Fault {
	case Slews:
		g.badBy = pick[int64](g, -1, 1) * pick(g, 4*Epsilon, 8*Epsilon)
		g.ramp.blurs, g.ramp.gently = g.chance(0.7), g.chance(0.3)
	case Leaps, Feigns:
		g.badBy = int64(pick(g, 2*time.Second, 8*time.Hour, 365*24*time.Hour))
	case Offside:
		// Only the SDK leaves the time out of a stamp, and not if it is early.
		g.fullness = 1
		g.badBy, g.badFrom, g.badTo = pick[int64](g, -1, 1)*pick(g, 2*Epsilon, 13*Epsilon), 0, g.Actions
	case Boasts:
		g.skews[0] = pick(g, -3*ms/2, 2*ms)
	default:
	}
}

// spoil applies the fault to an action that has a good clock.
func (g *generator) spoil(a *action) {
	bad := g.badFrom <= a.id && a.id < g.badTo
	if g.Fault == Slews {
		g.slew(a, bad)
		return
	}
	if a.process != 0 {
		return
	}
	if bad {
		a.skew, a.frozen, a.denied = a.skew+g.badBy, g.Frozen, g.badBy
	}
	if g.Fault == Hedges && g.badFrom-10 <= a.id && a.id < g.badTo+10 {
		// Each report stands alone, so the doubt must end with the last wide one.
		if a.rebound = true; g.chance(0.6) {
			other := g.badBy - 2*a.denied
			a.below, a.above = a.below+max(-other, 0), a.above+max(other, 0)
		}
	}
}

func (g *generator) slew(a *action, bad bool) {
	r := &g.ramp
	a.rebound, a.delay = true, 0
	if bad && r.blurs && r.shown > 1 {
		wide := 2 * max(g.badBy, -g.badBy)
		a.below, a.above = a.below+g.Int64N(wide), a.above+g.Int64N(wide)
	}
	if a.process != 0 {
		return
	}
	most := (a.at - r.at) / 2
	switch r.at = a.at; {
	case bad:
		r.by, a.slewed = r.by+min(max(g.badBy-r.by, -most), most), true
	case r.gently:
		r.by, a.slewed = r.by-min(max(r.by, -most), most), true
	default:
		r.by = 0
	}
	if a.skew += r.by; r.by == g.badBy {
		r.shown++
	}
}

// around returns the actions on both sides of a change of epsilon midway. Each process
// has one on either side, on a clock that is good by both epsilons.
func (g *generator) around() (first, change, end int) {
	change = g.Actions / 2
	return change - g.Processes, change, change + g.Processes
}

func (g *generator) chooseEras() {
	g.eras = []Era{{Epsilon: Epsilon}}
	switch g.Change {
	case Tomorrow:
		g.eras = append(g.eras, Era{origin + int64(24*time.Hour), pick(g, ms, int64(time.Second))})
	case Midway:
		if g.eras = append(g.eras, Era{Epsilon: wideEpsilon}); g.chance(0.5) {
			g.eras[0].Epsilon, g.eras[1].Epsilon = wideEpsilon, Epsilon
		}
	default:
	}
}

// spread is by how much good clocks' skews are multiplied at an action.
func (g *generator) spread(id int) int64 {
	if first, _, end := g.around(); g.Change == Midway && (id < first && g.eras[0].Epsilon == wideEpsilon || id >= end && g.eras[1].Epsilon == wideEpsilon) {
		return 3
	}
	return 1
}

// claim gives e what its fault has it report besides its true bounds.
func (p *process) claim(e *Event, a action, fault Fault) {
	if fault == Leaps || fault == Feigns {
		e.Measured.Arrived = (e.True/(4*ms) + 1) * 4 * ms
	}
	switch exact := (event.Range{Lo: -ms / 1000, Hi: ms / 1000}); {
	case fault == Reports && e.Seq > 1:
		e.Step = a.skew - p.skew
	case fault == Denies || fault == Feigns:
		e.HasOffset, e.Offset = true, event.Range{Lo: a.skew - a.denied + exact.Lo, Hi: a.skew - a.denied + exact.Hi}
		e.windows[trueTime] = event.Range{Lo: e.Time - e.Offset.Hi, Hi: e.Time - e.Offset.Lo}
	case fault == Boasts && a.process == 0:
		e.Offset = exact
		e.windows[trueTime] = event.Range{Lo: e.Time - exact.Hi, Hi: e.Time - exact.Lo}
	}
}
