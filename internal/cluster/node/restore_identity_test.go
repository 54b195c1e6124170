package node_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/node/backup"
	"github.com/skewmon/skewmon/internal/serve/api"
)

func TestASecondRestoreOfOneBackupIsAnotherClusterToClients(t *testing.T) {
	t.Parallel()
	dir := takeBackup(t, startAll(plan(t, 1, 2, ring(4)))[0].Client, backup.Options{})
	members := startAll(restored(t, dir, 3))
	sender := &member{Client: clientOf(members), t: t}
	sender.send(lines("t0", 1, 3))
	stopAll(members)
	startAll(members)
	sender.send(lines("t0", 4, 6))
	stopAll(members)
	for i, m := range members {
		m.config.Dir = t.TempDir()
		if err := m.restore(dir, false); err != nil {
			t.Fatal(err)
		}
		m.Close()
		m.Client = clientOf(members[i : i+1])
	}
	startAll(members)
	if got := refusal(t, sender.settle(sender.sending(lines("t1", 1, 1)))); got.Code != api.CodeWrongCluster {
		t.Errorf("a client of the first restore gets %v", got)
	}
	stopAll(members)
}

func TestNodesThatWereEachRestoredAloneDoNotRunAsOneAnothersPeers(t *testing.T) {
	t.Parallel()
	dir := takeBackup(t, startAll(plan(t, 1, 1, ring(3)))[0].Client, backup.Options{})
	members := plan(t, 2, 0, ring(3))
	for _, m := range members {
		m.forgetPeers()
		if err := m.restore(dir, true); err != nil {
			t.Fatal(err)
		}
	}
	m := members[0]
	m.config.Peers = addresses(members)
	m.startDoomed()("restore again with --peers")

	m.forgetPeers()
	startAll(members)
	await.Until(t, "the first start to end", func() bool { return !m.roster().Unstarted })
	m.stop()
	m.config.Peers = addresses(members)
	m.start()
	m.staysOut("restored as a cluster of one")
}
