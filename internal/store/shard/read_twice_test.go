package shard

import (
	"errors"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard/history"
)

// upsetLog calls the next of its upsets before a read, and fails with its error.
type upsetLog struct {
	replica.Log
	upsets []func() error
}

func (l *upsetLog) ReadAt(p []byte, index uint64, off int) error {
	if len(l.upsets) > 0 {
		upset := l.upsets[0]
		l.upsets = l.upsets[1:]
		if err := upset(); err != nil {
			return err
		}
	}
	return l.Log.ReadAt(p, index, off)
}

func TestAChunkThatExpiresDuringItsSecondReadIsCalledExpired(t *testing.T) {
	m := newMember(t)
	log := &upsetLog{Log: m.log}
	m.Close()
	m.must(m.Open(replica.Store{FS: m.disk, Dir: "d", Log: log}, m.saved))
	n := newNetwork(topology.Ring(4), 16, m)
	n.limits.Disk = 256 << 10
	n.run(time.Second, m)
	first, _ := m.Extent("tower-0")
	fails := func() error { return errors.New("the entry cannot be read") }

	log.upsets = []func() error{fails, fails}
	if _, err := m.Chunk("tower-0", first); err == nil || errors.Is(err, history.ErrExpired) {
		t.Errorf("a kept chunk that cannot be read gives %v", err)
	}
	log.upsets = []func() error{fails, func() error {
		n.run(10*time.Second, m)
		m.checkpoint()
		return nil
	}}
	if _, err := m.Chunk("tower-0", first); !errors.Is(err, history.ErrExpired) {
		t.Errorf("an expired chunk gives %v", err)
	}
}
