package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
)

// One node had a clock that was ahead, has missed a split, and holds that roster back while a fellow is down.
func TestANodeThatHoldsARosterBackStopsNobody(t *testing.T) {
	t.Parallel()
	first := plan(t, 6, 0, ring(8))
	startAll(first)[0].fill(8, 1, 2)
	control, fellows := holders(first, 0), holders(first, 1)
	holding := fellows[0]
	holding.holdings(8)
	holding.stop()
	holding.postdate()
	later := newcomers(t, control, 3)
	control[0].beginAdding(later)
	await.Until(t, "the growth", func() bool { return new(control[0].roster()).Moving() == 0 })
	roster := control[0].roster()
	healthy := later[slices.IndexFunc(later, func(m *member) bool { return roster.Held(roster.ID(m.config.Address)) > 0 })]
	healthy.roster()
	healthy.stop()
	fellows[1].stop()
	holding.log.text.Reset()
	holding.start()
	holding.awaitLog("waiting to hear from")

	// It hears that node's opinion first.
	nowhere := plan(t, 1, 0, ring(8))[0].config.Address
	healthy.config.DialVia = map[string]string{}
	for _, m := range slices.Concat(first, later) {
		if m != healthy && m != holding {
			healthy.config.DialVia[m.config.Address] = nowhere
		}
	}
	healthy.log.text.Reset()
	healthy.start()
	healthy.awaitLog("waiting to hear from")
	if strings.Contains(holding.log.String(), fmt.Sprint("roster version=", roster.Version)) {
		t.Error("the roster was not held back")
	}
}
