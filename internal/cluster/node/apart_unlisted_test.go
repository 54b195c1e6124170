package node_test

import (
	"encoding/json"
	"fmt"
	"net"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/cluster/node"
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

// startUnchecked starts a node that may stop by itself.
func (m *member) startUnchecked() {
	m.t.Helper()
	listener, err := net.Listen("tcp", m.config.Address)
	if err != nil {
		m.t.Fatal(err)
	}
	var running sync.WaitGroup
	config := m.config
	running.Go(func() { _ = node.Run(m.t.Context(), listener, config) })
	m.t.Cleanup(running.Wait)
}

// The nodes restart many times between their snapshots and a split. The snapshots then save events on early clocks.
func TestSnapshotsOfAnyAgeThatRanApartOnEarlyClocksLoseNothing(t *testing.T) {
	t.Parallel()
	for _, restarts := range []uint32{10, 100} {
		t.Run(fmt.Sprint(restarts, " restarts"), func(t *testing.T) {
			t.Parallel()
			lost := t.Fatalf
			if restarts > 64 {
				lost = knownbug.Open(t, "restored-apart").Shows
			}
			older := startAll(plan(t, 3, 0, ring(8)))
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
			_, newer := splitAndPutBack(t, startAll(older))
			for i, m := range older {
				m.config.FS = snapshots[i]
			}
			for _, m := range slices.Concat(newer, older) {
				m.config.TrustDisk = true
			}
			saveOnEarlyClocks(older)
			saved := startAll(older)[0].holdings(8)
			stopAll(older)
			for _, m := range newer {
				m.startUnchecked()
			}
			for _, m := range older {
				m.start()
			}
			await.Until(t, "one side to give way", func() bool {
				_, err := vfs.ReadFile(newer[0].config.FS, path.Join(newer[0].config.Dir, "superseded"))
				return err == nil || len(older[0].roster().Shards) > 1
			})
			if got := older[0].holdings(8); got != saved {
				lost("the events that the snapshots have saved are gone")
			}
		})
	}
}
