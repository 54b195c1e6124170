package detect

import (
	"iter"
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// A dispute leaves a group with either of its ends. If one is known to be the wrong one, its doubt goes on, or resumes when it returns.

// conviction is such a doubt. It began at label since, and has been followed up to label at.
type conviction struct {
	track.Conviction
	since, at int64
	// witness is the other end. Where both are members their dispute takes over, unless the witness has left since.
	witness string
	left    bool
	// over says that it ended at label at. It is kept for exports of the time before.
	over bool
}

func (c *conviction) holds() bool { return c != nil && !c.over }

// shelvedConviction is one that a process keeps while it has no seat under the rule.
type shelvedConviction struct {
	rule string
	conviction
}

// convict keeps what the disputes of the members that leave at the search's moment have shown.
func (d *Detector) convict(w *wide) {
	leavers := map[string]bool{}
	for _, m := range w.members {
		if m.leaves() <= w.moment {
			leavers[m.track.Name] = true
		}
	}
	for i := 0; i < len(w.members) && len(leavers) > 0; i++ {
		for _, early := range w.members[i].ear.disputes {
			wrong, c := convictionBy(early, w.members[i].track, w.rule.epsilon, w.moment)
			if wrong == nil || !leavers[c.witness] && !leavers[wrong.Name] {
				continue
			}
			// A witness that leaves may be forgotten, and their dispute with it.
			c.left = leavers[c.witness]
			d.sentence(w.rule, wrong, c)
		}
	}
}

// convictDropped is convict for the members that new rules take out of their groups from a label on. The searches
// may be far behind that, so it goes by the processes' own summaries.
func (d *Detector) convictDropped(set *rules.Set, from int64) {
	for p := range d.live {
		w, all := p.body.(*wide)
		if !all || p.belated() || p.successor != nil || p.until <= from {
			continue
		}
		next := slices.IndexFunc(set.Rules, func(r rules.Rule) bool { return r.Name == w.rule.name })
		if next < 0 {
			continue
		}
		dropped := func(process string) bool { return !set.Rules[next].Includes(process) }
		for m := range w.everyone {
			if m.track.Undisputed() {
				continue
			}
			m.track.Disputes(m.track.SeekFar(0, from), w.rule.epsilon, func(early track.Dispute) {
				wrong, c := convictionBy(early, m.track, w.rule.epsilon, from)
				switch sender := d.store.Lookup(early.Sent.Process); {
				case wrong == nil || sender == nil || !d.seatedIn(w, sender):
					// One with a former member was weighed when that left, and may have been answered by another.
				case dropped(wrong.Name):
					d.sentence(w.rule, wrong, c)
				case dropped(c.witness):
					// Evidence may come before the change applies.
					c.since = min(from, newestLabel(m.track))
					c.at = c.since
					d.sentence(w.rule, wrong, c)
				}
			})
		}
	}
}

func (d *Detector) seatedIn(w *wide, t *track.Track) bool {
	return slices.ContainsFunc(d.watchersOf(t).members, func(m *member) bool { return m.wide == w })
}

// convictionBy returns the end of a receiver's dispute that is known to be wrong, or nil, and its conviction from a label on.
func convictionBy(early track.Dispute, receiver *track.Track, epsilon, from int64) (*track.Track, conviction) {
	wrong, c := early.Convicts(receiver, epsilon)
	if c.Slow() {
		return wrong, conviction{Conviction: c, since: from, at: from, witness: early.Sent.Process}
	}
	return wrong, conviction{Conviction: c, since: from, at: from, witness: receiver.Name}
}

// sentence gives a conviction to all of a process's seats. It may have one for its next run, or under the rule's next version.
func (d *Detector) sentence(r *rule, wrong *track.Track, c conviction) {
	for seat := range d.seatsUnder(r.name, wrong) {
		if c.left || !seat.conviction.holds() {
			seat.conviction = new(c)
		}
	}
}

// seatsUnder yields a process's seats under all versions of a rule.
func (d *Detector) seatsUnder(rule string, t *track.Track) iter.Seq[*member] {
	return func(yield func(*member) bool) {
		for _, seat := range d.watchersOf(t).members {
			if seat.wide.rule.name == rule && !yield(seat) {
				return
			}
		}
	}
}

// shelveConviction keeps that of a seat which has just been given up, if the process has no other under the rule.
func (d *Detector) shelveConviction(m *member) {
	if m.conviction == nil {
		return
	}
	for range d.seatsUnder(m.wide.rule.name, m.track) {
		return
	}
	w := d.watchersOf(m.track)
	w.convictions = append(w.convictions, shelvedConviction{m.wide.rule.name, *m.conviction})
}

// inheritConviction gives a new seat that of its process's earlier one under the same rule.
func (d *Detector) inheritConviction(m *member) {
	for seat := range d.seatsUnder(m.wide.rule.name, m.track) {
		if seat.conviction != nil {
			m.conviction = new(*seat.conviction)
		}
	}
	w := d.watchersOf(m.track)
	if i := slices.IndexFunc(w.convictions, func(c shelvedConviction) bool { return c.rule == m.wide.rule.name }); i >= 0 {
		m.conviction, w.convictions = new(w.convictions[i].conviction), slices.Delete(w.convictions, i, i+1)
		if m.conviction.holds() {
			// Its absence may have lasted for days, and is not read.
			m.conviction.at = max(m.conviction.at, m.since, m.wide.mute)
		}
	}
}

// followConvictions records the doubt that they cast on the time before label known.
func (w *wide) followConvictions(h *worker, known int64) {
	var trusted map[*track.Track]bool
	for _, m := range w.members {
		c := m.conviction
		if !c.holds() || c.at >= min(known, w.until) {
			continue
		}
		if !c.left && slices.ContainsFunc(w.members, func(o *member) bool { return o.track.Name == c.witness }) {
			m.conviction = nil
			continue
		}
		if trusted == nil {
			trusted = w.trustedClocks()
		}
		from, to := max(c.at, w.moment), m.acquittal(h, trusted, known)
		c.at, c.over = to, to < known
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
	all := !slices.ContainsFunc(w.members, func(m *member) bool { return !m.conviction.holds() })
	trusted := make(map[*track.Track]bool, len(w.members))
	for _, m := range w.members {
		trusted[m.track] = all || !m.conviction.holds()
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
	codec.String(&c.witness)
	codec.Bools(&c.left, &c.over)
}

func (c *shelvedConviction) visit(codec *serial.Codec) {
	codec.String(&c.rule)
	c.conviction.visit(codec)
}
