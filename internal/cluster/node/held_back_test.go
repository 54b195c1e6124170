package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
)

// One node has missed a split, and holds that roster back while a fellow is down and no copy of the child answers.
func TestANodeThatHoldsARosterBackStopsNobody(t *testing.T) {
	t.Parallel()
	first := plan(t, 6, 0, ring(8))
	startAll(first)[0].fill(8, 1, 2)
	control, fellows := holders(first, 0), holders(first, 1)
	holding := fellows[0]
	holding.holdings(8)
	holding.stop()
	later := newcomers(t, control, 3)
	control[0].beginAdding(later)
	await.Until(t, "the growth", func() bool { return new(control[0].roster()).Moving() == 0 })
	roster := control[0].roster()
	healthy := later[slices.IndexFunc(later, func(m *member) bool { return roster.Held(roster.ID(m.config.Address)) > 0 })]
	healthy.roster()
	healthy.stop()
	fellows[1].stop()
	nowhere := plan(t, 1, 0, ring(8))[0].config.Address
	holding.config.DialVia = map[string]string{}
	for shard, seats := range roster.Shards {
		for _, address := range roster.Addresses(seats.Holders) {
			if address != holding.config.Address && (shard == 1 || seats.Split != nil && seats.Split.Parent == 1) {
				holding.config.DialVia[address] = nowhere
			}
		}
	}
	holding.log.text.Reset()
	holding.start()
	holding.awaitLog("waiting to hear from")

	// It hears that node's opinion first.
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
