package node_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// No client reads the record, so a replica that did not find it would lend it to others as sound. The upgrade itself reads the verdicts, for their totals.
func TestDamageFromBeforeAnUpgradeIsFoundUnread(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{"history-", "verdicts-"} {
		c := openKilled(t, "second/expiring")
		m := c.members[0]
		for _, name := range m.disk().Names() {
			if data, _ := vfs.ReadFile(m.disk(), name); strings.Contains(name, "/machine/"+prefix) && len(data) > 20 {
				m.disk().FlipBit(name, 10)
			}
		}
		startAll(c.members)
		finding := regexp.MustCompile(prefix + "[0-9a-f]+( fails its checksum)?: damaged data")
		await.Until(t, "the damaged file to be named", func() bool { return finding.MatchString(m.log.String()) })
	}
}
