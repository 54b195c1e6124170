package replica

import (
	"errors"
	"io"
	"log"
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/skewmon/skewmon/internal/store/wal"
)

const (
	heartbeatTicks = 2
	maxInflight    = 4096
)

// batchBytes is the most to read or send at once: 512 KiB by default.
func (c *Core) batchBytes() int { return int(c.cfg.MaxBacklogBytes / 64) }

func (c *Core) newRaft() (*raft.RawNode, error) {
	return raft.NewRawNode(&raft.Config{
		ID:      c.cfg.ID,
		Storage: storage{c},
		Applied: c.state.commit,
		// Only a leader ticks, so this is how long it may go without a quorum.
		ElectionTick:       int(2*c.timeout() + heartbeatTicks),
		HeartbeatTick:      heartbeatTicks,
		AsyncStorageWrites: true,
		MaxSizePerMsg:      uint64(c.batchBytes()),
		MaxInflightMsgs:    maxInflight,
		MaxInflightBytes:   uint64(c.cfg.MaxBacklogBytes / 4),
		CheckQuorum:        true,
		PreVote:            true,
		StepDownOnRemoval:  true,
		Logger:             &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
}

// storage shows the log to Raft.
type storage struct{ *Core }

// unreadable is the panic that carries a failed read out through the library.
type unreadable struct{ error }

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(s.state.term), Vote: new(s.state.vote), Commit: new(s.state.commit)}, s.state.members.confState(), nil
}

func (s storage) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	// Raft allows no empty answer. So it is refused both the entries and a snapshot
	// in their place, and asks again at the follower's next answer.
	s.withheld = !s.mayRead(lo)
	if s.withheld {
		return nil, raft.ErrCompacted
	}
	entries, err := s.log.Entries(lo, hi, int(min(maxSize, math.MaxInt32)))
	// A follower can wait for a bad entry to be mended. Raft itself reads only those that it has yet to apply.
	s.withheld = lo <= s.state.commit && errors.As(err, new(*wal.DamageError))
	if s.withheld || errors.Is(err, wal.ErrDropped) {
		return nil, raft.ErrCompacted
	} else if err != nil {
		return nil, unreadable{err}
	}
	out := make([]*pb.Entry, len(entries))
	for i := range entries {
		e := &entries[i]
		out[i] = &pb.Entry{Term: &e.Term, Index: &e.Index, Type: pb.EntryType(e.Kind).Enum(), Data: e.Data}
	}
	return out, nil
}

func (s storage) Term(index uint64) (uint64, error) {
	if term, ok := s.log.Term(index); ok {
		return term, nil
	}
	if _, last := s.log.Bounds(); index > last {
		return 0, raft.ErrUnavailable
	}
	return 0, raft.ErrCompacted
}

func (s storage) FirstIndex() (uint64, error) {
	first, _ := s.log.Bounds()
	return first, nil
}

func (s storage) LastIndex() (uint64, error) {
	_, last := s.log.Bounds()
	return last, nil
}

// Snapshot only says where the retained log starts. The follower is then sent
// that log like any other entries, and fetches the Machine's files by itself.
func (s storage) Snapshot() (*pb.Snapshot, error) {
	first, _ := s.log.Bounds()
	term, ok := s.log.Term(first - 1)
	withheld := s.withheld
	s.withheld = false
	if !ok || first == 1 || withheld {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return newSnapshot(position{term, first - 1}, s.state.members), nil
}

func newSnapshot(at position, members membership) *pb.Snapshot {
	return &pb.Snapshot{
		Data:     members.append(nil),
		Metadata: &pb.SnapshotMetadata{Index: &at.index, Term: &at.term, ConfState: members.confState()},
	}
}

func snapshotPosition(s *pb.Snapshot) position {
	return position{s.GetMetadata().GetTerm(), s.GetMetadata().GetIndex()}
}
