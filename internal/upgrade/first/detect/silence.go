package detect

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/upgrade/first/track"
)

// askAfter is the silence from which a copied process may be asked about.
const askAfter = time.Second

// Silence says that a process has saved nothing for some time, and where its events stop.
type Silence struct {
	Process              string
	Incarnation, NextSeq uint64
	For                  time.Duration
}

// query is about a copied process, which may be silent only because its copies lag.
// It lapses with the process's next event.
type query struct {
	events uint64
	// patience is the silence after which its home should seal it.
	patience, asked time.Duration
}

// watchSilence is a predicate's share of the patrol. It may retire the predicate.
func (d *Detector) watchSilence(p *predicate) {
	// A relay is not given up on. It may be silent only because nobody copied it here.
	for _, t := range p.waits {
		switch {
		case t == nil:
		case d.giveUp(t, d.maxSilence):
			// It would come to wait for each of the others in turn.
			for _, other := range p.body.tracks() {
				d.giveUp(other, d.maxSilence)
			}
		case p.until != math.MaxInt64:
			// The newest rules may give no reason to copy it.
			d.ask(t, d.maxSilence)
		}
	}
	if p.hasDecided() {
		d.front = max(d.front, p.at)
	}
	switch body := p.body.(type) {
	case *late:
		// Its deadline may have passed.
		d.schedule(p)
	case *pair:
		if p.until <= d.front && body.deserted() {
			d.abandon(body)
		}
	}
}

// deserted reports whether the pair has swept all of two processes that were given up on.
func (p *pair) deserted() bool {
	return !p.parked && p.waits == p.track && p.track[0].Silenced() && p.track[1].Silenced() && p.backlog() == 0
}

// abandon ends a deserted pair with a gap. That waits until others have passed its end,
// which may be days away, so that no verdict is ahead of its time.
func (d *Detector) abandon(p *pair) {
	if d.publish(&p.predicate); !p.begun {
		p.begin(max(p.mute, p.track[0].At(p.next[0]-1).Label(), p.track[1].At(p.next[1]-1).Label()))
	}
	p.span, p.at, p.advanced = uncertain(verdict.Gap), max(p.at, p.until), true
	d.retire(&p.predicate)
}

// Stall passes time in which nothing could be saved. It counts towards the wait for a
// relay, which the next Tick may then end, and not towards any silence.
func (d *Detector) Stall(elapsed time.Duration) {
	d.store.Stall(elapsed)
	for t, q := range d.queries {
		q.asked += elapsed
		d.queries[t] = q
	}
}

// GiveUp seals a process and stops waiting for it, if it has saved nothing for
// at least the given time. A copied process is only listed as Overdue.
func (d *Detector) GiveUp(process string, silence time.Duration) {
	if t := d.store.Lookup(process); t != nil {
		_ = d.store.Guard(func() {
			d.giveUp(t, silence)
			d.ask(t, silence)
		})
	}
}

// giveUp reports whether t is newly known to have been silent for the given time.
func (d *Detector) giveUp(t *track.Track, silence time.Duration) bool {
	if t.Silenced() || t.Silence() < silence {
		return false
	}
	if d.copied(t) {
		d.ask(t, silence)
	} else {
		d.seal(t)
	}
	return true
}

func (d *Detector) copied(t *track.Track) bool {
	return d.config.Copied != nil && d.config.Copied(t.Name)
}

func (d *Detector) seal(t *track.Track) {
	delete(d.queries, t)
	t.GiveUp()
	d.givenUp[t] = true
	d.wake(t, false)
}

// ask lists a process as Overdue, if it is copied and has been silent for a while.
func (d *Detector) ask(t *track.Track, patience time.Duration) {
	if t.Silenced() || t.Silence() < min(patience, askAfter) || !d.copied(t) {
		return
	}
	q, open := d.queryOf(t)
	if !open {
		q = query{t.After(0), patience, d.store.Now()}
	}
	q.patience = min(q.patience, patience)
	d.queries[t] = q
}

func (d *Detector) queryOf(t *track.Track) (q query, open bool) {
	q, open = d.queries[t]
	return q, open && q.events == t.After(0)
}

// Silence describes a process, and reports whether it is still waited for, which one
// that has saved nothing is not.
func (d *Detector) Silence(process string) (s Silence, awaited bool) {
	t := d.store.Lookup(process)
	if t == nil || absent(t) {
		return Silence{Process: process, NextSeq: 1}, false
	}
	info, _ := t.Info()
	return Silence{process, info.Incarnation, info.NextSeq, t.Silence()}, !t.Silenced()
}

// Seal gives up on a process, even a copied one, unless it has broken the silence.
func (d *Detector) Seal(s Silence) {
	now, _ := d.Silence(s.Process)
	if t := d.store.Lookup(s.Process); t != nil && !t.Silenced() && now.Incarnation == s.Incarnation && now.NextSeq == s.NextSeq && now.For >= s.For {
		_ = d.store.Guard(func() { d.seal(t) })
	}
}

// SealUnanswered gives up on a copied process that has been Overdue for the given time.
func (d *Detector) SealUnanswered(process string, wait time.Duration) {
	t := d.store.Lookup(process)
	if q, open := d.queryOf(t); open && d.store.Now()-q.asked >= wait {
		_ = d.store.Guard(func() { d.seal(t) })
	}
}

func (d *Detector) visitQueries(c *serial.Codec) {
	asked := slices.SortedFunc(maps.Keys(d.queries), func(a, b *track.Track) int { return a.Index - b.Index })
	d.visitTracks(c, &asked)
	for _, t := range asked {
		q := d.queries[t]
		serial.Ints(c, &q.events)
		serial.Ints(c, &q.patience, &q.asked)
		d.queries[t] = q
	}
}
