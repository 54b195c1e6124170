package detect

import (
	"math"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/copying"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// Need says how much of another shard's process this one may come to judge.
type Need = copying.Need

// NeedOf works that out from the present and earlier rules, and from the earliest date of the next change.
// pairs says that the pairs which it forms with a pattern's members can belong here.
func (d *Detector) NeedOf(process string, pairs bool, nextChange int64) Need {
	t := d.store.Lookup(process)
	need := Need{From: math.MaxInt64, Named: t != nil, Left: d.tombstones.Until(process)}
	if t != nil && !absent(t) {
		need.Left = d.watchersOf(t).until
	}
	note := func(r *rule, since int64) {
		need.From = min(need.From, max(min(since, nextChange), math.MinInt64/2)-r.reach()-memberGrace)
	}
	for _, r := range d.rules {
		note(r, nextChange)
	}
	for r, g := range d.openTenures {
		if (pairs || r.over == rules.All) && g.group.Includes(process) {
			note(r, g.since)
		}
	}
	if t != nil {
		d.judgedSince(t, note)
		// If History fails, Step reports it.
		_ = d.store.Guard(func() {
			if !absent(t) && need.From <= t.At(t.After(0)-1).Label() {
				need.From = math.MinInt64
			}
		})
	}
	return need
}

// judgedSince passes on the start of each predicate, quiet or owed, that is over a process.
func (d *Detector) judgedSince(t *track.Track, note func(r *rule, since int64)) {
	w := d.watchersOf(t)
	for _, slot := range w.slots {
		note(d.predicates[slot].rule, d.predicates[slot].since)
	}
	for _, g := range w.guests {
		if g.rule.join.paired(g) {
			note(g.rule, g.rule.since)
		}
	}
	if !absent(t) && !t.Silenced() {
		return
	}
	for _, a := range d.owedTimes {
		for _, owed := range a.tracks {
			if owed == t {
				note(a.rule, a.since)
			}
		}
	}
}

// LeftAt returns the label at which a process left, or math.MaxInt64.
func (d *Detector) LeftAt(process string) int64 {
	if t := d.store.Lookup(process); t != nil && !absent(t) {
		return d.watchersOf(t).until
	}
	return forever
}
