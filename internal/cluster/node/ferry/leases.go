package ferry

import (
	"maps"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/placement"
)

// A relay is copied until a lease's length after a walk last waited for it or passed
// through it. A longer lease copies more, and a shorter one makes more verdicts wait
// for a relay to be joined again. Through a hub any walk may come to need any process,
// so dropping one there saves little.
const (
	plainLease = time.Second
	hubLease   = 16 * time.Second
	// shortLease is for a shard that asks questions, where a relay that is not copied costs little.
	shortLease = plainLease / 4
)

func newLeases(plan *placement.Plan) leases {
	if len(plan.Hubs) > 0 {
		return leases{length: hubLease, of: map[string]lease{}}
	}
	return leases{length: plainLease, of: map[string]lease{}}
}

// leases are the relays that one home shard is sending.
type leases struct {
	length time.Duration
	of     map[string]lease
	// checked is when expire last looked.
	checked time.Time
}

type lease struct {
	until time.Time
	// mark is what the shard last said of the walks through the relay.
	mark uint64
}

// walks is what leases need to know of the importing shard.
type walks interface {
	reached(processes []string) (marks []uint64)
	advancing() bool
}

// renew extends the relays' leases, and asks for those that had none.
func (l *leases) renew(q *Request, wanted places, now time.Time) {
	for process, place := range wanted {
		if !place.Relay {
			continue
		}
		held, running := l.of[process]
		if !running {
			q.Behind[process] = place
		}
		l.of[process] = lease{now.Add(l.length), held.mark}
	}
}

// expire stops the relays that have not been needed lately, if the shard is advancing.
// Otherwise all that they skipped would have to be copied later.
func (l *leases) expire(q *Request, now time.Time, shard walks) {
	if len(l.of) == 0 || now.Sub(l.checked) < min(l.length, plainLease)/4 {
		return
	}
	if l.checked = now; !shard.advancing() {
		return
	}
	relays := slices.Collect(maps.Keys(l.of))
	for i, mark := range shard.reached(relays) {
		process := relays[i]
		_, behind := q.Behind[process]
		switch held := l.of[process]; {
		case mark != held.mark || behind:
			l.of[process] = lease{now.Add(l.length), mark}
		case now.After(held.until):
			q.Stop = append(q.Stop, process)
			delete(l.of, process)
		}
	}
}
