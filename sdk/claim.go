package sdk

import (
	"cmp"
	"time"

	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/ingest/wire"
	"github.com/skewmon/skewmon/internal/model/event"
)

// An incarnation that has saved nothing may find its number too low: an earlier run had a
// clock that was ahead, or used up the number after a seal. Or this is the earlier run, and
// was cut off while its replacement began. It takes the name only from a run that is older, or has stopped.

const (
	// inFlightFor is how long the frames of a run that has died may go on being saved.
	inFlightFor = int64(500 * time.Millisecond)
	// deadAfter is how long a run must be seen to save nothing. One whose number says that it is the
	// newer may only be idle or cut off, and gets newerDeadAfter.
	deadAfter, newerDeadAfter = int64(4 * time.Second), int64(time.Minute)
)

// vigil follows the progress of the run that has the name.
type vigil struct {
	incarnation, nextSeq uint64
	// began and last are the instants of the first and the newest look, and idle is the time seen without progress.
	began, last, idle int64
}

// look takes the run's position from a refusal, and reports whether it has shown that it lives.
func (v *vigil) look(o *wire.Outcome, now int64) (lives bool) {
	switch {
	case v.began == 0 || o.Incarnation != v.incarnation:
		*v = vigil{incarnation: o.Incarnation, began: now}
	case o.NextSeq != v.nextSeq:
		lives, v.idle = v.last-v.began >= inFlightFor, 0
	default:
		// A long time without an answer may be an outage, in which nobody could save.
		v.idle += min(now-v.last, inFlightFor)
	}
	v.nextSeq, v.last = o.NextSeq, now
	return lives
}

// claim acts on the refusal of an incarnation's first frame. now is the cluster's time when that left.
func (p *Process) claim(o *wire.Outcome, now int64, cause error) {
	at := socktime.Now()
	var heldFor int64
	if o.Holder.Since != 0 {
		heldFor = now - o.Holder.Since
	}
	older, patience := heldFor > at-p.born, deadAfter
	// A number that is a start time, on a clock like this one, is no later than the run's first event.
	if wall, _ := p.cfg.clock(); p.cfg.incarnation == 0 && o.Incarnation <= uint64(max(wall-heldFor+inFlightFor, 0)/1000) {
		patience = newerDeadAfter
	}
	// Among runs that the program numbers, a higher one is the newer whenever it began, and however far either was raised.
	rank := cmp.Or(o.Holder.Asked, o.Incarnation)
	outranks := p.cfg.incarnation != 0 && rank > p.cfg.incarnation
	if older = older || rank < p.cfg.incarnation; outranks {
		patience = newerDeadAfter
	}
	// A run that was given up on begins again as soon as it hears of that, if it lives.
	closed := o.Holder.Ended && !o.Holder.GivenUp
	switch lives := p.vigil.look(o, at); {
	case closed && o.Holder.Since == 0 && p.unanswered > 0:
		// The name is forgotten, and nothing is left to tell whether these events are among what it saved.
		p.beginAgain(max(o.Incarnation, p.ev.Incarnation) + 1)
	case closed, older && !outranks, p.vigil.idle >= patience && (!outranks || o.Holder.GivenUp):
		p.renumber(max(o.Incarnation, p.ev.Incarnation) + 1)
	case lives:
		p.giveWay(cause)
	default:
		p.retry(cause)
	}
}

// renumber moves a run that has saved nothing to another incarnation.
func (p *Process) renumber(incarnation uint64) {
	if p.cited {
		// The stamps keep the old number, so the states that they put in order would seem concurrent.
		p.beginAgain(incarnation)
		return
	}
	if p.relayed {
		// The order that it passed on is lost, which the judge finds out from the stamps.
		p.losses.count++
		p.relayed = false
	}
	// Frames do not name their stream, so no event need be lost.
	p.cutFrame()
	p.unanswered = 0
	p.rename(event.Stream{Process: p.ev.Process, Incarnation: incarnation})
	p.schedule()
}
