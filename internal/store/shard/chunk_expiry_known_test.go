package shard

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/topology"
)

// The budget holds about two chunks of each process, and all begin theirs together.
func TestOneExpiryTakesASmallPartOfTheEvents(t *testing.T) {
	t.Parallel()
	bug, m := knownbug.Open(t, "expiry-takes-whole-chunks"), newMember(t)
	n := newNetwork(topology.Ring(200), 1000, m)
	n.limits.Disk = 3 << 20
	var expiredBefore uint64
	for range 300 {
		n.run(round, m)
		var expired, saved uint64
		for id := range m.history.Processes() {
			first, end := m.history.Extent(uint32(id))
			expired, saved = expired+first, saved+end
		}
		if taken, kept := expired-expiredBefore, saved-expiredBefore; taken > kept/4 {
			bug.Shows("one expiry took %d of %d events", taken, kept)
		}
		expiredBefore = expired
	}
	if expiredBefore == 0 {
		t.Fatal("nothing expired")
	}
}
