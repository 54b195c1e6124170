package sdk

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/ingest/wire"
)

const (
	firstBackoff = 10 * time.Millisecond
	maxBackoff   = 200 * time.Millisecond
)

// refused acts on the refusal that ended the process's lane. now is the cluster's time when it left.
func (p *Process) refused(o *wire.Outcome, now int64) {
	if o.Code == wire.Moved && p.client.move(p, o.Nodes) {
		return
	}
	err := fmt.Errorf("a node refused events as %v: %q", o.Code, o.Message)
	inUse := o.Code == wire.Sealed || o.Code == wire.Conflict
	switch {
	case inUse && p.saved == 0:
		p.claim(o, now, err)
	case inUse || o.Code == wire.Expired || p.forgotten(o):
		p.replace(o, err)
	case o.Code == wire.TooOld:
		// The next may be as old, if the clock is slow and unmeasured.
		if !p.resendAfter(o.TooOldBy) {
			p.beginAgain(p.ev.Incarnation + 1)
		}
		if !p.stopped {
			p.retry(err)
		}
	case o.Code == wire.Delayed:
		p.schedule()
	case o.Code == wire.Malformed:
		// The code also stands for a name that the token does not allow, so only the message says why.
		p.stop(fmt.Errorf("skewmon: a node refused events for good: %q", o.Message))
	default:
		p.retry(err)
	}
}

// forgotten reports whether the cluster lacks events that it acknowledged, as after a restore.
func (p *Process) forgotten(o *wire.Outcome) bool {
	return o.Code == wire.Skipped && p.saved > 0 && o.NextSeq != 0 && (o.Incarnation != p.ev.Incarnation || o.NextSeq <= p.saved)
}

// hasSentAll reports whether all that the cluster has under the process's name may be its own.
func (p *Process) hasSentAll(o *wire.Outcome) bool {
	return o.Incarnation == p.ev.Incarnation && slices.ContainsFunc(p.queue, func(f frame) bool { return f.sentAt != 0 && f.lastSeq()+1 == o.NextSeq })
}

func (p *Process) retry(cause error) {
	p.refusals++
	p.backoff = min(max(2*p.backoff, firstBackoff), maxBackoff)
	p.refusal, p.retryAt = cause, socktime.Now()+int64(p.backoff/2+rand.N(p.backoff))
	p.schedule()
}

// replace deals with an incarnation that has saved events, and can save no more.
func (p *Process) replace(o *wire.Outcome, cause error) {
	if o.Incarnation > p.ev.Incarnation || o.Code == wire.Conflict || o.Code == wire.Expired {
		// Taking the name back would make two live processes seal each other for ever.
		p.giveWay(cause)
		return
	}
	sealed := o.Code == wire.Sealed && o.Incarnation == p.ev.Incarnation
	if resent := sealed && p.resend(o.NextSeq); !resent {
		p.noteForgotten(o)
		p.beginAgain(p.ev.Incarnation + 1)
	}
}

// noteForgotten counts it as a loss if the cluster lacks reports that it acknowledged.
func (p *Process) noteForgotten(o *wire.Outcome) {
	var kept uint64
	if o.Incarnation == p.ev.Incarnation {
		kept = max(o.NextSeq, 1) - 1
	}
	// A first event may repeat the state of the incarnation before.
	if kept < min(p.saved, max(p.reportSeq, 1)) {
		p.losses.lose(kept)
	}
}

// beginAgain gives up the unsaved events, and goes on in a new incarnation unless the process is closing.
func (p *Process) beginAgain(incarnation uint64) {
	if p.closed != nil {
		p.stop(ErrSealed)
		return
	}
	if p.reportSeq > p.saved {
		p.losses.lose(p.saved)
	}
	p.losses.restart(p.saved)
	p.restart(incarnation)
}
