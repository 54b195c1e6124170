package ferry

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/placement"
)

// copiedShare plays a minute in which a relay is needed at a steady pace. While it is
// being copied, no walk has to wait for it. It returns the share of that time for which
// the relay was sent, and how often it was joined.
func copiedShare(plan placement.Plan, every time.Duration, stuck bool) (share float64, joins int) {
	const step, steps = 10 * time.Millisecond, 6000
	held, copying := newLeases(&plan), false
	for at := time.Duration(0); at < steps*step; at += step {
		q, now := Request{Behind: places{}}, time.Unix(0, 0).Add(at)
		if at%every == 0 && !copying {
			held.renew(&q, places{"c": {Relay: true}}, now)
		}
		held.expire(&q, now, func() bool { return !stuck })
		joins += len(q.Behind)
		if copying = (copying || len(q.Behind) > 0) && len(q.Stop) == 0; copying {
			share += 1.0 / steps
		}
	}
	return share, joins
}

func TestALeaseFollowsHowOftenTheRelayIsNeeded(t *testing.T) {
	var plain placement.Plan
	for _, every := range []time.Duration{4 * time.Second, 20 * time.Second} {
		if share, joins := copiedShare(plain, every, false); share*60/float64(joins) > 1.5 {
			t.Errorf("a relay needed every %v was copied for %.2f of the time", every, share)
		}
	}
	if _, joins := copiedShare(placement.Plan{Hubs: map[string]bool{"h": true}}, 15*time.Second, false); joins > 2 {
		t.Errorf("a relay among hubs was joined %d times", joins)
	}
	if _, joins := copiedShare(plain, 20*time.Second, true); joins != 1 {
		t.Errorf("a stuck shard joined its relay %d times", joins)
	}
}
