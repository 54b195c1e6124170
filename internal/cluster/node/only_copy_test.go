package node_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// spoilIdleEvent restarts a lone node with bits flipped in the event that expiry has copied forward, which spans blocks.
func spoilIdleEvent(t *testing.T, offsets ...int) (m *member, note string) {
	t.Helper()
	m = plan(t, 1, 1, ring(3))[0]
	m.config.Retain, m.config.Disk, m.config.TrustDisk = 200*time.Millisecond, 1<<20, true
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
			for _, offset := range offsets {
				m.disk().FlipBit(name, int64(bytes.LastIndex(data, []byte(note))+offset))
			}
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
	m.send(line("later", 1, 1))
	if !strings.Contains(m.events("idle"), note) {
		t.Error("the event is not as it was saved")
	}
}

func TestALoneNodeGoesOnWithTwoBadBlocksInAnIdleProcessesLastEvent(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "damage-stops-shard")
	m, _ := spoilIdleEvent(t, 50, 5000)
	var stopped error
	before := m.disk().Names()
	await.Until(t, "the damaged files to expire, or the node to stop", func() bool {
		if err := m.Ready(t.Context()); err != nil && strings.Contains(err.Error(), "left as it is") {
			stopped = err
		}
		return stopped != nil || !slices.ContainsFunc(m.disk().Names(), func(name string) bool {
			return strings.Contains(name, "/history-") && slices.Contains(before, name)
		})
	})
	if stopped != nil {
		bug.Shows("it stops: %v", stopped)
	}
}
