package ferry

import "time"

// A relay is copied for a while after it was last seen to be wanted. Most are wanted
// by one rare, deep walk, so that while is short. It doubles for a relay that is
// wanted again within rejoinCost, and halves for one that is not.
const (
	shortestLease = 400 * time.Millisecond
	longestLease  = 3200 * time.Millisecond
	// rejoinCost is the copying that is worth as much as one verdict's wait for a relay.
	rejoinCost = time.Second
)

// leases are the relays that one home shard is sending, or lately sent.
type leases struct {
	of map[string]lease
	// checked is when expire last looked.
	checked time.Time
}

type lease struct {
	until   time.Time
	length  time.Duration
	running bool
}

// renew extends the relays' leases, and asks for those that had none.
func (l *leases) renew(q *Request, wanted places, now time.Time) {
	for process, place := range wanted {
		if !place.Relay {
			continue
		}
		held := l.of[process]
		if !held.running {
			if q.Behind[process] = place; now.Sub(held.until) < rejoinCost {
				held.length *= 2
			} else {
				held.length /= 2
			}
			held.length = min(max(held.length, shortestLease), longestLease)
		}
		l.of[process] = lease{now.Add(held.length), held.length, true}
	}
}

// expire stops the relays that have not been wanted lately, if the shard is advancing.
// Otherwise all that they skipped would have to be copied later.
func (l *leases) expire(q *Request, now time.Time, advancing func() bool) {
	if len(l.of) == 0 || now.Sub(l.checked) < shortestLease/4 {
		return
	}
	if l.checked = now; !advancing() {
		return
	}
	for process, held := range l.of {
		_, behind := q.Behind[process]
		switch over := now.Sub(held.until); {
		case held.running && !behind && over > 0:
			q.Stop = append(q.Stop, process)
			l.of[process] = lease{now, held.length, false}
		case !held.running && over > longestLease:
			delete(l.of, process)
		}
	}
}
