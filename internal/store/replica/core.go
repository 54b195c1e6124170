// Package replica is one member of a Raft group: a durable, replicated log that
// feeds a Machine.
//
// Core holds all the logic as a step function. It has no goroutines or clock,
// and hands out slow work as jobs, so a simulation can drive it. Replica runs a
// Core in real time.
//
// A member does not trust its disk when it starts. It stays out of Raft until
// it has heard the other voters' terms and log ends, and afterwards backs no
// older log than theirs: see recovery.go, and docs/recovery.md. Nor does it
// follow a history that has forked from its own: see diverge.go.
package replica

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"runtime"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/store/wal"
)

// TickEvery is how often a Core's Tick must be called.
const TickEvery = 10 * time.Millisecond

// ticks is time as a Core knows it. A frozen process gets no ticks, so it does
// not wake to find that every timeout has passed.
type ticks int64

const second = ticks(time.Second / TickEvery)

func toTicks(d time.Duration) ticks { return max(1, ticks(d/TickEvery)) }

// Core is a member's logic. It is not safe for concurrent use, but the jobs
// that it hands out may run alongside it and each other.
type Core struct {
	cfg  Config
	log  *wal.Log
	rand *rand.Rand
	now  ticks
	// boot names this attempt to join. Peers forget what a member has
	// acknowledged when it changes.
	boot uint64
	// raft is nil until the member has heard enough to take part.
	raft *raft.RawNode
	// state is what is on disk or about to be.
	state durableState
	// end is the last entry, saved or not, and commit the last known committed.
	end    position
	commit uint64
	// found is the last entry that was on the disk at the start.
	found  position
	leader uint64
	peers  map[uint64]*peer
	busy   [Lanes]bool
	// refill is the allowance for old entries. See refill.go. withheld says that Raft has just been refused some.
	refill   int64
	withheld bool
	// target is the voters that SetMembers asked for.
	target []uint64
	// chosen is the history for which the member has discarded its own, until it has some of that.
	chosen *Lineage

	recovery  recovery
	tracing   tracing
	birth     birth
	marker    marker
	repair    repair
	mending   mending
	trust     trust
	election  election
	admission admission
	writer    writer
	early     earlyCommit
	applier   applier
	barriers  barriers
	fetch     fetch
	upkeep    upkeep
	counts    Counts
	announced announcement
}

// peer is what is known of another member.
type peer struct {
	boot    uint64
	heardAt ticks
	// toldCommit is the commit index of the newest append for it.
	toldCommit uint64
	// markedBoot is the boot that its last mark was from.
	markedBoot uint64
	// conflictBoot is the boot in which it has shown another version of a committed entry. See match.go.
	conflictBoot uint64
	// report is its newest answer to this boot, or nil.
	report     *report
	reportedAt ticks
	comparison
}

// NewCore opens the member's folder. The seed must differ from one start to the next.
func NewCore(cfg Config, seed uint64) (*Core, error) {
	if cfg.ID == 0 || cfg.ID >= phantomID {
		return nil, fmt.Errorf("%d is not a valid member number", cfg.ID)
	}
	c := &Core{cfg: cfg.withDefaults(), rand: rand.New(rand.NewPCG(seed, cfg.ID))}
	saved, err := c.shelf().load()
	if err != nil && !errors.Is(err, vfs.ErrDamaged) {
		return nil, err
	}
	damage := err
	opts := wal.Options{SegmentBytes: c.cfg.SegmentBytes, CacheBytes: int(c.cfg.MaxBacklogBytes / 4), Oldest: saved.Oldest, Kin: cfg.Kin, Relinked: func(name string) {
		c.cfg.Logger.Warn("a file of the log was missing, and has been written again; see what deleted it", "file", name)
	}}
	if c.log, err = wal.Open(cfg.FS, path.Join(cfg.Dir, logDir), opts); err != nil {
		return nil, err
	}
	if err := c.loadState(); err != nil {
		return nil, errors.Join(err, c.log.Close())
	}
	if c.applier.saved = saved.withoutState(); damage != nil {
		c.noteMachineFailed(damage)
	}
	c.found, c.end = c.savedEnd(), c.savedEnd()
	c.cfg.Recovered(c.state.commit)
	c.readBirth()
	c.loadMarks()
	c.trust = trust{toJoin: cfg.TrustDisk, toStartAfresh: cfg.TrustDisk}
	c.leave()
	c.traceAtStart()
	if cfg.Fresh && !c.repair.damaged {
		c.join(c.end, nil)
	}
	return c, nil
}

// Close releases the files and the Machine. No job may be running.
func (c *Core) Close() error {
	if c.applier.open {
		c.cfg.Machine.Close()
	}
	if c.raft != nil && c.writer.err == nil {
		_ = c.log.SaveState(c.state.encode()) // The commit index only makes the next start's lineage longer.
	}
	return errors.Join(c.upkeep.close(), c.log.Close())
}

// Tick advances time by TickEvery.
func (c *Core) Tick() {
	c.step(func() {
		c.now++
		c.earnRefill(int64(c.batchBytes()))
		c.tickMending()
		c.tickTrust()
		c.tickRecovery()
		c.tickComparisons()
		if c.raft != nil {
			c.tickElection()
			c.tickBarriers()
			c.tickMembers()
			c.tickFetch()
			c.tickMarks()
			c.tickFull()
		}
	})
}

// Receive is Replica.Receive.
func (c *Core) Receive(from uint64, data []byte) error {
	boot, body, err := decodeMessage(data)
	if err != nil {
		return fmt.Errorf("message from member %d: %w", from, err)
	}
	if from == 0 || from == c.cfg.ID || from >= phantomID {
		return fmt.Errorf("member %d got a message from %d", c.cfg.ID, from)
	}
	c.step(func() {
		c.heard(from, boot)
		body.deliver(c, from)
	})
	return nil
}

func (c *Core) heard(id, boot uint64) {
	p := c.peers[id]
	if p == nil {
		p = &peer{}
		c.peers[id] = p
	}
	if p.boot != boot && p.boot != 0 && c.leads() {
		c.forgetProgress(id)
	}
	if p.boot != boot {
		c.ask(id)
	} else {
		c.noteSilence(id, c.now-p.heardAt)
	}
	p.boot, p.heardAt = boot, c.now
}

func (c *Core) send(to uint64, m message) bool {
	return c.cfg.Transport.Send(to, encodeMessage(c.boot, m))
}

func (c *Core) leads() bool { return c.leader == c.cfg.ID }

// step runs one input, and then all that follows from it.
func (c *Core) step(input func()) {
	defer c.announce()
	defer c.survivePanic()
	c.withheld = false
	c.offerSpareTime()
	input()
	for again := c.raft != nil; again; again = c.startRound() {
		for c.raft.HasReady() {
			c.handleReady(c.raft.Ready())
		}
	}
}

// survivePanic starts afresh when the library panics, which is its only way to
// report that the log cannot be read.
func (c *Core) survivePanic() {
	switch cause := recover().(type) {
	case nil:
		return
	case runtime.Error:
		panic(cause)
	case unreadable:
		c.cfg.Logger.Warn("cannot read the log; rejoining", "error", cause.error)
	default:
		c.cfg.Logger.Error("consensus met an impossible state; rejoining", "cause", cause)
	}
	c.leave()
}

func (c *Core) handleReady(rd raft.Ready) {
	if !raft.IsEmptyHardState(rd.HardState) {
		c.noteHardState(rd.HardState)
	}
	if rd.SoftState != nil {
		c.noteRole(rd.SoftState)
	}
	var votes, appends []*pb.Message
	for _, m := range rd.Messages {
		switch m.GetType() {
		case pb.MsgStorageAppend:
			c.queueWrite(m)
		case pb.MsgStorageApply:
			c.noteCommitted(m)
		case pb.MsgVote:
			// A voter that loses its disk learns of this term from the candidate's.
			votes = append(votes, m)
		case pb.MsgApp:
			// The entry that it follows may be in this Ready's write.
			appends = append(appends, m)
		case pb.MsgReadIndexResp:
			m.Index = new(c.readIndex(m.GetIndex()))
			c.route(m)
		default:
			c.route(m)
		}
	}
	for _, m := range appends {
		c.route(m)
	}
	c.afterWrite(votes)
	for _, rs := range rd.ReadStates {
		rs.Index = c.readIndex(rs.Index)
		c.noteBarrier(rs)
	}
}

func (c *Core) noteHardState(hs *pb.HardState) {
	if hs.GetTerm() != c.state.term || hs.GetVote() != c.state.vote {
		c.noteBallot(hs.GetTerm() != c.state.term)
		c.state.term, c.state.vote = hs.GetTerm(), hs.GetVote()
		c.writer.next.saveState = true
	}
	if hs.GetCommit() != c.commit {
		c.commit, c.admission.movedAt = hs.GetCommit(), c.now
	}
}

// noteCommitted takes entries that are committed and on this disk. Raft is told
// at once that they are applied; the Machine reads them from the log at its own pace.
func (c *Core) noteCommitted(m *pb.Message) {
	for _, e := range m.GetEntries() {
		if e.GetType() == pb.EntryConfChange && e.GetIndex() > c.state.members.index {
			c.applyMemberChange(e)
		}
		c.state.commit = e.GetIndex()
		if e.GetIndex() <= c.found.index && e.GetTerm() <= c.found.term {
			c.cfg.Recovered(e.GetIndex())
		}
		if e.GetType() == pb.EntryNormal {
			c.cfg.Committed(e.GetIndex(), e.GetData())
		}
		if e.GetType() == pb.EntryNormal && len(e.GetData()) > 0 {
			c.noteEpoch(e.GetTerm())
		}
	}
	for _, r := range m.GetResponses() {
		c.route(r)
	}
}

// route delivers a message that Raft has produced.
func (c *Core) route(m *pb.Message) {
	switch to := m.GetTo(); {
	case to == c.cfg.ID:
		_ = c.raft.Step(m) // only proposals can fail
	case to == phantomID || c.repeatsAck(m) || c.repeatsCommit(m):
	case m.GetType() == pb.MsgSnap:
		c.send(to, raftMessage{m})
		// If it was lost, the next probe is rejected and it is sent again.
		c.raft.ReportSnapshot(to, raft.SnapshotFinish)
	default:
		if c.vouch(m); !c.send(to, raftMessage{m}) && c.leads() {
			c.raft.ReportUnreachable(to)
		}
	}
}
