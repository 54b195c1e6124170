package api

import (
	"net/http"
	"sync"
)

// The Python client of the second and third releases repeats a request for ever if it is refused as expired.
// Its requests are just like the fourth release's, so only the repeats tell it apart.

// A sender is stuck after stuckAfter such refusals. Those of mostRepeaters senders are counted.
const stuckAfter, mostRepeaters = 5, 1 << 14

// repeats counts the refusals of expired events.
type repeats struct {
	mu    sync.Mutex
	count map[EventID]int
}

// divert tells a stuck sender to start a new incarnation. It then reports its unsaved events as lost, and goes on.
func (p *repeats) divert(r *http.Request, e *Error) *Error {
	if e.Expired == 0 || e.Outcome != Refused || len(e.Processes) != 1 || r.UserAgent() != "" || r.Header.Get(ClockHeader) == "" {
		return e
	}
	if r.Context().Err() != nil {
		return e // A sender that has hung up does not hear this refusal, and is right to ask again.
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.count == nil || len(p.count) >= mostRepeaters {
		p.count = map[EventID]int{}
	}
	if p.count[e.At]++; p.count[e.At] > stuckAfter {
		e.Code, e.Message = CodeSealed, "these events keep being resent, though those saved under their numbers have expired; start a new incarnation"
	}
	return e
}
