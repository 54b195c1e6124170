package detect

import (
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/copying"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// Owed describes the processes that older rules would still judge, if their first events came.
// Each name or pattern maps to the time before which such a process must have begun.
type Owed = copying.Owed

// Owed lists what older rules want of other shards. Those that have ended bring no copies unasked.
func (d *Detector) Owed() Owed {
	owed := copying.NewOwed()
	note := func(list map[string]int64, name string, until int64) {
		if before, listed := list[name]; !listed || before < until {
			list[name] = until
		}
	}
	noteAbsent := func(tracks []*track.Track, until int64) {
		for _, t := range tracks {
			if absent(t) && d.copied(t) {
				note(owed.Names, t.Name, until)
			}
		}
	}
	for _, a := range d.owedTimes {
		noteAbsent(a.tracks, a.until)
	}
	for p := range d.live {
		// A count goes on without them, and so owes them nothing until it retires.
		if p.term != forever && p.counts() {
			noteAbsent(p.body.tracks(), p.term)
		}
	}
	for _, g := range d.tenures {
		patterns, ruleNames := owed.Pairs, owed.PairRules
		if g.rule.over == rules.All {
			patterns, ruleNames = owed.All, owed.AllRules
		}
		ruleNames[g.rule.name] = true
		for _, pattern := range g.group.Patterns {
			note(patterns, pattern, g.until)
		}
		// One that is named forms pairs with those that a pattern may yet bring.
		noteAbsent(g.members, g.until)
	}
	for _, gone := range d.departures {
		if w := d.watchersOf(gone.track); w.left() && w.until-int64(w.waited) <= d.from && d.copied(gone.track) {
			owed.Left[gone.track.Name] = d.from
		}
	}
	return owed
}

// BeganBefore reports whether a process's oldest kept event is from before a time.
func (d *Detector) BeganBefore(process string, time int64) (began bool) {
	if t := d.store.Lookup(process); t != nil && !absent(t) {
		// If History fails, Step reports it.
		_ = d.store.Guard(func() { began = t.At(t.Oldest()).Label() < time })
	}
	return began
}
