package detect

import (
	"math"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/upgrade/first/track"
)

// via is the predicate RULE/via/C: the pairs that were published as uncertain
// because C had not saved its events, to be judged again when it has.
type via struct {
	predicate
	viaKey
	of    []*track.Track
	queue []postponed
	// proofDeadline ends the wait of the first in the queue for a proof.
	proofDeadline time.Duration
}

type viaKey struct {
	parent  uint32
	through string
}

// postponed locates the intervals of one pair.
type postponed struct {
	from, start []uint64
	label       int64
	measured    bool
	deadline    time.Duration
}

// referral asks for a pair to be judged again when a relay has saved its events.
type referral struct {
	relay string
	postponed
}

func (h *hand) postpone(parent *predicate, relay string, cites []cite, measured bool) {
	item := postponed{label: parent.lastFrom, measured: measured}
	for i := range cites {
		item.from, item.start = append(item.from, cites[i].from.Pos()), append(item.start, cites[i].start.Pos())
	}
	h.turn.referrals = append(h.turn.referrals, referral{relay, item})
}

func (d *Detector) refer(parent *predicate, r referral) {
	key := viaKey{parent.name.ID, r.relay}
	v := d.vias[key]
	if v == nil {
		v = &via{viaKey: key, of: parent.body.tracks()}
		d.name(&v.predicate, v, parent.rule, parent.name.Rule+"/via/"+r.relay, parent.name.Processes)
		v.begin(math.MinInt64)
		d.enlist(&v.predicate)
	}
	r.deadline = d.store.Now() + d.maxSilence
	if v.queue = append(v.queue, r.postponed); len(v.queue) == 1 {
		d.behind = append(d.behind, v.slot)
	}
}

func (v *via) tracks() []*track.Track { return v.of }

func (v *via) needs(n *needs) {
	if len(v.queue) > 0 {
		for i, t := range v.of {
			n.label(t, v.queue[0].label-v.rule.reach())
			n.position(t, v.queue[0].from[i], 0)
		}
	}
}

func (v *via) backlog() (events uint64) {
	for i := 0; len(v.queue) > 0 && i < len(v.of); i++ {
		events = max(events, v.of[i].After(v.queue[0].from[i]))
	}
	return events
}

func (v *via) unjudged() int64 { return v.queue[0].label }

func (v *via) run(h *hand) bool {
	for all := v.queue; len(v.queue) > 0; v.queue, v.proofDeadline = v.queue[1:], 0 {
		item := &v.queue[0]
		if !h.goesOn(lap(all[0].label), item.label) {
			return true
		}
		cites, ok := v.recall(h, item)
		if !ok {
			continue
		}
		f := h.judge(v.rule, cites)
		if v.mustWait(h, &f, item, cites) {
			return false
		}
		if c := f.condition(); c.status == verdict.Violated {
			found := v.draft(h, &c, item.label)
			found.Measured, found.Intervals = item.measured && !f.declared, h.intervalsOf(cites)
			h.emit(found)
		}
	}
	return false
}

func (v *via) mustWait(h *hand, f *finding, item *postponed, cites []cite) bool {
	switch f.outcome {
	case relayPending:
		return h.awaitRelay(&v.predicate, f.via, item.deadline)
	case proofPending:
		if v.proofDeadline == 0 {
			v.proofDeadline = h.now + relayPatience
		}
		return h.awaitRelay(&v.predicate, f.via, v.proofDeadline)
	default:
		return h.awaits(&v.predicate, f, cites)
	}
}

// recall reads a postponed pair's intervals again, unless they have expired.
func (v *via) recall(h *hand, item *postponed) ([]cite, bool) {
	cites := make([]cite, len(v.of))
	for i, t := range v.of {
		if cites[i].from = t.At(item.from[i]); !cites[i].from.OK() {
			return nil, false
		}
		cites[i].start = startOf(cites[i].from, item.start[i])
	}
	for i := range cites {
		other := &cites[(i+1)%len(cites)]
		cites[i].extend(h, v.rule.epsilon, other.start, other.from)
	}
	return cites, true
}
