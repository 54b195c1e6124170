package ferry

import "time"

// relayLease is how long a relay is copied after it was last seen to be wanted.
const relayLease = 3 * time.Second

// leases are the relays that one home shard is sending.
type leases struct {
	until map[string]time.Time
	// checked is when expire last looked, and undecided what it saw.
	checked   time.Time
	undecided int64
}

// renew extends the relays' leases, and asks for those that had none.
func (l *leases) renew(q *Request, wanted places) {
	for process, place := range wanted {
		if !place.Relay {
			continue
		}
		if _, held := l.until[process]; !held {
			q.Behind[process] = place
		}
		l.until[process] = time.Now().Add(relayLease)
	}
}

// expire stops the relays that have not been wanted lately. None is stopped while
// some predicate is stuck, since all that it skipped would have to be copied later.
func (l *leases) expire(q *Request, im *Importer) {
	now := time.Now()
	if len(l.until) == 0 || now.Sub(l.checked) < relayLease/2 {
		return
	}
	was := l.undecided
	if l.checked, l.undecided = now, im.Group.Machine.Undecided(); l.undecided == was || im.olderRulesApply() {
		return
	}
	for process, until := range l.until {
		if _, behind := q.Behind[process]; !behind && now.After(until) {
			q.Stop = append(q.Stop, process)
			delete(l.until, process)
		}
	}
}
