package node_test

import (
	"bytes"
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// spoilIdleEvent restarts a lone node with bits flipped in the event that expiry has copied forward, which spans blocks.
func spoilIdleEvent(t *testing.T, offsets ...int) (m *member, note string) {
	t.Helper()
	return harmIdleEvent(t, func(disk *vfs.Mem, name string, _ []byte, at int) {
		for _, offset := range offsets {
			disk.FlipBit(name, int64(at+offset))
		}
	})
}

// harmIdleEvent shows harm each file that has the event, and where.
func harmIdleEvent(t *testing.T, harm func(disk *vfs.Mem, name string, data []byte, at int)) (m *member, note string) {
	t.Helper()
	m = plan(t, 1, 1, ring(3))[0]
	m.config.Retain, m.config.Disk = 200*time.Millisecond, 1<<20
	startAll([]*member{m})
	for i := 0; len(note) < 6000; i++ {
		note += fmt.Sprint(i, " ")
	}
	m.send(fmt.Sprintf(`{"process":"idle","seq":1,"time":%d,"state":{"note":%q}}`+"\n", origin, note))
	seq := 0
	await.Until(t, "the oldest log to expire", func() bool {
		m.send(strings.ReplaceAll(lines("busy", seq+1, seq+20), `"state":{`, `"state":{"pad":"`+strings.Repeat("x", 500)+`",`))
		seq += 20
		return !slices.ContainsFunc(m.disk().Names(), func(name string) bool { return strings.HasSuffix(name, "/0000000000000001.log") })
	})
	m.stop()
	for _, name := range m.disk().Names() {
		if data, _ := vfs.ReadFile(m.disk(), name); strings.Contains(name, "/history-") && bytes.Contains(data, []byte(note)) {
			harm(m.disk(), name, data, bytes.LastIndex(data, []byte(note)))
		}
	}
	m.start()
	await.Until(t, "the damage to be found", func() bool { return strings.Contains(m.log.String(), "the checkpoint is damaged") })
	return m, note
}

func TestALoneNodeMendsAnIdleProcessesLastEventAndGoesOn(t *testing.T) {
	t.Parallel()
	m, note := spoilIdleEvent(t, 50)
	await.Until(t, "the file to be mended", func() bool { return strings.Contains(m.log.String(), "was mended") })
	m.goesOnWith(note)
}

// goesOnWith checks the idle process's event, before and after expiry has copied it forward once more.
func (m *member) goesOnWith(note string) {
	m.t.Helper()
	before := m.disk().Names()
	m.send(line("later", 1, 1))
	if !strings.Contains(m.events("idle"), note) {
		m.t.Error("the event is not as it was saved")
	}
	await.Until(m.t, "the mended files to expire", func() bool { return !m.keepsHistoryOf(before) })
	if !strings.Contains(m.events("idle"), note) {
		m.t.Error("the event is not copied forward as it was saved")
	}
}

func (m *member) keepsHistoryOf(names []string) bool {
	return slices.ContainsFunc(m.disk().Names(), func(name string) bool {
		return strings.Contains(name, "/history-") && slices.Contains(names, name)
	})
}

// checkpointedSize is how much of one of the machine's files a start keeps. A replay writes the rest again.
func checkpointedSize(t *testing.T, disk *vfs.Mem, name string) int64 {
	t.Helper()
	manifest, err := vfs.ReadSealed(disk, path.Join(path.Dir(path.Dir(name)), "checkpoint"))
	if err != nil {
		t.Fatal(err)
	}
	r := varint.NewReader(manifest)
	for range 4 { // The version, index, term and oldest entry come before the files.
		r.Uint()
	}
	for range r.Count() {
		if listed, size := r.Text(), r.Int(); listed == path.Base(name) {
			return size
		}
	}
	return 0
}

func TestALoneNodeMendsAFileThatIsCutShort(t *testing.T) {
	t.Parallel()
	m, note := harmIdleEvent(t, func(disk *vfs.Mem, name string, data []byte, _ int) {
		if err := vfs.WriteFile(disk, name, data[:max(checkpointedSize(t, disk, name)-1000, 0)]); err != nil {
			t.Fatal(err)
		}
	})
	await.Until(t, "the file to be mended", func() bool { return strings.Contains(m.log.String(), "was mended") })
	m.goesOnWith(note)
}

// Parity mends one block, and there is no other copy.
func TestALoneNodeWithTwoBadBlocksInAnIdleProcessesLastEventStopsAndKeepsItsFiles(t *testing.T) {
	t.Parallel()
	m, _ := spoilIdleEvent(t, 50, 5000)
	before := m.disk().Names()
	m.awaitReason("left as it is")
	if !m.keepsHistoryOf(before) {
		t.Error("the damaged history is deleted")
	}
}
