package ingest

import (
	"time"

	"github.com/skewmon/skewmon/internal/ingest/wire"
)

// An SDK that does not know wire.Expired cannot decide whether the expired events were its own, so the node does.
// A process's newest frames are always kept. The sender that saved them resends those too, and they are compared.

// proofWait is how long such a lane waits for one more frame.
const proofWait = 250 * time.Millisecond

// noteExpired leaves a frame unanswered until one after it is found to be saved. If the client's window
// ends before that, it is told to begin a new incarnation, and so reports its unsaved events as lost.
func (l *lane) noteExpired(lastSeq uint64, o wire.Outcome) {
	if l.notePassed(pendingFrame{lastSeq: lastSeq, expired: true}); l.unsettled > 0 || len(l.pending) == 0 {
		return
	}
	c, newest := l.conn, l.pending[len(l.pending)-1]
	time.AfterFunc(proofWait, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if n := len(l.pending); l.refusal != nil || n == 0 || l.pending[n-1] != newest {
			return
		}
		o.Code, o.Message = wire.Sealed, "what is saved under these numbers has expired, and cannot be compared; start a new incarnation"
		l.noteRefused(lastSeq, o)
		if l.list(); c.claim() {
			go c.write()
		}
	})
}
