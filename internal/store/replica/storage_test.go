package replica

import (
	"errors"
	"testing"

	"go.etcd.io/raft/v3"

	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/store/wal"
)

func TestAPacedRefillGivesRaftAnEntryOrAnErrorAndNoSnapshot(t *testing.T) {
	c, err := NewCore(Config{ID: 1, FS: vfs.NewMem(1), Dir: "data", MaxBacklogBytes: 64}, 1)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if err := errors.Join(c.log.Reset(4, 1), c.log.Append([]wal.Entry{{Index: 5, Term: 1, Data: make([]byte, 100)}})); err != nil {
		t.Fatal(err)
	}
	c.leader, c.state.commit = 1, 5
	s := storage{c}
	if entries, err := s.Entries(5, 6, 1); !errors.Is(err, raft.ErrCompacted) {
		t.Errorf("with no allowance, got %d entries and %v", len(entries), err)
	}
	if _, err := s.Snapshot(); !errors.Is(err, raft.ErrSnapshotTemporarilyUnavailable) {
		t.Errorf("a member that the log can refill is offered a snapshot: %v", err)
	}
	if _, err := s.Snapshot(); err != nil {
		t.Errorf("the next member gets none: %v", err)
	}
	c.refill = 1
	if entries, err := s.Entries(5, 6, 1); len(entries) != 1 {
		t.Errorf("with an allowance, got %d entries and %v", len(entries), err)
	}
}
