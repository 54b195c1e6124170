package detect

import (
	"math/bits"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/upgrade/first/track"
)

// Predicates run in waves. During one, each changes only itself, and leaves all
// else that it wants done in its turn. The turns are then carried out in order.
const (
	// waveSize bounds the chunks that are held in memory.
	waveSize = 16384
	// waveVerdicts is about the most violations that a wave cites.
	waveVerdicts = 32768
	// walkSteps of a walk are a unit of work.
	walkSteps = 4
)

// hand is what it takes to run predicates.
type hand struct {
	// now is the log's time, and dozes says that idle predicates should.
	now   time.Duration
	dozes bool
	// turn and work belong to the predicate that is running.
	turn *turn
	work int
	// share is the work after which its turn ends. Of the work so far, padding only
	// serves to bound the wave's verdicts.
	share, padding int
	// citeWork is what a violation counts for.
	citeWork int

	// verdicts holds those of the whole wave, and intervals what they cite.
	verdicts   []verdict.Verdict
	intervals  []verdict.Interval
	verdict    verdict.Verdict
	cites      []cite
	lateStarts []int
	walker     track.Walker
	index      classIndex
}

func (h *hand) chargeCite() { h.work, h.padding = h.work+1+h.citeWork, h.padding+h.citeWork }

func (h *hand) emit(v *verdict.Verdict) { h.verdicts = append(h.verdicts, *v) }

// turn is what one run of a predicate leaves for the detector to do.
type turn struct {
	slot, work int
	verdicts   []verdict.Verdict
	referrals  []referral
	// more says that it has work left, relays that it waits for a relay, and eager
	// that it is lazy but must be woken.
	more, relays, eager, retires bool
}

// pass runs each runnable predicate once.
func (d *Detector) pass() {
	for i := 0; i < len(d.runnable) && d.Err() == nil; {
		for d.wave = d.wave[:0]; i < len(d.runnable) && len(d.wave) < waveSize; i++ {
			for word := &d.runnable[i]; *word != 0; *word &= *word - 1 {
				d.wave = append(d.wave, turn{slot: i*64 + bits.TrailingZeros64(*word)})
			}
		}
		d.runWave()
	}
	d.resumed = false
}

func (d *Detector) runWave() {
	share := quantum
	if d.resumed {
		share = lapWork
	}
	h := &d.hand
	h.now, h.dozes, h.verdicts, h.intervals = d.store.Now(), d.dozes(), h.verdicts[:0], h.intervals[:0]
	h.share, h.citeWork = share, len(d.wave)*share/waveVerdicts
	_ = d.store.Guard(func() {
		for i := range d.wave {
			d.run(h, &d.wave[i])
		}
	})
	total, longest := 0, 0
	_ = d.store.Guard(func() {
		for i := range d.wave {
			d.carryOut(&d.wave[i])
			total, longest = total+d.wave[i].work, max(longest, d.wave[i].work)
		}
	})
	d.worked += max(total/likelyCores, longest)
	d.store.Release()
}

func (d *Detector) run(h *hand, t *turn) {
	p := d.predicates[t.slot]
	if p == nil || p.parked {
		return
	}
	before := len(h.verdicts)
	h.turn, h.work, p.waits, p.relay, p.dozing = t, 0, [2]*track.Track{}, nil, false
	h.padding = 0
	t.more = p.body.run(h)
	t.work, t.verdicts, t.eager = h.work-h.padding, h.verdicts[before:], p.lazy && !p.dozing
	p.slow = t.more && t.work >= lapWork/2
	d.noteWaits(p)
	for _, awaited := range p.waits {
		if h.dozes && awaited != nil && !p.dozing && d.watchers[awaited.Index].dozing {
			d.watchers[awaited.Index].dozing = false
		}
	}
}

func (d *Detector) carryOut(t *turn) {
	p := d.predicates[t.slot]
	d.emit(p, t.verdicts)
	for _, r := range t.referrals {
		d.refer(p, r)
	}
	switch {
	case t.retires:
		if d.retire(p); p.successor != nil {
			d.behind = append(d.behind, p.successor.slot)
		}
	case t.relays:
		p.relay.track = d.store.Track(p.relay.stamp.Process)
		d.listRelayWait(p)
	case t.more:
		d.behind = append(d.behind, t.slot)
	case t.eager:
		d.listWaits(p)
	}
}

func (d *Detector) emit(p *predicate, verdicts []verdict.Verdict) {
	for i := range verdicts {
		if v := &verdicts[i]; v.Status == verdict.Violated && !v.Folded {
			p.rule.count(v.From)
		}
		d.config.Emit(&verdicts[i])
	}
}

// publish emits p's fold or span, from outside its run.
func (d *Detector) publish(p *predicate) {
	h := &d.hand
	before := len(h.verdicts)
	// Other replicas would not agree with what follows a failed read.
	if p.publish(h); d.Err() == nil {
		d.emit(p, h.verdicts[before:])
	}
	h.verdicts = slices.Delete(h.verdicts, before, len(h.verdicts))
}
