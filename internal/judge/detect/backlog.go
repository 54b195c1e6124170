package detect

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/track"
)

// Backlog says how much of a process is saved, and waits only for its rules' credit.
// That is the least over its predicates, since any that has come further needs its next events sooner.
type Backlog struct {
	Process              string
	Incarnation, NextSeq uint64
	// Reached is the label of its newest event.
	Reached int64
	// The backlog is no more than so many Events, and no longer than Span.
	Events uint64
	Span   int64
	// Needed says that another rule reads the process, or waits for it as a relay.
	Needed bool
}

// Backlogs describes the running processes that are judged here, under the rules of some names. It reads no event, and changes nothing.
func (d *Detector) Backlogs(names []string) (all []Backlog) {
	if len(names) == 0 {
		return nil
	}
	isOther := func(r *rule) bool { return !slices.Contains(names, r.name) }
	othersRelay := map[*track.Track]bool{}
	for _, p := range d.relayWaits {
		if p.relay != nil {
			othersRelay[p.relay.track] = othersRelay[p.relay.track] || isOther(p.rule)
		}
	}
	for i, t := range d.store.Tracks[:min(len(d.store.Tracks), len(d.watchers))] {
		w := &d.watchers[i]
		needed, relays := othersRelay[t]
		info, begun := t.Info()
		if !begun || t.Closed() || len(w.readers) == 0 && !relays {
			continue
		}
		b := Backlog{Process: t.Name, Incarnation: info.Incarnation, NextSeq: info.NextSeq, Reached: t.Reached()}
		if b.Needed = needed || slices.ContainsFunc(w.readers, func(each reader) bool { return isOther(each.rule) }); !b.Needed && !relays {
			d.measureBacklog(&b, t)
		}
		all = append(all, b)
	}
	return all
}

func (d *Detector) measureBacklog(b *Backlog, t *track.Track) {
	w := &d.watchers[t.Index]
	b.Events, b.Span = math.MaxUint64, forever
	for i := 0; i < len(w.slots) && b.Events > 0; i++ {
		b.Events = min(b.Events, d.queuedEvents(d.predicates[w.slots[i]], t))
	}
	for _, g := range w.guests {
		switch {
		case g.rule.join.until != forever:
		case g.deferred && g.rule.join.merging():
			b.Events = min(b.Events, t.After(g.absorbed))
		case !g.loose:
			b.Span = min(b.Span, g.rule.account.WaitAt(t.Reached()))
		default:
			// Thousands may be loose together. Pairs take their turns by time, so any few stand for the rest.
			left := fewGuests
			for _, p := range g.pairs {
				if left--; left < 0 {
					break
				} else if p != nil {
					b.Events = min(b.Events, d.queuedEvents(&p.predicate, t))
				}
			}
		}
	}
	if b.Events == math.MaxUint64 && b.Span == forever {
		b.Events = 0
	}
}

// queuedEvents returns how many of a process's events p has yet to pay for. It gives math.MaxUint64 if p has no use for more,
// or has an end. So an operator who removes a costly rule has its senders admitted at once.
func (d *Detector) queuedEvents(p *predicate, t *track.Track) uint64 {
	gone := func(other *track.Track) bool { return other != nil && other != t && other.Silence() >= longSilence }
	switch {
	case p.parked || p.belated() || p.until != forever || slices.ContainsFunc(p.waits[:], gone):
		return math.MaxUint64
	case !p.queued || d.held(p.rule) || p.rule.account.AtLevel():
		return 0
	}
	if body, two := p.body.(*pair); two {
		return t.After(body.next[slices.Index(body.track[:], t)])
	}
	for _, m := range d.watchers[t.Index].members {
		if &m.wide.predicate == p && !m.left() {
			return t.After(m.guess(m.wide.moment))
		}
	}
	return 0
}
