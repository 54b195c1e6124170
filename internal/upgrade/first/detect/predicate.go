package detect

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/upgrade/first/track"
)

// relayPatience is how long after a pair was saved its verdict waits for a relay.
const relayPatience = 5 * time.Second

// dozeAbove is the number of predicates beyond which idle ones are visited once a
// second, in the order in which they lie in memory, and not at each heartbeat.
const dozeAbove = 5000

// predicate is what pairs, wide rules and late violations have in common.
type predicate struct {
	// waits and relay say what must arrive before the predicate can advance.
	waits [2]*track.Track
	slot  int
	body  body
	relay *relayWait
	// dozing says that it expects nothing of the events that it has yet to sweep, and
	// leaves them for the next patrol. A lazy one is then woken only by its registry.
	dozing, lazy bool
	// slow says that it is behind, and that its last turn was a long one.
	slow bool
	// listed says that the predicate is in Detector.relayWaits.
	listed bool
	// parked says that an earlier version is still running. That one's successor
	// is this, which keeps the verdicts of the two in order.
	parked    bool
	successor *predicate
	// The predicate judges the time from mute to until.
	mute, until int64
	timeline
	// since is what mute was at first.
	since int64
}

// body is the part of a predicate that depends on its kind.
type body interface {
	// run advances until it must wait, or has used its quantum. It reports
	// whether the latter.
	run(h *hand) (more bool)
	// tracks returns the predicate's processes.
	tracks() []*track.Track
	// needs tells, for each process, from where its events are still needed.
	needs(n *needs)
	// backlog is about the most events of one process that it holds back.
	backlog() uint64
	// unjudged is the label from which it has yet to judge.
	unjudged() int64
	visit(d *Detector, c *serial.Codec)
}

type relayWait struct {
	track    *track.Track
	stamp    event.Stamp
	deadline time.Duration
}

// belated reports whether p is a RULE/via/C, for time that another has left behind.
func (p *predicate) belated() bool { return p.name.Rule != p.rule.name }

func (p *predicate) waitsFor(t *track.Track) bool { return p.waits[0] == t || p.waits[1] == t }

// coverInDoubt calls the time uncertain up to label to, or to the predicate's end.
func (p *predicate) coverInDoubt(h *hand, reason verdict.Reason, to int64) {
	p.cover(h, new(uncertain(reason)), false, min(to, p.until))
}

// awaited yields the processes that the predicate waits for.
func (p *predicate) awaited(yield func(*track.Track) bool) {
	for _, t := range p.waits {
		if t != nil && !yield(t) {
			return
		}
	}
	if p.relay != nil {
		yield(p.relay.track)
	}
}

// awaitRelay makes p wait for the named event. It reports false if the deadline
// has passed.
func (h *hand) awaitRelay(p *predicate, stamp event.Stamp, deadline time.Duration) bool {
	if h.now >= deadline {
		return false
	}
	p.relay, h.turn.relays = &relayWait{stamp: stamp, deadline: deadline}, true
	return true
}

func (d *Detector) listRelayWait(p *predicate) {
	if !p.listed {
		p.listed, d.relayWaits = true, append(d.relayWaits, p)
	}
	d.watchersOf(p.relay.track).addWaiter(p)
}

// listWaits makes the next events that a lazy predicate waits for wake it.
func (d *Detector) listWaits(p *predicate) {
	for _, t := range p.waits {
		if t != nil {
			d.watchersOf(t).addWaiter(p)
		}
	}
}

// endRelayWaits schedules the predicates whose patience has run out.
func (d *Detector) endRelayWaits() {
	d.relayWaits = slices.DeleteFunc(d.relayWaits, func(p *predicate) bool {
		if p.listed = p.relay != nil; p.listed && d.store.Now() >= p.relay.deadline {
			d.schedule(p)
		}
		return !p.listed
	})
}

// enlist gives a new predicate the next slot.
func (d *Detector) enlist(p *predicate) {
	p.slot = len(d.predicates)
	if d.predicates = append(d.predicates, p); p.slot/64 >= len(d.runnable) {
		d.runnable = append(d.runnable, 0)
	}
	d.connect(p)
	d.schedule(p)
}

// connect links a predicate to what wakes it.
func (d *Detector) connect(p *predicate) {
	for len(d.wakeOn) <= p.slot {
		d.wakeOn = append(d.wakeOn, [2]int32{})
	}
	d.noteWaits(p)
	for _, t := range p.body.tracks() {
		if w := d.watchersOf(t); !p.lazy {
			w.slots = append(w.slots, int32(p.slot))
		}
		t.Watch(&p.rule.matcher)
	}
	switch body := p.body.(type) {
	case *via:
		d.vias[body.viaKey] = body
		return
	case *pair:
		if body.listing != nil {
			d.introduce(body)
		}
	case *wide:
		for i := range body.members {
			w := d.watchersOf(body.members[i].track)
			w.members = append(w.members, &body.members[i])
		}
	}
	p.rule.predicates++
}

// retire removes a predicate that has nothing more to judge.
func (d *Detector) retire(p *predicate) {
	if d.publish(p); p.hasDecided() {
		d.retiredAt = max(d.retiredAt, p.at)
	}
	d.predicates[p.slot], p.relay, p.waits = nil, nil, [2]*track.Track{}
	for _, t := range p.body.tracks() {
		w := d.watchersOf(t)
		w.slots = slices.DeleteFunc(w.slots, func(slot int32) bool { return int(slot) == p.slot })
		w.members = slices.DeleteFunc(w.members, func(m *member) bool { return &m.wide.predicate == p })
		t.Unwatch(&p.rule.matcher)
	}
	d.unlist(p)
	if p.rule.predicates--; p.rule.predicates == 0 && p.rule.registry != nil {
		// The rule may be kept for late processes, which need nothing that was filed.
		p.rule.registry = newRegistry()
	}
	if _, two := p.body.(*pair); slices.ContainsFunc(p.body.tracks(), func(t *track.Track) bool { return absent(t) || two && t.Silenced() }) {
		d.owe(arrear{p.rule, slices.Clone(p.body.tracks()), p.since, p.until})
	}
	if next := p.successor; next != nil {
		next.parked = false
		d.list(next)
		d.schedule(next)
	}
}

// unlist undoes list.
func (d *Detector) unlist(p *predicate) {
	if body, ok := p.body.(*pair); ok && body.listing != nil {
		for s, g := range body.listing.guests {
			d.part(g, body.track[1-s])
		}
		body.listing = nil
	}
}
