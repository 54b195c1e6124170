package replica

import (
	"go.etcd.io/raft/v3"

	"github.com/skewmon/skewmon/internal/base/varint"
)

const (
	repeatBarrierAfter = second / 20
	// A member passes a barrier of its own this often, and is ready for as
	// long as the last one it passed is fresh.
	barrierEvery    = second / 4
	barrierFreshFor = 3 * second
	maxBarriers     = 64
	// A member lags if it takes longer than this to apply what a barrier names.
	lagLimit = second / 10
	// A learner that is near, but has never been level, counts as ready after this long. It may be no slower than the voters.
	learnerPatience = 10 * second
)

// barrier is the leader's commit index, confirmed by a quorum after askedAt.
type barrier struct {
	ticket              uint64
	askedAt, answeredAt ticks
	index               uint64
}

// barriers batches read barriers: an answer serves every ticket taken before it was asked for.
type barriers struct {
	wanted, asked uint64
	askAt         ticks
	answered      barrier
	// waiting are answered, but not yet applied.
	waiting []barrier
	passed  barrier
	// level says that the last one was passed promptly. Those up to the ticket
	// outdated were asked for before a pause, and show nothing.
	level    bool
	outdated uint64
	// arrived says that the member has been level, or has passed fresh ones from nearAt until learnerPatience later.
	arrived bool
	nearAt  ticks
}

// forget takes back the member's readiness.
func (b *barriers) forget() { b.passed.askedAt, b.level = -barrierFreshFor, false }

// Lags reports whether the Machine may be well behind the group's log. A member
// that lags may be ready, but whatever goes through it is late.
func (c *Core) Lags() bool {
	b := &c.barriers
	return !b.level || len(b.waiting) > 0 && c.now-b.waiting[0].answeredAt > lagLimit
}

// Woke says that the process was paused, which ticks do not show.
func (c *Core) Woke() {
	b := &c.barriers
	b.level, b.outdated, b.askAt = false, b.asked, 0
}

// Barrier returns a ticket. Once Passed reaches it, the Machine has all that
// was committed before this call.
func (c *Core) Barrier() (ticket uint64) {
	b := &c.barriers
	b.wanted = b.asked + 1
	if b.answered.ticket == b.asked {
		c.step(c.askBarrier)
	}
	return b.wanted
}

// Passed returns the highest ticket whose barrier has been passed.
func (c *Core) Passed() uint64 { return c.barriers.passed.ticket }

func (c *Core) tickBarriers() {
	if c.now >= c.barriers.askAt {
		c.askBarrier()
	}
}

func (c *Core) askBarrier() {
	// A lone voter would answer even before it has committed in its own term.
	if c.leader == 0 || c.leads() && !c.committedInTerm() {
		c.barriers.askAt = 0
		return
	}
	b := &c.barriers
	b.asked, b.askAt = b.asked+1, c.now+repeatBarrierAfter
	c.raft.ReadIndex(varint.AppendUints(nil, c.boot, b.asked, uint64(c.now)))
}

func (c *Core) noteBarrier(rs raft.ReadState) {
	b := &c.barriers
	r := varint.NewReader(rs.RequestCtx)
	boot, answer := r.Uint(), barrier{r.Uint(), ticks(r.Uint()), c.now, rs.Index}
	if boot != c.boot || answer.ticket <= b.answered.ticket {
		return
	}
	b.answered = answer
	// A deposed leader may have named entries that were never committed.
	for i := range b.waiting {
		b.waiting[i].index = min(b.waiting[i].index, answer.index)
	}
	b.waiting = append(b.waiting[:min(len(b.waiting), maxBarriers-1)], answer)
	c.passBarriers()
	if b.wanted > b.asked {
		c.askBarrier()
	} else if b.wanted <= answer.ticket {
		b.askAt = c.now + barrierEvery
	}
}

func (c *Core) passBarriers() {
	b, a := &c.barriers, &c.applier
	for a.open && !a.mustClose && len(b.waiting) > 0 && b.waiting[0].index <= a.applied {
		b.passed, b.waiting = b.waiting[0], b.waiting[1:]
		b.level = b.passed.ticket > b.outdated && c.now-b.passed.answeredAt <= lagLimit
		if b.nearAt == 0 && c.now-b.passed.askedAt < barrierFreshFor {
			b.nearAt = c.now
		}
		b.arrived = b.arrived || b.level || b.nearAt != 0 && c.now-b.nearAt >= learnerPatience
	}
}

// logIsCurrent reports whether the log has lately been as long as the leader's.
func (c *Core) logIsCurrent() bool {
	for _, w := range c.barriers.waiting {
		if w.index <= c.state.commit && c.now-w.askedAt < barrierFreshFor {
			return true
		}
	}
	return c.barriers.answered.ticket > 0 && c.barriers.answered.index <= c.state.commit
}
