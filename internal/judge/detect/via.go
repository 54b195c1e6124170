package detect

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/judge/budget"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/judge/viaqueue"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// via is the predicate RULE/via/C: the pairs that were published as uncertain
// because C had not saved its events, to be judged again when it has.
type via struct {
	predicate
	of    []*track.Track
	queue viaqueue.Queue
	// proofDeadline ends the wait of the first in the queue for a proof.
	proofDeadline time.Duration
}

// referral asks for a pair to be judged again when a relay has saved its events.
type referral struct {
	rule   *rule
	parent *verdict.Predicate
	tracks []*track.Track
	relay  string
	viaqueue.Match
}

func locate(f *finding, cites []cite, measured bool) viaqueue.Match {
	item := viaqueue.Match{Measured: measured, Partial: f.partial, Lacks: f.lack.Sole()}
	for i := range cites {
		item.From, item.Start = append(item.From, cites[i].from.Pos()), append(item.Start, cites[i].start.Pos())
	}
	return item
}

// postpone refers the pair that parent has just cited.
func (h *worker) postpone(parent *predicate, relay string, item viaqueue.Match) {
	if parent.held != nil {
		parent.putOff(act{kind: postponing, condition: condition{status: verdict.Uncertain, message: relay}, postponed: new(item)}, parent.at)
		return
	}
	item.Label = parent.lastFrom
	h.turn.referrals = append(h.turn.referrals, referral{parent.rule, parent.name, parent.body.tracks(), relay, item})
}

// refer queues a pair under RULE/via/C. After a change of rules, that waits for the
// pairs of the version before, which keeps its verdicts in order.
func (d *Detector) refer(r referral) {
	parent, name := r.parent, r.parent.Rule+"/via/"+r.relay
	v := d.vias[identify(name, parent.Processes)]
	if before := v; before == nil || before.rule != r.rule || !slices.Equal(before.name.Processes, parent.Processes) {
		v = &via{of: r.tracks}
		d.name(&v.predicate, v, r.rule, name, parent.Processes)
		v.begin(math.MinInt64)
		if before != nil {
			before.successor, v.parked = &v.predicate, true
		}
		d.enlist(&v.predicate)
	}
	if r.Deadline == 0 {
		r.Deadline = d.store.Now() + d.patience.at(r.Label)
	}
	// One that another relay's predicate has passed on may be earlier than those that wait.
	first := v.queue.Insert(r.Match, pagesOn(d.config.Shelf))
	if first {
		v.proofDeadline = 0
	}
	if first || len(v.queue.Head()) == 2 {
		d.schedule(&v.predicate)
	}
}

func (v *via) tracks() []*track.Track { return v.of }

func (v *via) needs(n *needs) {
	if len(v.queue.Head()) > 0 {
		for i, t := range v.of {
			n.label(t, v.queue.Head()[0].Label-v.rule.reach())
			n.position(t, v.queue.Head()[0].From[i], 0)
		}
	}
}

func (v *via) backlog() (events uint64) {
	for i := 0; len(v.queue.Head()) > 0 && i < len(v.of); i++ {
		events = max(events, v.of[i].After(v.queue.Head()[0].From[i]))
	}
	return events
}

func (v *via) unjudged() int64 {
	if len(v.queue.Head()) == 0 {
		return math.MaxInt64
	}
	return v.queue.Head()[0].Label
}

func (v *via) run(h *worker) bool {
	for all := v.queue.Head(); len(v.queue.Head()) > 0; v.pop(h.shelf) {
		item := &v.queue.Head()[0]
		if !h.goesOn(budget.BucketOf(all[0].Label), item.Label) {
			return true
		}
		cites, ok := v.recall(h, item)
		if !ok {
			continue
		}
		if h.stillLacks(item.Lacks) && h.now < item.Deadline {
			// A walk would read its neighbourhood back from disk, only to stop there again.
			v.relay, h.turn.relays = &relayWait{stamp: item.Lacks, deadline: item.Deadline}, true
			return false
		}
		f := h.judgeAll(v.rule, cites, func(i int) track.At { return cites[(i+1)%len(cites)].from })
		f.partial = item.Partial
		if len(v.queue.Head()) > 1 && v.passOn(h, &f, item) {
			continue
		}
		if v.mustWait(h, &f, item, cites) {
			return false
		}
		if c := f.condition(); c.status == verdict.Violated {
			found := v.emit(h, &c, item.Label)
			found.Measured, found.Intervals = item.Measured && !f.declared, h.intervalsOf(cites)
		} else if f.outcome == apart && v.rule.count.Counts() {
			h.turn.dismissed = append(h.turn.dismissed, item.Label)
		}
	}
	h.turn.retires = true
	return false
}

// stillLacks reports whether a stamp names an event that has yet to be saved. It leaves out another shard's, of which an answer may tell.
func (h *worker) stillLacks(s event.Stamp) bool {
	return s.Process != "" && h.store.Awaits(s) && (h.store.Copied == nil || !h.store.Copied(s.Process))
}

// passOn refers a pair whose chain goes on to another relay to that one's predicate, where
// it holds up none that lack only this relay. It reports whether it has.
func (v *via) passOn(h *worker, f *finding, item *viaqueue.Match) bool {
	relay := f.lack.Stamp.Process
	if f.outcome != relayPending || h.now >= item.Deadline || strings.HasSuffix(v.name.Rule, "/via/"+relay) {
		return false
	}
	parent := &verdict.Predicate{Rule: v.rule.name, Processes: v.name.Processes}
	h.turn.referrals = append(h.turn.referrals, referral{v.rule, parent, v.of, relay, *item})
	return true
}

func (v *via) mustWait(h *worker, f *finding, item *viaqueue.Match, cites []cite) bool {
	switch f.outcome {
	case relayPending:
		return h.awaitRelay(&v.predicate, f, item.Deadline)
	case proofPending:
		if v.proofDeadline == 0 {
			v.proofDeadline = h.now + relayPatience
		}
		return h.awaitRelay(&v.predicate, f, min(v.proofDeadline, item.Deadline))
	default:
		return h.awaits(&v.predicate, f, cites)
	}
}

// recall reads a postponed pair's intervals again, unless they have expired.
func (v *via) recall(h *worker, item *viaqueue.Match) ([]cite, bool) {
	cites := make([]cite, len(v.of))
	for i, t := range v.of {
		if cites[i].from = t.At(item.From[i]); !cites[i].from.OK() {
			return nil, false
		}
		cites[i].start = startOf(cites[i].from, item.Start[i])
	}
	for i := range cites {
		other := &cites[(i+1)%len(cites)]
		cites[i].extend(h, v.rule.epsilon, other.start, other.from)
	}
	return cites, true
}

func (v *via) pop(shelf viaqueue.Shelf) {
	v.proofDeadline = 0
	v.queue.Pop(pagesOn(shelf))
}

// pagesOn gives pages the versions of the checkpoints that refer to them.
func pagesOn(shelf viaqueue.Shelf) viaqueue.Storage {
	return viaqueue.Storage{Shelf: shelf, OldestVersion: releasedVersion, Version: checkpointVersion}
}

// Reshelve puts anew on the Shelf whatever lies before an address, which may then be dropped.
func (d *Detector) Reshelve(before uint64) error {
	return d.store.Guard(func() {
		for p := range d.live {
			if v, ok := p.body.(*via); ok {
				v.queue.Reshelve(before, pagesOn(d.config.Shelf))
			}
		}
	})
}
