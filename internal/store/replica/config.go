package replica

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/store/wal"
)

// MaxEntryBytes limits what a caller may propose.
const MaxEntryBytes = 16 << 20

// Refusals. After any of them the proposal is certainly not in the log.
var (
	ErrNoLeader   = errors.New("no leader")
	ErrOverloaded = errors.New("too much is waiting to be saved or applied")
	ErrDisk       = errors.New("the disk is full or failing")
	ErrTooLarge   = errors.New("the entry is empty or too large")
	ErrClosed     = errors.New("the replica is closed")
)

// Transport carries one group's messages. It may lose, repeat and reorder them.
type Transport interface {
	// Send queues one message, the concatenation of parts, for the member's
	// Receive, and reports false if it had to drop it. It must not block or
	// call the replica. It may keep the parts, but not change them.
	Send(to uint64, parts [][]byte) bool
}

// Age is what is known of a group from outside it.
type Age int

// Empty members may begin any group that is not Established.
const (
	UnknownAge Age = iota
	// Young is not yet known to have run, so a member that is empty need not have lost anything.
	Young
	Established
)

// Config describes one member of one group. Zero limits take their defaults.
type Config struct {
	// ID is the member's number, from 1.
	ID uint64
	// Members are the group's first voters, the same on each of them. A member
	// that is added later gives the same list or none.
	Members   []uint64
	FS        vfs.FS
	Dir       string
	Machine   Machine
	Transport Transport
	// TrustDisk takes part at once, without hearing the other members. Saved
	// entries can be lost if the disk is in fact old.
	TrustDisk bool
	// Fresh takes part at once, which is safe only the first time that the folder of a fresh Seed is opened.
	Fresh bool
	// SplitOff says that the group was founded by a Fork. It goes on from its parent's state, and so never starts afresh.
	SplitOff bool
	// Kin, if set, is shared with the node's members of the groups that this one is related to by Forks.
	Kin *wal.Kin
	// Age, if set, says how old the group is by now. It must not block or call the replica.
	Age func() Age
	// Seated, if set, lists the members that run a replica by now. It must not block or call the replica.
	Seated func() []uint64
	// Appraise says what an entry is worth. By default each is Data. It is called from any goroutine.
	Appraise func(data []byte) Worth
	// Date says when an entry's events arrived, or is 0 if it has none, as by default.
	Date func(data []byte) int64
	// Replayable, if set, reports whether the Machine can apply a log from its first entry.
	Replayable func(*wal.Log) bool
	// TooOld, if set, is called when the Machine refuses a checkpoint with ErrTooOld. It must not block or call the replica.
	TooOld func()
	// Forked, if set, is called on the Machine's goroutine when an entry founds a group, and
	// again if that is replayed. An error closes the Machine.
	Forked func(Seed) error
	// Founds, if set, reports whether an entry may found a group. A checkpoint is then saved before it is applied.
	Founds func(data []byte) bool
	// Provisional, if set, reports whether the Machine's state must not be saved. A peer's checkpoint that
	// includes entry floor then takes its place, if this member's does not. It must not block or call the replica.
	Provisional func() (floor uint64, is bool)
	// Lender, if set, names the member that a checkpoint should be copied from, or 0 for any. It must not block or call the replica.
	Lender func() uint64
	// Notify, if set, is called when the leader, term, members or readiness
	// change. It must not block or call the replica.
	Notify func()
	// Committed, if set, sees each entry once it is committed and on this disk, before the
	// Machine does. Raft's own have no data. It must not block or call the replica.
	Committed func(index uint64, data []byte)
	// Recovered, if set, is told how many of the entries that were on this disk at the start are
	// known to be committed, before the Machine sees them. It must not block or call the replica.
	Recovered func(index uint64)
	// Name, if set, says what people call a member. It must not call the replica.
	Name   func(id uint64) string
	Logger *slog.Logger

	// ElectionTimeout is how long a leader may be silent, or half that if it has been punctual. Default 120 ms.
	ElectionTimeout time.Duration
	// SegmentBytes is the size of a log file, the unit of dropping. Default 64 MiB.
	SegmentBytes int64
	// MaxBacklogBytes bounds the entries that are not yet applied, committed
	// or not, beyond which proposals are refused. Default 32 MiB.
	MaxBacklogBytes int64
	// A checkpoint follows CheckpointBytes of entries (default 32 MiB), or
	// CheckpointEvery if any were applied (default 10 s), or a tenth of that spent applying them. Large ones are rarer.
	CheckpointBytes int64
	CheckpointEvery time.Duration
}

func (c Config) withDefaults() Config {
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.ElectionTimeout = cmp.Or(c.ElectionTimeout, 120*time.Millisecond)
	c.SegmentBytes = cmp.Or(c.SegmentBytes, 64<<20)
	c.MaxBacklogBytes = cmp.Or(c.MaxBacklogBytes, 32<<20)
	c.CheckpointBytes = cmp.Or(c.CheckpointBytes, 32<<20)
	c.CheckpointEvery = cmp.Or(c.CheckpointEvery, 10*time.Second)
	if c.Age == nil {
		c.Age = func() Age { return UnknownAge }
	}
	if c.Date == nil {
		c.Date = func([]byte) int64 { return 0 }
	}
	if c.Appraise == nil {
		c.Appraise = func([]byte) Worth { return Data }
	}
	if c.Replayable == nil {
		c.Replayable = func(*wal.Log) bool { return true }
	}
	if c.TooOld == nil {
		c.TooOld = func() {}
	}
	if c.Founds == nil {
		c.Founds = func([]byte) bool { return false }
	}
	if c.Provisional == nil {
		c.Provisional = func() (uint64, bool) { return 0, false }
	}
	if c.Lender == nil {
		c.Lender = func() uint64 { return 0 }
	}
	if c.Notify == nil {
		c.Notify = func() {}
	}
	if c.Committed == nil {
		c.Committed = func(uint64, []byte) {}
	}
	if c.Recovered == nil {
		c.Recovered = func(uint64) {}
	}
	if c.Name == nil {
		c.Name = func(id uint64) string { return fmt.Sprint("member ", id) }
	}
	return c
}
