package node_test

import (
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// No client reads the record, so a replica that did not find it would lend it to others as sound. The upgrade itself reads the verdicts, for their totals.
func TestDamageFromBeforeAnUpgradeIsFoundUnread(t *testing.T) {
	t.Parallel()
	for prefix, finding := range map[string]string{"history-": "fails its checksum", "verdicts-": "damaged"} {
		c := openKilled(t, "second/expiring")
		m := c.members[0]
		for _, name := range m.disk().Names() {
			if data, _ := vfs.ReadFile(m.disk(), name); strings.Contains(name, "/machine/"+prefix) && len(data) > 20 {
				m.disk().FlipBit(name, 10)
			}
		}
		startAll(c.members)
		await.Until(t, "the damage to be found", func() bool { return strings.Contains(m.log.String(), finding) })
	}
}
