package replica

import (
	"errors"

	"github.com/skewmon/skewmon/internal/store/wal"
)

// A bad entry is first asked of the other members, and written over where it lies. To cut the log there would
// give up all that follows, and the others may have bad entries of their own in that, which nobody has read yet.

// mendWait is how long a member waits for a copy of a bad entry.
const mendWait = second / 2

// mending is the state behind that.
type mending struct {
	// index is the bad entry, and since when it was found.
	index        uint64
	since, askAt ticks
	// copies have arrived, and wait to be written. writing says that they are being.
	copies  []wal.Entry
	writing bool
	// needed says that the Machine cannot go on without a bad entry.
	needed bool
	// overlooked says that the log has one which nobody can mend. No warning comes before warnAt.
	overlooked bool
	warnAt     ticks
}

// entriesRequest asks for the committed entries from an index on.
type entriesRequest uint64

// entriesCopy answers it.
type entriesCopy []wal.Entry

func (c *Core) tickMending() {
	m, damage := &c.mending, c.log.Damage()
	if damage == nil || m.writing || c.repair.mayCut || c.repair.wipe {
		return
	}
	if m.index != damage.Index {
		if m.index == 0 && !c.repair.damaged {
			c.counts.Repairs++
		}
		m.index, m.since, m.askAt = damage.Index, c.now, 0
	}
	mendable := c.log.Mendable()
	if mendable && c.now >= m.askAt {
		m.askAt = c.now + mendWait/4
		for _, id := range c.acquaintances() {
			c.send(id, entriesRequest(damage.Index))
		}
	}
	switch first, _ := c.log.Bounds(); {
	case c.repair.damaged, mendable && c.now-m.since < mendWait:
	case mendable && damage.Index < first:
		c.log.Overlook() // It has expired.
		c.noteMended()
	case mendable && c.sole() && damage.Index <= c.applier.saved.Index && !m.needed:
		c.overlook(damage)
	default:
		c.leave()
	}
}

// overlook has a sole voter go on with a bad entry that it has applied. To stop would not bring that back.
func (c *Core) overlook(damage *wal.DamageError) {
	m := &c.mending
	if c.now >= m.warnAt {
		m.warnAt = c.now + scrubRest
		c.cfg.Logger.Warn("the only copy of an old entry is damaged, so reads of it fail until it expires; check the disk", "error", damage)
	}
	c.log.Overlook()
	m.index, m.overlooked = 0, true
}

func (r entriesRequest) deliver(c *Core, from uint64) {
	lo, hi := uint64(r), c.state.commit+1
	for lo < hi && !c.repair.mayCut && !c.repair.wipe {
		entries, err := c.log.Entries(lo, hi, c.batchBytes()/8)
		if err == nil {
			c.send(from, entriesCopy(entries))
		}
		damage, bad := errors.AsType[*wal.DamageError](err)
		if !bad {
			return
		}
		hi = damage.Index
	}
}

func (e entriesCopy) deliver(c *Core, from uint64) {
	if m := &c.mending; len(e) > 0 && m.index != 0 && e[0].Index == m.index && !m.writing && c.sharesHistory(from) {
		m.copies = e
	}
}

func (c *Core) mendLogJob() *Job {
	m := &c.mending
	copies := m.copies
	m.copies, m.writing = nil, true
	return &Job{
		run: func() error { return c.log.Mend(copies) },
		done: func(err error) {
			switch m.writing = false; {
			case err != nil:
				c.cfg.Logger.Warn("cannot mend the log", "error", err)
			case c.log.Damage() == nil:
				c.cfg.Logger.Warn("the log was damaged, and has been mended from another member; check the disk", "entry", m.index)
				c.noteMended()
			}
		},
	}
}

func (c *Core) noteMended() {
	if c.repair.damaged && !c.repair.wipe {
		c.state.lost, c.repair = c.repair.lostBefore, repair{}
		c.readLogEnd()
	}
	c.mending.index, c.mending.needed = 0, false
}

func (c *Core) relinkJob() *Job {
	c.upkeep.mustRelink = false
	return &Job{run: c.log.Relink, done: func(err error) {
		if err != nil {
			c.cfg.Logger.Warn("a file of the log is missing, and cannot be written again", "error", err)
		}
	}}
}
