package detect

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/budget"
	"github.com/skewmon/skewmon/internal/judge/track"
)

const (
	// Each saved event pays eventWork to the rules that read it, and a frame pays as
	// frameEvents more. A node that is short of cores thus slows its senders, rather
	// than save what it cannot judge.
	eventWork, frameEvents = 8, 16
	// More than mostSpared rules that are behind share the spare work of so many, so that a Step stays short.
	mostSpared = 4
)

// affords reports whether the rule can pay for one more turn in the wave, of at least the given work.
func (r *rule) affords(work int) bool { return r.account.Affords(max(work, r.leastWork)) }

// openAccount makes a rule active, unless it is.
func (d *Detector) openAccount(r *rule) {
	if !r.listed {
		r.listed = true
		r.account.Open(d.store.Now())
		d.active = append(d.active, r)
	}
}

// pay credits a saved frame to the rules that read its process.
func (d *Detector) pay(o *track.Offer) {
	d.fed = true
	for _, reader := range d.watchersOf(o.Track).readers {
		reader.rule.account.Deposit(eventWork * (o.Frame.Count + frameEvents))
	}
}

// paySpare credits the rules for so many steps that follow no frames.
func (d *Detector) paySpare(steps int) {
	behind := 0
	for _, r := range d.active {
		if d.behind(r) {
			behind++
		}
	}
	work := steps * budget.Spare
	for _, r := range d.active {
		if steps > 0 {
			r.account.Idle()
		}
		if d.behind(r) {
			r.account.Deposit((work*min(behind, mostSpared) + behind - 1) / behind)
		} else {
			r.account.Deposit(min(work, budget.Spare))
		}
	}
}

// enqueue makes a predicate wait for its rule's credit, and for nothing else.
func (d *Detector) enqueue(p *predicate) {
	p.queued, p.dozing = true, false
	label := p.body.unjudged()
	if p.held != nil {
		// It is where it sweeps that it reads.
		label = p.at
	}
	p.stopWaiting()
	d.screen.Wake(p.slot, nil)
	d.noteWaits(p)
	p.rule.account.Enqueue(p.slot, label)
}

// dequeue adds to the wave as many of the rule's oldest predicates as it can pay for.
func (d *Detector) dequeue(r *rule) {
	const usualTurn = 128
	r.account.Dequeue(func() bool { return r.affords(usualTurn) && len(d.wave) < waveSize }, func(slot int) {
		// A slot may have passed to another predicate since.
		p := d.predicates[slot]
		if p == nil || !p.queued || p.rule != r {
			return
		}
		p.queued = false
		// An earlier version may have been put before it.
		if !p.parked {
			d.addTurn(p, false)
		}
	})
}

// closeAccounts ends a Step, and reports whether any rule is behind.
func (d *Detector) closeAccounts() (behind bool) {
	d.active = slices.DeleteFunc(d.active, func(r *rule) bool {
		if r.predicates == 0 && !r.join.behind() {
			d.vacate(r)
			r.account, r.listed = budget.Account{}, false
		}
		return !r.listed
	})
	for _, r := range d.active {
		r.account.Cap()
		if !d.behind(r) || r.account.AtLevel() {
			r.account.CaughtUp(d.store.Now())
		}
		behind = behind || d.behind(r)
	}
	return behind
}

// behind reports whether the rule has work that waits for credit.
func (d *Detector) behind(r *rule) bool {
	return (r.account.Waiting() || r.join.behind()) && !d.held(r)
}

// behind is the same for a join, which may be nil.
func (j *join) behind() bool { return j.loosening() || j.merging() || j.catchingUp() }

// slowAfter is how long a rule must have been behind to be named.
const slowAfter = 2 * time.Second

// Slow names the rules whose work has been waiting for a while.
func (d *Detector) Slow() (names []string) {
	for _, r := range d.active {
		if (d.isSlow(r) || r.join != nil && r.join.full()) && !slices.Contains(names, r.name) {
			names = append(names, r.name)
		}
	}
	return names
}

// Full names the slow rules that have no room for more pairs that match or are in doubt.
func (d *Detector) Full() (names []string) {
	for j := range d.joins {
		if j.full() && !slices.Contains(names, j.rule.name) {
			names = append(names, j.rule.name)
		}
	}
	return names
}

func (d *Detector) isSlow(r *rule) bool {
	return d.behind(r) && d.store.Now()-r.account.BehindSince() >= slowAfter
}

// Deciding reports whether there is work left that a reader should wait for. A slow rule's is
// left out, or that rule would delay the verdicts of the others.
func (d *Detector) Deciding() bool {
	others := slices.DeleteFunc(slices.Clone(d.active), d.isSlow)
	if len(others) == 0 {
		return len(d.active) > 0
	}
	return slices.ContainsFunc(others, d.behind)
}

// goesOn reports whether a predicate that began its turn in one bucket may judge at a label.
func (h *worker) goesOn(began, label int64) bool {
	const worthATurn = 64
	return h.work < h.share && (h.work < worthATurn || budget.BucketOf(label) == began)
}
