package sim

import (
	"strings"
	"testing"
	"time"
)

func TestTheNewestReplicaWarnsOfTwoOldBackups(t *testing.T) {
	var trace strings.Builder
	w := NewWorld(1, NewLedger, &trace)
	w.startAll()
	w.Await("a new group", time.Second, w.AllReady)
	a, b := w.Node(1), w.Node(2)
	oldA, oldB := a.Disk.Crash(), b.Disk.Crash()
	warnsAfter := func(harm func()) bool {
		// A checkpoint stores how far the log is committed.
		w.Run(12 * time.Second)
		for _, n := range w.Nodes {
			n.Kill()
		}
		harm()
		w.startAll()
		if w.Await("the group to be ready", recoverWithin, w.AllReady); w.Err() != nil {
			t.Fatal(w.Err())
		}
		return strings.Contains(trace.String(), "older copies")
	}
	if warnsAfter(func() {}) {
		t.Fatal("it warned after a power cut")
	}
	if !warnsAfter(func() { a.Disk, b.Disk, w.history.forced = oldA, oldB, true }) {
		t.Error("it did not warn")
	}
}
