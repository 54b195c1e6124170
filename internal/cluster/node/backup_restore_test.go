package node_test

import (
	"context"
	"errors"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/cluster/node/backup"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/sdk"
)

func TestASpoiltBackupIsRefusedWithItsCause(t *testing.T) {
	t.Parallel()
	old := startAll(plan(t, 1, 2, ring(4)))[0]
	sound := takeBackup(t, old.Client, backup.Options{})
	const manifest, segment = "backup.json", "shard-1/log/0000000000000001.log"
	edit := func(from, to string) func(string) error {
		return func(name string) error {
			text, err := os.ReadFile(name)
			return errors.Join(err, os.WriteFile(name, []byte(strings.Replace(string(text), from, to, 1)), 0o600))
		}
	}
	cut := func(name string) error { return os.Truncate(name, 30) }
	for _, c := range []struct {
		file  string
		spoil func(name string) error
		want  string
	}{
		{"unfinished", func(name string) error { return os.WriteFile(name, nil, 0o600) }, "was cut off"},
		{manifest, os.Remove, "has no backup.json"},
		{manifest, cut, "backup.json cannot be read"},
		{manifest, edit(`"last":`, `"last":1`), "backup.json fails its checksum"},
		{manifest, edit(`"format":1`, `"format":2`), "has format 2"},
		{segment, os.Remove, segment + " is missing"},
		{segment, cut, segment + " has 30 bytes"},
		{segment, edit("SKL1", "SKL0"), segment + " fails its checksum"},
	} {
		dir, m := t.TempDir(), plan(t, 1, 0, ring(3))[0]
		if err := errors.Join(os.CopyFS(dir, os.DirFS(sound)), c.spoil(path.Join(dir, c.file))); err != nil {
			t.Fatal(err)
		}
		err := m.restore(dir, false)
		if left, _ := os.ReadDir(m.config.Dir); err == nil || !strings.Contains(err.Error(), c.want) || len(left) > 0 {
			t.Errorf("got %v, want %q; it left %v", err, c.want, left)
		}
	}
}

func TestNeitherCommandTouchesAFolderThatHoldsData(t *testing.T) {
	t.Parallel()
	old := startAll(plan(t, 1, 1, ring(3)))[0]
	dir := takeBackup(t, old.Client, backup.Options{})
	_, again := backup.Take(t.Context(), old.Client, dir, backup.Options{})
	m := startAll(restored(t, dir, 1))[0]
	m.send(lines("t0", 1, 3))
	m.stop()
	for _, err := range []error{again, m.restore(dir, false)} {
		if err == nil || !strings.Contains(err.Error(), "nothing is ever overwritten") {
			t.Errorf("got %v", err)
		}
	}
	if got := startAll([]*member{m})[0].events("t0"); strings.Count(got, "\n") != 3 {
		t.Errorf("it has %s", got)
	}
}

func TestANodeDoesNotStartOnHalfARestore(t *testing.T) {
	t.Parallel()
	from, err := backup.Open(takeBackup(t, startAll(plan(t, 1, 1, ring(3)))[0].Client, backup.Options{}))
	if err != nil {
		t.Fatal(err)
	}
	config := plan(t, 1, 0, ring(3))[0].config
	config.FS = vfs.OS{}
	listener, err := listen(config.Address)
	if err != nil {
		t.Fatal(err)
	}
	var midway error
	r := node.Restore{From: from, Address: config.Address, Dir: config.Dir, Peers: config.Peers}
	err = r.Run(t.Context(), func(int) { midway = node.Run(t.Context(), listener, config) })
	if err != nil || midway == nil || !strings.Contains(midway.Error(), "was cut off") {
		t.Errorf("the restore gives %v, and a start during it %v", err, midway)
	}
}

// restoreInTurn leaves the last of three members running until it has refused the others.
func restoreInTurn(t *testing.T, members []*member, dir string, replaces bool) {
	t.Helper()
	for i, m := range members {
		if i == 2 {
			members[0].awaitLog("and the caller's data to cluster")
			members[0].awaitReason(m.config.Address)
		}
		m.stop()
		m.config.Dir = t.TempDir()
		if err := m.restore(dir, replaces); err != nil {
			t.Fatal(err)
		}
		m.Close()
		m.Client = clientOf(members[i : i+1])
		m.start()
	}
}

func TestARestoredClusterShunsAnOldNodeAndTellsItsClients(t *testing.T) {
	t.Parallel()
	for name, replaces := range map[string]bool{"as another cluster": false, "in its place": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			members := startAll(plan(t, 3, 1, ring(3)))
			sender := &member{Client: clientOf(members), t: t}
			tower, err := sdk.Connect(addresses(members), "t1")
			if err != nil {
				t.Fatal(err)
			}
			defer tower.Close()
			tune := func(channel int64) func(context.Context) error {
				return func(ctx context.Context) error {
					return errors.Join(tower.Set(sdk.Int("channel", channel)), tower.Flush(ctx))
				}
			}
			sender.must(tune(101))
			sender.send(lines("t0", 1, 3))
			dir := takeBackup(t, sender.Client, backup.Options{})
			sender.send(lines("t0", 4, 6))
			sender.must(tune(102))
			restoreInTurn(t, members, dir, replaces)
			for _, m := range members {
				m.awaitReady()
				if got := m.events("t0"); strings.Count(got, "\n") != 3 {
					t.Errorf("it has %s", got)
				}
			}
			got := refusal(t, sender.settle(sender.sending(lines("t0", 7, 7))))
			if !replaces {
				if got.Code != api.CodeWrongCluster || !strings.Contains(got.Message, "restored from a backup") {
					t.Errorf("a sender gets %v", got)
				}
				return
			}
			if err := sender.settle(tune(103)); !errors.Is(err, sdk.ErrSealed) {
				t.Errorf("after the loss of channel 102, Flush gives %v", err)
			}
			if saved := sender.events("t1"); got.Code != api.CodeSkipped || !strings.Contains(saved, `"channel":103`) {
				t.Errorf("one sender gets %v, and the other has saved %s", got, saved)
			}
			await.Until(t, "word of the loss", func() bool {
				return slices.ContainsFunc(members, func(m *member) bool { return m.metric("skewmon_sdk_losses_total") > 0 })
			})
		})
	}
}

func TestASurvivorOfOneRestoreDoesNotUndoTheNext(t *testing.T) {
	t.Parallel()
	dir := takeBackup(t, startAll(plan(t, 1, 1, ring(3)))[0].Client, backup.Options{})
	members := startAll(restored(t, dir, 3))
	members[0].send(lines("t0", 1, 3))
	await.Until(t, "the survivor to note the others' progress", func() bool {
		_, err := os.Stat(path.Join(members[0].config.Dir, "shard-0", "marks"))
		return err == nil
	})
	stopAll(members[1:])
	for _, m := range members[1:] {
		m.config.Dir = t.TempDir()
		if err := m.restore(dir, false); err != nil {
			t.Fatal(err)
		}
		m.start()
	}
	members[1].awaitReason("put back to copies")
}

func TestAClusterThatIsRestoredFromAmidSplitsCanChangeLikeAnyOther(t *testing.T) {
	t.Parallel()
	n, first := newNight(5, 6), startAll(plan(t, 3, 0, ring(6)))
	later := newcomers(t, first, 3)
	first[0].send(n.events(evening))
	want := first[0].ask("/v1/report", wholeMinutes)
	first[0].beginAdding(later)
	await.Until(t, "a split", func() bool { return len(first[0].roster().Shards) > 1 })
	// This client knows one node, which passes on the others' files.
	dir := takeBackup(t, first[0].Client, backup.Options{})
	stopAll(slices.Concat(first, later))

	members := startAll(restored(t, dir, 3))
	if got := members[0].ask("/v1/report", wholeMinutes); !slices.Equal(got.lines, want.lines) {
		t.Errorf("the totals are %q, and were %q", got, want)
	}
	members[1].stop()
	members[1].config.FS = vfs.NewMem(1)
	startAll(members[1:2])
	added := newcomers(t, members, 1)[0]
	members[0].change(node.Change{Add: added.config.Address, Drain: members[2].config.Address})
	members[0].send(n.events(morning))

	last := startAll(restored(t, takeBackup(t, added.Client, backup.Options{}), 1))[0]
	all, _ := last.verdicts(client.Query{})
	last.wantsReport(n, wholeMinutes, all)
	last.config.Shards = len(last.roster().Shards)
	last.applyRules(ring(7))
}
