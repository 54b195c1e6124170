package detect

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/track"
)

// A dispute leaves a group with either of its ends. If the one that stays is known to be the wrong one, its doubt goes on.

// conviction is such a doubt. It began at label since, and has been followed up to label at.
type conviction struct {
	track.Conviction
	since, at int64
}

// convict keeps what the disputes of the members that leave at the search's moment have shown of the others.
func (d *Detector) convict(w *wide) {
	leavers := map[string]bool{}
	for _, m := range w.members {
		if m.leaves() <= w.moment {
			leavers[m.track.Name] = true
		}
	}
	for i := 0; i < len(w.members) && len(leavers) > 0; i++ {
		t := w.members[i].track
		for _, early := range w.members[i].ear.disputes {
			wrong, c := early.Convicts(t, w.rule.epsilon)
			if wrong == nil || c.Slow() && !leavers[early.Sent.Process] || !c.Slow() && !leavers[t.Name] {
				continue
			}
			// It may have a seat for its next run, or under the rule's next version.
			for _, seat := range d.watchersOf(wrong).members {
				if seat.wide.rule.name == w.rule.name {
					seat.conviction = &conviction{c, w.moment, w.moment}
				}
			}
		}
	}
}

// inheritConviction gives a new seat that of its process's earlier one under the same rule.
func (d *Detector) inheritConviction(m *member) {
	for _, seat := range d.watchersOf(m.track).members {
		if seat.conviction != nil && seat.wide.rule.name == m.wide.rule.name {
			m.conviction = new(*seat.conviction)
		}
	}
}

// followConvictions records the doubt that they cast on the time before label known.
func (w *wide) followConvictions(h *worker, known int64) {
	var trusted map[*track.Track]bool
	for _, m := range w.members {
		c := m.conviction
		if c == nil || c.at >= known {
			continue
		}
		if trusted == nil {
			trusted = w.trustedClocks()
		}
		from, to := max(c.at, w.moment), m.acquittal(h, trusted, known)
		if c.at = to; to < known {
			m.conviction = nil
		}
		if from >= to {
			continue
		}
		if w.doubts.Raise(from, to, doubtSkew); w.count != nil {
			m.disputed.Raise(from, to, doubtSkew)
		}
	}
}

// trustedClocks returns those whose messages may end a conviction. If all are convicted, they need only agree with each other.
func (w *wide) trustedClocks() map[*track.Track]bool {
	all := !slices.ContainsFunc(w.members, func(m *member) bool { return m.conviction == nil })
	trusted := make(map[*track.Track]bool, len(w.members))
	for _, m := range w.members {
		trusted[m.track] = all || m.conviction == nil
	}
	return trusted
}

// acquittal returns the label at which evidence ends the member's conviction, or else limit.
func (m *member) acquittal(h *worker, trusted map[*track.Track]bool, limit int64) int64 {
	const eventsPerWork = 16
	c, epsilon, passed := m.conviction, m.wide.rule.epsilon, 0
	scan := func(t *track.Track, ends func(track.At) bool) {
		for e := t.Ready(t.LastBy(c.at - 1)); e.OK() && e.Label() < limit; e, passed = e.Next(), passed+1 {
			if ends(e) {
				limit = e.Label()
			}
		}
	}
	isOwn, isTrusted := func(t *track.Track) bool { return t == m.track }, func(t *track.Track) bool { return trusted[t] }
	for _, other := range m.wide.members {
		if !c.Slow() && other.begun && trusted[other.track] {
			scan(other.track, func(e track.At) bool { return e.HearsInTime(isOwn, c.since, epsilon) })
		}
	}
	scan(m.track, func(e track.At) bool {
		return c.EndsAt(e, epsilon) || c.Slow() && e.HearsInTime(isTrusted, c.since, epsilon)
	})
	h.work += passed / eventsPerWork
	return limit
}

func (c *conviction) visit(codec *serial.Codec) {
	c.Visit(codec)
	serial.Ints(codec, &c.since, &c.at)
}
