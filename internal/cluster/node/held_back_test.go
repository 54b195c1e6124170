package node_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
)

// One node was restored once, has missed a split, and holds that roster back while a fellow is down.
func TestANodeThatHoldsARosterBackStopsNobody(t *testing.T) {
	t.Parallel()
	first := plan(t, 6, 0, ring(8))
	for _, m := range first {
		m.disk().SetBirth(1)
	}
	startAll(first)[0].fill(8, 1, 2)
	control, fellows := holders(first, 0), holders(first, 1)
	restored := fellows[0]
	restored.holdings(8)
	restored.stop()
	restored.disk().SetBirth(2)
	startAll(fellows[:1])[0].fill(8, 3, 4)
	restored.stop()
	later := newcomers(t, control, 3)
	control[0].beginAdding(later)
	await.Until(t, "the growth", func() bool { return new(control[0].roster()).Moving() == 0 })
	roster := control[0].roster()
	healthy := later[slices.IndexFunc(later, func(m *member) bool { return roster.Held(roster.ID(m.config.Address)) > 0 })]
	healthy.roster()
	healthy.stop()
	fellows[1].stop()
	restored.log.text.Reset()
	restored.start()
	restored.awaitLog("waiting to hear from")

	// It hears that node's opinion first.
	nowhere := plan(t, 1, 0, ring(8))[0].config.Address
	healthy.config.DialVia = map[string]string{}
	for _, m := range slices.Concat(first, later) {
		if m != healthy && m != restored {
			healthy.config.DialVia[m.config.Address] = nowhere
		}
	}
	healthy.log.text.Reset()
	healthy.start()
	healthy.awaitLog("waiting to hear from")
}
