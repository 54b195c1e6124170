package node_test

import (
	"encoding/json"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// countRuns makes a stopped node's folder look as if it had saved events in more runs.
func (m *member) countRuns(more uint32) {
	m.t.Helper()
	name := path.Join(m.config.Dir, "saving")
	text, err := vfs.ReadSealed(m.config.FS, name)
	if err != nil {
		m.t.Fatal(err)
	}
	var runs placement.Runs
	listed := strings.Fields(string(text))[3]
	if err := json.Unmarshal([]byte(listed), &runs); err != nil {
		m.t.Fatal(err)
	}
	for run := range more {
		runs = runs.With(run)
	}
	longer, _ := json.Marshal(runs) // Numbers always encode.
	if err := vfs.WriteFile(m.config.FS, name, vfs.Seal([]byte(strings.Replace(string(text), listed, string(longer), 1)))); err != nil {
		m.t.Fatal(err)
	}
}

// oldSnapshots returns a stopped cluster, in which all have TrustDisk. The older nodes are back at snapshots from some restarts before a split.
func oldSnapshots(t *testing.T, restarts uint32) (older, newer []*member) {
	t.Helper()
	older = startAll(plan(t, 3, 0, ring(8)))
	first := older[0].fill(8, 1, 2)
	for _, m := range older {
		m.wantsHoldings(8, first)
	}
	stopAll(older)
	var snapshots []*vfs.Mem
	for _, m := range older {
		snapshots = append(snapshots, m.disk().Crash())
		m.countRuns(restarts)
	}
	_, newer = splitAndPutBack(t, startAll(older))
	for i, m := range older {
		m.config.FS = snapshots[i]
	}
	for _, m := range slices.Concat(newer, older) {
		m.config.TrustDisk = true
	}
	return older, newer
}

func TestSnapshotsOfAnyAgeThatRanApartOnEarlyClocksLoseNothing(t *testing.T) {
	t.Parallel()
	t.Run("10 restarts", func(t *testing.T) {
		t.Parallel()
		older, newer := oldSnapshots(t, 10)
		saved := saveOnEarlyClocks(older)
		turnsAway(older, newer)
		older[0].wantsHoldings(8, saved)
	})
	t.Run("100 restarts", func(t *testing.T) {
		t.Parallel()
		older, newer := oldSnapshots(t, 100)
		saved := saveOnEarlyClocks(older)
		awaitOperator(older, newer)
		startAll(older)[0].wantsHoldings(8, saved)
	})
}

// awaitOperator starts both sides, and stops them once the older have asked which to keep.
func awaitOperator(older, newer []*member) {
	restoreTrusting(older, newer)
	for _, m := range older {
		m.awaitReason("cannot tell")
	}
	stopAll(slices.Concat(older, newer))
}

func TestVeryOldSnapshotsGiveWayOnceTheOperatorSaysSo(t *testing.T) {
	t.Parallel()
	older, newer := oldSnapshots(t, 100)
	awaitOperator(older, newer)
	for _, m := range older {
		m.lose("saving")
	}
	restoreToNewerRoster(t, older, newer)
	for i := range 8 {
		older[0].send(rerun(i))
	}
}

func TestVeryOldSnapshotsThatRanApartLoseNothingIfTheyStartInTurn(t *testing.T) {
	t.Parallel()
	older, newer := oldSnapshots(t, 100)
	saveOnEarlyClocks(older[:2])
	saved := startAll(older[:2])[0].holdings(8)
	stopAll(older)
	restoreTrusting(nil, newer)
	for _, m := range slices.Backward(older) {
		m.start()
		time.Sleep(time.Second) // It hears of the newer roster, and asks its fellows.
	}
	for _, m := range older {
		m.awaitReason("cannot tell")
	}
	stopAll(slices.Concat(older, newer))
	startAll(older)[0].wantsHoldings(8, saved)
}
