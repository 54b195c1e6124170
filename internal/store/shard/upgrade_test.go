package shard

import (
	"archive/zip"
	"bytes"
	"errors"
	"io/fs"
	"math"
	"path"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/shard/verdictlog"
	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/store/wal"
)

// releasedEntries returns a whole log that an earlier release wrote.
func releasedEntries(t *testing.T, name string) (entries [][]byte) {
	t.Helper()
	must := newMember(t).must
	archive, err := zip.OpenReader("testdata/" + name + ".zip")
	must(err)
	defer archive.Close()
	disk := vfs.NewMem(1)
	files, _ := fs.Glob(archive, "node-0/shard-0/log/*")
	for _, file := range files {
		content, err := fs.ReadFile(archive, file)
		must(errors.Join(err, vfs.WriteFile(disk, path.Join("log", path.Base(file)), content)))
	}
	log, err := wal.Open(disk, "log", wal.Options{SegmentBytes: 1 << 20})
	must(err)
	defer log.Close()
	first, last := log.Bounds()
	all, err := log.Entries(first, last+1, math.MaxInt32)
	must(err)
	for _, e := range all {
		if e.Kind == 0 && len(e.Data) > 0 {
			entries = append(entries, e.Data)
		}
	}
	return entries
}

func TestRestartsDuringAnUpgradeChangeNothing(t *testing.T) {
	for _, name := range []string{"first/one-shard", "first/expiring", "second/one-shard", "second/expiring", "third/one-shard", "third/expiring"} {
		steady, restarted := newMember(t), newMember(t)
		for i, data := range releasedEntries(t, name) {
			steady.take(data)
			if restarted.take(data); i%37 == 0 {
				restarted.checkpoint()
			} else if i%23 == 0 {
				restarted.restart()
			}
		}
		_, err := steady.Verdicts().NewReader(0, nil, nil).Read(nil)
		if !steady.Upgrading() || steady.Rules().Set != nil || !errors.Is(err, verdictlog.ErrClosed) {
			t.Errorf("%s: before the handover, a read of verdicts gives %v, and the rules are at version %d", name, err, steady.Rules().Version)
		}
		for _, m := range []*member{steady, restarted} {
			m.propose(func(b *entry.Builder) { b.Tick(entry.Tick{Elapsed: round}) })
			m.restart()
		}
		if _, last := steady.Verdicts().Bounds(); last < 1000 || steady.Upgrading() || steady.Rules().Version != 2 {
			t.Errorf("%s: after the handover there are %d verdicts, and the rules are at version %d", name, last, steady.Rules().Version)
		}
		if !bytes.Equal(steady.saved.State, restarted.saved.State) || steady.saved.State[0] != stateVersion {
			t.Errorf("%s: the handover left different checkpoints, or old ones", name)
		}
	}
}

// The test of old archives shows little unless the judges differ on them.
func TestThePresentJudgeWouldMoveTheSecondReleasesCursors(t *testing.T) {
	frozen, present := newMember(t), newMember(t)
	for _, data := range releasedEntries(t, "second/one-shard") {
		frozen.take(data)
		present.take(slices.Concat([]byte{entry.Version}, data[1:]))
	}
	frozen.propose(func(*entry.Builder) {})
	if slices.Equal(frozen.told(anyVerdict), present.told(anyVerdict)) {
		t.Error("both judges give the same verdicts")
	}
}
