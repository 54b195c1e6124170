package refclock

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
)

// The far sender's trip slows by just the pause's length. The near one shows the pause 6 ms after that frame arrives.
func TestALoneNodesPauseThatShowsLaterCountsForAFrameThatSeemedOnTime(t *testing.T) {
	bug, sender := knownbug.Open(t, "lone-node-pause"), pausingNode()
	near, far := sender(second), sender(second)
	near(1500*ms, ms)
	far(1500*ms, 100*ms)
	partner := sender(3 * second)
	partner(3500*ms, ms)
	later := partner(4515*ms, ms)
	earlier := far(4500*ms, 160*ms)
	near(4665*ms, ms)
	if earlier.Lo > later.Hi {
		bug.Shows("an event is put %d ms after one that followed it", (earlier.Lo-later.Hi)/ms)
	}
}
