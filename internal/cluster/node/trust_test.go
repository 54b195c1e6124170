package node_test

import (
	"fmt"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/node/volume"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func (m *member) trustOnce() {
	m.t.Helper()
	if err := volume.TrustOnce(m.config.FS, m.config.Dir); err != nil {
		m.t.Fatal(err)
	}
}

// waitsUntrusted starts a node while a fellow is down. That reason is logged when trust would have ended the wait.
func (m *member) waitsUntrusted() {
	m.t.Helper()
	m.log.text.Reset()
	m.start()
	m.awaitLog("waiting to hear from")
	if strings.Contains(m.log.String(), "trusts the disk") {
		m.t.Error("the disk is trusted")
	}
	m.stop()
}

func TestADiskIsTrustedForOneStart(t *testing.T) {
	t.Parallel()
	members := startAll(plan(t, 3, 1, ring(8)))
	m, saved := members[0], members[0].fill(8, 1, 2)
	members[2].stop()
	m.stop()
	m.trustOnce()
	startAll(members[:1])[0].wantsHoldings(8, saved)
	m.stop()
	m.waitsUntrusted()
}

func TestABackupDoesNotBringTrustBack(t *testing.T) {
	t.Parallel()
	members := startAll(plan(t, 3, 1, ring(8)))
	m := members[0]
	members[2].stop()
	m.stop()
	rewrite := func(field int, value any) {
		name := path.Join(m.config.Dir, "trust")
		text, _ := vfs.ReadFile(m.config.FS, name) // A failure leaves no fields.
		fields := strings.Fields(string(text))
		fields[field] = fmt.Sprint(value)
		if err := vfs.WriteFile(m.config.FS, name, []byte(strings.Join(fields, " "))); err != nil {
			t.Fatal(err)
		}
	}
	for _, restore := range []func(){
		func() { m.disk().SetBirth(7) },
		func() { rewrite(1, 12345) },
		func() { rewrite(2, time.Now().Add(-volume.TrustLasts).UnixNano()) },
	} {
		m.trustOnce()
		restore()
		m.waitsUntrusted()
	}
}
