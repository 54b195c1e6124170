package ferry

import (
	"testing"
	"time"
)

// copiedShare plays a minute in which a relay is wanted at a steady pace. It returns
// the share of that time for which the relay was sent, and how often it was joined.
func copiedShare(every time.Duration, advancing bool) (share float64, joins int) {
	const step, steps = 10 * time.Millisecond, 6000
	held, copying := leases{of: map[string]lease{}}, false
	for at := time.Duration(0); at < steps*step; at += step {
		q, now := Request{Behind: places{}}, time.Unix(0, 0).Add(at)
		if at%every == 0 {
			held.renew(&q, places{"c": {Relay: true}}, now)
		}
		held.expire(&q, now, func() bool { return advancing })
		joins += len(q.Behind)
		if copying = (copying || len(q.Behind) > 0) && len(q.Stop) == 0; copying {
			share += 1.0 / steps
		}
	}
	return share, joins
}

func TestALeaseFollowsHowOftenTheRelayIsWanted(t *testing.T) {
	if share, _ := copiedShare(4*time.Second, true); share > 0.15 {
		t.Errorf("a rare relay was copied for %.2f of the time", share)
	}
	if _, joins := copiedShare(time.Second, true); joins > 4 {
		t.Errorf("a frequent relay was joined %d times", joins)
	}
	if _, joins := copiedShare(2*time.Second, false); joins != 1 {
		t.Errorf("a stuck shard joined its relay %d times", joins)
	}
}
