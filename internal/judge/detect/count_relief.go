package detect

import "github.com/skewmon/skewmon/internal/judge/track"

// A member may take over and tell another, which only then lets go. If the first one's clock is ahead, the
// labels show a break that the message rules out. No witness covers that time, but it is not clear.

// noteRelief looks for such a handover, if intervals end at the moment and leave too little. It reports false if it must wait.
func (w *wide) noteRelief(h *worker, c *census) bool {
	lacking := w.rule.count.Need()
	for i := 0; i < len(c.near) && lacking > 0; i++ {
		if p := c.near[i]; p.doubt == noDoubt && p.end > w.moment {
			lacking -= h.sweep.weightOf(p)
		}
	}
	// Of those that end together, the one with the greatest HLC is likely to have heard the most.
	var closer track.At
	for _, p := range c.near {
		if lacking > 0 && p.end == w.moment && p.closer.OK() && (!closer.OK() || closer.Point().HLC.Less(p.closer.Point().HLC)) {
			closer = p.closer
		}
	}
	if !closer.OK() {
		return true
	}
	to, order := w.moment, crossingEvidence{h: h}
	h.questions = h.questions[:0]
	for _, m := range w.members {
		if m.track == closer.Track() {
			continue
		}
		if !m.passed && track.AwaitsDirect(m.track, closer, w.moment+w.rule.reach()) {
			w.waits[0] = m.track
			return false
		}
		gain, at := m.gainBefore(&order, closer)
		lacking, to = lacking-gain, max(to, at)
	}
	if h.work += len(w.members) / sweptPerWork; lacking <= 0 {
		w.count.relievedTo = to
		return true
	}
	return !h.awaits(&w.predicate, &order.finding, []cite{{from: closer, end: closer}})
}

// gainBefore returns by how much the member's weight grew after the moment, by its labels, and yet before another's event.
// It also returns the label at which it last changed.
func (m *member) gainBefore(order *crossingEvidence, closer track.At) (gain, at int64) {
	w, h := m.wide, order.h
	for e := m.track.Ready(m.track.Seek(m.hint, w.moment)); e.OK() && e.Label() <= w.moment+w.rule.reach() && track.MayPrecede(e, closer); e = e.Next() {
		change := w.rule.weigh(e)
		if before := e.Prev(); before.OK() && !e.Has(track.Break) {
			change -= w.rule.weigh(before)
		}
		if h.work++; change == 0 {
			continue
		}
		if !order.Precedes(e, closer) {
			break
		}
		gain, at = gain+change, e.Label()
	}
	return gain, at
}
