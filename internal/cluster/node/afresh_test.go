package node_test

import (
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/node/backup"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestALoneNodeThatCannotMendAFileStartsAfreshOnAnOrder(t *testing.T) {
	t.Parallel()
	m, note := spoilIdleEvent(t, 50, 5000)
	m.awaitReason("start it afresh")
	m.stop()
	m.config.TrustDisk = true
	startAll([]*member{m})
	m.send(line("later", 1, 1))
	if !slices.ContainsFunc(m.disk().Names(), func(name string) bool {
		data, _ := vfs.ReadFile(m.disk(), name)
		return strings.Contains(name, "shard-0.aside-") && strings.Contains(string(data), note[100:1000])
	}) {
		t.Errorf("the old events are not set aside: %v", m.disk().Names())
	}
}

func TestARestoredLoneNodeThatLosesItsLogsGoesOnAfterAnOrder(t *testing.T) {
	t.Parallel()
	members, saved := grown(t)
	dir := takeBackup(t, members[0].Client, backup.Options{})
	stopAll(members)
	for _, lost := range []string{"shard-1/log/meta", "shard-0/log", "shard-1/log"} {
		m := startAll(restored(t, dir, 1))[0]
		m.stop()
		if err := os.RemoveAll(path.Join(m.config.Dir, lost)); err != nil {
			t.Fatal(err)
		}
		m.start()
		m.staysOut("lost")
		m.stop()
		if m.config.TrustDisk = true; lost == "shard-1/log" {
			m.start()
			m.staysOut("every member has lost its data") // Its verdicts go on from its parent's, so it cannot start afresh.
			m.stop()
			continue
		}
		if startAll([]*member{m}); path.Base(lost) == "meta" {
			m.wantsHoldings(8, saved)
		}
		for i := range 8 {
			m.send(strings.ReplaceAll(lines(fmt.Sprint("t", i), 1, 3), `"seq"`, `"incarnation":2,"seq"`))
		}
		if err := m.Verdicts(t.Context(), client.Query{}, func([]byte) error { return nil }); err != nil {
			t.Errorf("without %s: %v", lost, err)
		}
		m.stop()
	}
}
