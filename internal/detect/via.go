package detect

import (
	"math"
	"time"

	"github.com/skewmon/skewmon/internal/track"
	"github.com/skewmon/skewmon/internal/verdict"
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

func (d *Detector) postpone(parent *predicate, relay string, cites []cite, measured bool) {
	key := viaKey{parent.name.ID, relay}
	v := d.vias[key]
	if v == nil {
		v = &via{viaKey: key, of: parent.body.tracks()}
		d.name(&v.predicate, v, parent.rule, parent.name.Rule+"/via/"+relay, parent.name.Processes)
		v.begin(math.MinInt64)
		d.enlist(&v.predicate)
	}
	item := postponed{label: parent.lastFrom, measured: measured, deadline: d.store.Now() + d.maxSilence}
	for i := range cites {
		item.from, item.start = append(item.from, cites[i].from.Pos()), append(item.start, cites[i].start.Pos())
	}
	if v.queue = append(v.queue, item); len(v.queue) == 1 {
		d.schedule(&v.predicate)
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

func (v *via) run(d *Detector) bool {
	for ; len(v.queue) > 0; v.queue, v.proofDeadline = v.queue[1:], 0 {
		if d.work >= quantum {
			return true
		}
		item := &v.queue[0]
		cites, ok := v.recall(d, item)
		if !ok {
			continue
		}
		f := d.judge(v.rule, cites)
		if v.mustWait(d, &f, item, cites) {
			return false
		}
		if c := f.condition(); c.status == verdict.Violated {
			found := v.draft(d, &c, item.label)
			found.Measured, found.Intervals = item.measured && !f.declared, d.intervalsOf(cites)
			d.config.Emit(found)
		}
	}
	return false
}

func (v *via) mustWait(d *Detector, f *finding, item *postponed, cites []cite) bool {
	switch f.outcome {
	case relayPending:
		return d.awaitRelay(&v.predicate, f.via, item.deadline)
	case proofPending:
		if v.proofDeadline == 0 {
			v.proofDeadline = d.store.Now() + relayPatience
		}
		return d.awaitRelay(&v.predicate, f.via, v.proofDeadline)
	default:
		return d.awaits(&v.predicate, f, cites)
	}
}

// recall reads a postponed pair's intervals again, unless they have expired.
func (v *via) recall(d *Detector, item *postponed) ([]cite, bool) {
	cites := make([]cite, len(v.of))
	for i, t := range v.of {
		if cites[i].from = t.At(item.from[i]); !cites[i].from.OK() {
			return nil, false
		}
		cites[i].start = startOf(cites[i].from, item.start[i])
	}
	for i := range cites {
		other := &cites[(i+1)%len(cites)]
		cites[i].extend(d, v.rule.epsilon, other.start, other.from)
	}
	return cites, true
}
