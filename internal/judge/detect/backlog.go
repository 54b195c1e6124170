package detect

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/standing"
)

// Backlog says how much of a process waits only for its rules' credit.
type Backlog = standing.Backlog

// Backlogs describes the running processes that are judged here, under the rules of some names. It changes no later verdict.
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
	shared := func(t *track.Track) bool {
		return slices.ContainsFunc(d.watchers[t.Index].readers, func(each reader) bool { return isOther(each.rule) })
	}
	leaders := map[*wide]int64{}
	for i, t := range d.store.Tracks[:min(len(d.store.Tracks), len(d.watchers))] {
		w := &d.watchers[i]
		needed, relays := othersRelay[t]
		info, begun := t.Info()
		if !begun || t.Closed() || len(w.readers) == 0 && !relays {
			continue
		}
		b := Backlog{Process: t.Name, Incarnation: info.Incarnation, NextSeq: info.NextSeq, Reached: t.Reached()}
		for _, m := range w.members {
			if m.wide.count == nil || !d.mayBeLeftBehind(t) {
				continue
			}
			if _, found := leaders[m.wide]; !found {
				leaders[m.wide] = m.wide.pacesetter(shared)
			}
			needed, b.Trails = needed || leaders[m.wide] == forever, max(b.Trails, max(leaders[m.wide], b.Reached)-b.Reached)
		}
		if b.Needed = needed || shared(t); !b.Needed && !relays {
			d.measureBacklog(&b, t)
		}
		all = append(all, b)
	}
	return all
}

// mayBeLeftBehind reports whether a count could take a refused member for one with a slow clock, or for a silent copy.
func (d *Detector) mayBeLeftBehind(t *track.Track) (may bool) {
	// If History fails, Step reports it.
	_ = d.store.Guard(func() { may = d.copied(t) || !newestEvent(t).Clock().Measured() })
	return may
}

// pacesetter returns the label that a count's members must keep up with. That is forever if one is shared, and so never refused.
func (w *wide) pacesetter(shared func(*track.Track) bool) int64 {
	label := int64(math.MinInt64)
	for m := range w.everyone {
		switch {
		case absent(m.track):
		case !m.track.Closed() && shared(m.track):
			return forever
		default:
			// Without some slack, each member's last frame would draw the others past it.
			label = max(label, m.track.Reached()-RaggedEnd/2)
		}
	}
	return label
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
