package ferry

import (
	"time"

	"github.com/skewmon/skewmon/internal/cluster/placement"
)

// A relay is copied until a lease's length after a walk last waited for it.
// A longer lease copies more, and a shorter one makes more verdicts wait
// for a relay to be joined again. Through a hub any walk may come to need any process,
// so dropping one there saves little.
const (
	plainLease = time.Second
	hubLease   = 16 * time.Second
)

func newLeases(plan *placement.Plan) leases {
	if len(plan.Hubs) > 0 {
		return leases{length: hubLease, of: map[string]time.Time{}}
	}
	return leases{length: plainLease, of: map[string]time.Time{}}
}

// leases are the relays that one home shard is sending.
type leases struct {
	length time.Duration
	// of has when each ends.
	of map[string]time.Time
	// checked is when expire last looked.
	checked time.Time
}

// renew extends the relays' leases, and asks for those that had none.
func (l *leases) renew(q *Request, wanted places, now time.Time) {
	for process, place := range wanted {
		if !place.Relay {
			continue
		}
		if _, running := l.of[process]; !running {
			q.Behind[process] = place
		}
		l.of[process] = now.Add(l.length)
	}
}

// expire stops the relays that have not been needed lately, if the shard is advancing.
// Otherwise all that they skipped would have to be copied later.
func (l *leases) expire(q *Request, now time.Time, advancing func() bool) {
	if len(l.of) == 0 || now.Sub(l.checked) < min(l.length, plainLease)/4 {
		return
	}
	if l.checked = now; !advancing() {
		return
	}
	for process, until := range l.of {
		switch _, behind := q.Behind[process]; {
		case behind:
			l.of[process] = now.Add(l.length)
		case now.After(until):
			q.Stop = append(q.Stop, process)
			delete(l.of, process)
		}
	}
}
