package host

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
)

// A verdict cannot be called back, so one leaves a replica only once another has reached the same.
// A replica that has no other in touch, or none that keeps up, goes on alone.

const (
	// vouchWait is the longest that a verdict waits for a replica that is behind.
	vouchWait = 100 * time.Millisecond
	// The pause before the others are asked again doubles from the first value to the second.
	firstVouchPause, lastVouchPause = 250 * time.Microsecond, 8 * time.Millisecond
)

// vouching lets all readers share one question.
type vouching struct {
	mu   sync.Mutex
	last atomic.Pointer[vouched]
}

type vouched struct{ epoch, upTo uint64 }

// Vouches reports whether the verdicts up to an ordinal may be given out, if they were read in that Epoch.
func (g *Group) Vouches(ctx context.Context, epoch, ordinal uint64) bool {
	v := &g.vouching
	covered := func() bool {
		last := v.last.Load()
		return last != nil && last.epoch == epoch && ordinal <= last.upTo && g.Epoch() == epoch
	}
	if covered() {
		return true
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if covered() {
		return true
	}
	upTo, ok := g.findWitness(ctx, ordinal)
	if ok = ok && g.Epoch() == epoch; ok {
		v.last.Store(&vouched{epoch, upTo})
	}
	return ok
}

// findWitness returns how many verdicts may be given out, if that includes the one with the ordinal.
func (g *Group) findWitness(ctx context.Context, ordinal uint64) (upTo uint64, ok bool) {
	began := g.now()
	for pause := firstVouchPause; ; pause = min(2*pause, lastVouchPause) {
		own := g.Answer(Question{Index: math.MaxUint64})
		// A verdict is published just before its entry's digest is noted.
		waits, differs := own.Verdicts < ordinal, false
		for _, theirs := range g.cfg.Ask(ctx, Question{Index: own.Index}) {
			switch ours := g.Answer(Question{Index: theirs.Index}); {
			case ours.Index == 0:
			case ours != theirs:
				differs = true
			case theirs.Verdicts >= ordinal:
				upTo, ok = max(upTo, theirs.Verdicts), true
			default:
				waits = true
			}
		}
		switch {
		case ok:
			return upTo, true
		case ctx.Err() != nil:
			return 0, false
		case !waits && !differs || g.now()-began > vouchWait:
			return max(own.Verdicts, ordinal), !differs
		}
		ctxtime.Sleep(ctx, pause)
	}
}
