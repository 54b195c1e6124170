package node_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
)

// No client reads the record, so a replica that did not find it would lend it to others as sound. The upgrade itself reads the verdicts, for their totals.
func TestDamageFromBeforeAnUpgradeIsFoundUnread(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{"history-", "verdicts-"} {
		c := openKilled(t, "second/expiring")
		m := c.members[0]
		names, _ := filepath.Glob(filepath.Join(m.config.Dir, "*/machine", prefix+"*"))
		for _, name := range names {
			data, _ := os.ReadFile(name)
			if len(data) <= 20 {
				continue
			}
			data[10] ^= 1
			if err := os.WriteFile(name, data, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		startAll(c.members)
		finding := regexp.MustCompile(prefix + "[0-9a-f]+( fails its checksum)?: damaged data")
		await.Until(t, "the damaged file to be named", func() bool { return finding.MatchString(m.log.String()) })
	}
}
