package replica

// A leader paces the old entries that it sends to a member that is catching up.
// Sent as fast as they are taken, they would keep it from the new ones.
//
// Core.refill is the bytes that it may send. That grows with each tick, and faster
// than the log does, so that a member catches up under any load.

const (
	// needsRefillAfter is the lack of commits which suggests that the member being
	// refilled is needed for a quorum.
	needsRefillAfter = second / 20
	// A member that lacks rebuildAbove times the largest backlog is being rebuilt. The
	// group has no spare copy meanwhile, so that goes rebuildHaste times as fast.
	rebuildAbove, rebuildHaste = 8, 4
)

// earnRefill adds to the allowance, up to two batches.
func (c *Core) earnRefill(bytes int64) { c.refill = min(c.refill+bytes, 2*int64(c.batchBytes())) }

// offerSpareTime lets one more batch go at once, unless new entries are waiting.
func (c *Core) offerSpareTime() {
	if c.refill <= 0 && (c.Backlog() < int64(c.batchBytes()/4) || c.now-c.admission.movedAt > needsRefillAfter) {
		c.refill = 1
	}
}

// mayRead reports whether a batch of entries from index on may be read, and charges
// for it if only a member that is well behind can want them.
func (c *Core) mayRead(index uint64) bool {
	if !c.leads() || index > c.state.commit {
		return true
	}
	cost := int64(c.batchBytes())
	switch lacks := c.log.BytesFrom(index); {
	case lacks <= c.cfg.MaxBacklogBytes/8:
		return true
	case c.refill <= 0:
		return false
	case lacks > rebuildAbove*c.cfg.MaxBacklogBytes:
		cost /= rebuildHaste
	}
	c.refill -= cost
	return true
}
