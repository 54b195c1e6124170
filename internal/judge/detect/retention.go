package detect

import (
	"iter"
	"math"

	"github.com/skewmon/skewmon/internal/judge/track"
)

// needs collects how far back each track may still be read.
type needs []need

// need asks for the events from a position on, those up to reach before it, and
// those from a label on.
type need struct {
	position     uint64
	reach, label int64
}

func (n *needs) position(t *track.Track, pos uint64, reach int64) {
	at := &(*n)[t.Index]
	at.position, at.reach = min(at.position, pos), max(at.reach, reach)
}

func (n *needs) label(t *track.Track, label int64) {
	(*n)[t.Index].label = min((*n)[t.Index].label, label)
}

// Needs yields, for each process that has saved events, the oldest position that
// a predicate may still read. That is never later than its last event. Where it is
// past the position that enough gives, that may be yielded instead.
func (d *Detector) Needs(enough func(process uint32) uint64) iter.Seq2[uint32, uint64] {
	relays := d.Horizon()
	n := make(needs, len(d.store.Tracks))
	for i := range n {
		n[i] = need{position: math.MaxUint64, label: relays}
	}
	for p := range d.live {
		p.body.needs(&n)
	}
	for j := range d.joins {
		j.needs(&n)
	}
	return func(yield func(uint32, uint64) bool) {
		for id, t := range d.store.Saving() {
			// If History fails, all is needed, and Step reports the failure.
			pos, wanted := t.Oldest(), enough(uint32(id))
			if wanted > pos {
				_ = d.store.Guard(func() { pos = n[t.Index].oldest(t, wanted, d.watchersOf(t)) })
			}
			if d.store.Release(); !yield(uint32(id), pos) {
				return
			}
		}
	}
}

// holdsRelays reports whether the predicate has saved events left to judge, and
// expects more from that time, in which any process may have relayed a message.
func (p *predicate) holdsRelays() bool {
	return !p.awaitsRestart() && p.begun && (p.awaitsRelay() || p.body.backlog() > 0)
}

// awaitsRestart reports whether the predicate waits for a process that has ended.
func (p *predicate) awaitsRestart() bool {
	for t := range p.awaited {
		if t.Closed() {
			return true
		}
	}
	return false
}

const nearNewest = 64

// answer remembers the position that met a need. While a predicate waits, the
// need stays the same and its events sink into History, where searching is slow.
type answer struct {
	to       need
	position uint64
}

func (n need) oldest(t *track.Track, enough uint64, w *watchers) uint64 {
	last, found := t.After(0)-1, &w.found
	if n.position == math.MaxUint64 && w.left() && w.stop > last && w.until <= n.label {
		// Its events are no longer in memory.
		return last
	}
	n.position = max(min(n.position, last), t.Oldest())
	if n.label != math.MaxInt64 && n.label == found.to.label && n.reach == found.to.reach && n.position >= found.to.position {
		return max(found.position, t.Oldest())
	}
	e := t.At(n.position)
	// One event can show that enough is not needed, where a search would read many
	// from History. One that is near the newest is likely to be in memory.
	for _, pos := range [...]uint64{last - min(last, 2), last - min(last, 4), last - min(last, nearNewest), enough} {
		if enough <= pos && t.Oldest() <= pos && pos <= n.position && t.At(pos).Label() <= min(n.label, e.Label()-n.reach) {
			return enough
		}
	}
	for label := e.Label() - n.reach; e.Label() > label && e.Pos() > t.Oldest(); {
		e = e.Prev()
	}
	*found = answer{n, e.Pos()}
	if n.label != math.MaxInt64 {
		found.position = min(found.position, t.LastBy(n.label))
	}
	return found.position
}

// Expire says that a process's events before a position are gone. The position
// must not be beyond what Needs gave.
func (d *Detector) Expire(process uint32, before uint64) {
	d.store.Saving()[process].Expire(before)
}

// Laggards lists whom predicates wait for that have yet to judge the time of a process's
// event, and so keep it from expiring. busy says that some such predicate waits for nobody.
func (d *Detector) Laggards(process uint32, pos uint64) (laggards []string, busy bool) {
	var label int64
	// If History fails, Step reports it.
	_ = d.store.Guard(func() { label = d.labelAt(process, pos) })
	listed := map[*track.Track]bool{}
	for p := range d.live {
		if !p.holdsBack(label) {
			continue
		}
		busy = busy || p.relay == nil && p.waits == [2]*track.Track{}
		for t := range p.awaited {
			// A relay that was given up on is still waited for if a stamp names its next incarnation.
			if !listed[t] && (!t.Silenced() || p.relay != nil && p.relay.track == t) {
				listed[t], laggards = true, append(laggards, t.Name)
			}
		}
	}
	for j := range d.joins {
		for _, g := range j.guests {
			switch {
			case g.loose || g.To > label+2*j.rule.reach():
			case g.label > g.To && g.label > min(label, j.decided-int64(longSilence)):
				// Only a round is missing. One that keeps sending from far behind is waited for all the same.
				busy = true
			case !listed[g.track] && g.To < j.decided:
				listed[g.track], laggards = true, append(laggards, g.Name)
			}
		}
	}
	for _, process := range d.debtors(label) {
		if t := d.store.Lookup(process); t != nil && !listed[t] && !t.Silenced() {
			laggards = append(laggards, process)
		}
	}
	return laggards, busy
}

// holdsBack reports whether the predicate keeps the events of a time from expiring.
func (p *predicate) holdsBack(label int64) bool {
	return !p.parked && (p.awaitsRelay() || p.body.backlog() > 0) && p.body.unjudged() <= label+2*p.rule.reach()
}

// LaterLaggards lists the members that `all` rules will wait for after their Laggards, one by one, to judge the same event.
func (d *Detector) LaterLaggards(process uint32, pos uint64) (later []string) {
	// If History fails, Step reports it.
	_ = d.store.Guard(func() {
		label := d.labelAt(process, pos)
		for p := range d.live {
			w, all := p.body.(*wide)
			if !all || !p.holdsBack(label) {
				continue
			}
			for m := range w.everyone {
				if t := m.track; !absent(t) && !t.Closed() && newestLabel(t) <= label+2*p.rule.reach() {
					later = append(later, t.Name)
				}
			}
		}
	})
	return later
}

// Horizon returns the earliest time, as verdicts give it, at which an event of any
// process may still matter as a relay. It is math.MaxInt64 if none can.
func (d *Detector) Horizon() int64 {
	horizon := int64(math.MaxInt64)
	for p := range d.live {
		if p.holdsRelays() {
			horizon = min(horizon, p.body.unjudged()-p.rule.reach())
		}
	}
	for j := range d.joins {
		from, _ := j.undecided()
		horizon = min(horizon, from)
	}
	for _, x := range d.retrials {
		horizon = min(horizon, d.retrialNeeds(x))
	}
	return horizon
}
