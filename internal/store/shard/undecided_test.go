package shard

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/store/replica"
)

// watchedLog calls before at each read, if that is set.
type watchedLog struct {
	replica.Log
	before func()
}

func (l *watchedLog) ReadAt(p []byte, index uint64, off int) error {
	if l.before != nil {
		l.before()
	}
	return l.Log.ReadAt(p, index, off)
}

// pausedLongAgo plays some towers, of which the first paused at the start, and so pins the undecided time.
func pausedLongAgo(t *testing.T, towers int, length time.Duration) (*member, *network, *watchedLog) {
	return pauseOn(newMember(t), towers, length)
}

func pauseOn(m *member, towers int, length time.Duration) (*member, *network, *watchedLog) {
	log := &watchedLog{Log: m.log}
	m.Close()
	m.must(m.Open(replica.Store{FS: m.disk, Dir: "d", Log: log}, m.saved))
	n := newNetwork(topology.Ring(towers), 1000, m)
	n.run(time.Second, m)
	n.towers[0].paused = true
	n.run(length, m)
	return m, n, log
}

func TestFindingWhatIsUndecidedReadsNoHistory(t *testing.T) {
	t.Parallel()
	m, n, log := pausedLongAgo(t, 6, 3*time.Second)
	log.before = func() { t.Fatal("history is read") }
	from, _, _ := m.Undecided()
	if from > n.now-3e9 || from < n.now-10e9 {
		t.Errorf("%v is undecided", time.Duration(n.now-from))
	}
}
