package sdk

import (
	"fmt"
	"time"

	"github.com/skewmon/skewmon/internal/ingest/wire"
	"github.com/skewmon/skewmon/internal/model/event"
)

// A process that has lost its name saves nothing more, but its program may go on acting
// under that name. So until it is closed it stays on its link, and says that it lives.

const remindEvery = int64(250 * time.Millisecond)

func (p *Process) giveWay(cause error) {
	p.halt(fmt.Errorf("%w: %w", ErrSuperseded, cause))
	p.superseded, p.retryAt = true, 0
	p.schedule()
	p.link.wake()
}

// remind takes the place of a flush. It reports whether the batch was full.
func (p *Process) remind(s *session, v visit) (again bool) {
	if p.retryAt <= s.batchAt {
		if s.batch.Full() {
			return true
		}
		s.batch.Add(&wire.Item{Superseded: true, Frame: event.Frame{Stream: p.ev.Stream}})
		p.retryAt = s.batchAt + remindEvery
	}
	p.scheduled = p.scheduled && !v.delisted
	p.schedule()
	return false
}

// dismiss ends the process if it is superseded, and reports whether it was.
func (p *Process) dismiss() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	was := p.superseded
	if was {
		p.stop(p.closed)
	}
	return was
}
