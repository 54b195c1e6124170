package sdk

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/ingest/wire"
	"github.com/skewmon/skewmon/internal/model/event"
)

const (
	firstBackoff = 10 * time.Millisecond
	maxBackoff   = 200 * time.Millisecond
)

// refused acts on the refusal that ended the process's lane.
func (p *Process) refused(o *wire.Outcome) {
	if o.Code == wire.Moved && p.client.move(p, o.Nodes) {
		return
	}
	err := fmt.Errorf("a node refused events as %v: %q", o.Code, o.Message)
	forgotten := o.Code == wire.Skipped && o.NextSeq != 0 && o.NextSeq <= p.saved
	switch {
	case o.Code == wire.Sealed || o.Code == wire.Conflict || forgotten:
		p.replace(o, err)
	case o.Code == wire.Delayed:
		p.schedule()
	case o.Code == wire.Malformed:
		p.stop(fmt.Errorf("skewmon: %w", err))
	default:
		p.refusals++
		p.backoff = min(max(2*p.backoff, firstBackoff), maxBackoff)
		p.refusal, p.retryAt = err, socktime.Now()+int64(p.backoff/2+rand.N(p.backoff))
		p.schedule()
	}
}

// replace deals with an incarnation that can be saved no further.
func (p *Process) replace(o *wire.Outcome, cause error) {
	next := max(o.Incarnation, p.ev.Incarnation) + 1
	switch {
	case p.saved == 0 && p.cfg.incarnation == 0:
		// An earlier run had a clock that was ahead of this one's. Frames do not
		// name their stream, so nothing need be lost.
		p.cutFrame()
		p.rename(event.Stream{Process: p.ev.Process, Incarnation: next})
		p.schedule()
	case o.Incarnation > p.ev.Incarnation || o.Code == wire.Conflict:
		// Taking the name back would make two live processes seal each other for ever.
		p.giveWay(fmt.Errorf("%w: %w", ErrSuperseded, cause))
	case p.closed != nil:
		p.stop(ErrSealed)
	default:
		if p.stateSeq > p.saved {
			p.lost = ErrSealed
		}
		p.restart(next)
	}
}
