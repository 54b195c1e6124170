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
		m.flipBits(prefix)
		startAll(c.members)
		finding := regexp.MustCompile(prefix + "[0-9a-f]+( fails its checksum)?: damaged data")
		await.Until(t, "the damaged file to be named", func() bool { return finding.MatchString(m.log.String()) })
	}
}

// The log is whole, but only the bridge could make a checkpoint from it again.
func TestADamagedCheckpointIsKeptWhileTheLogBeginsWithOldEntries(t *testing.T) {
	t.Parallel()
	c := openKilled(t, "third/one-shard")
	stopAll(startAll(c.members))
	for _, m := range c.members {
		m.flipBits("history-")
		m.start()
	}
	for _, m := range c.members {
		m.awaitLog("the checkpoint is damaged")
		m.awaitReady()
	}
	c.checkKept(false)
}

// flipBits damages each of the machine's files that has the prefix, on a real disk.
func (m *member) flipBits(prefix string) {
	m.t.Helper()
	names, _ := filepath.Glob(filepath.Join(m.config.Dir, "*/machine", prefix+"*"))
	for _, name := range names {
		data, _ := os.ReadFile(name)
		if len(data) <= 20 {
			continue
		}
		data[10] ^= 1
		if err := os.WriteFile(name, data, 0o600); err != nil {
			m.t.Fatal(err)
		}
	}
}
