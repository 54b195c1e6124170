package replica

// needsRefillAfter is the lack of commits which suggests that the member being
// refilled is needed for a quorum.
const needsRefillAfter = second / 20

// refill paces the old entries that a leader sends to a member that is catching
// up. Sent as fast as they are taken, they would keep it from the new ones.
type refill struct {
	// credit is the bytes that may be sent. It grows faster than the log does, so
	// that a member catches up under any load.
	credit int64
}

// earnRefill adds to the credit, up to two batches.
func (c *Core) earnRefill(bytes int64) {
	c.refill.credit = min(c.refill.credit+bytes, 2*int64(c.batchBytes()))
}

// isOld reports whether an entry can be wanted only by a member that is well behind.
func (c *Core) isOld(index uint64) bool {
	return c.leads() && index <= c.state.commit && c.log.BytesFrom(index) > c.cfg.MaxBacklogBytes/8
}

// offerSpareTime lets one more batch go at once, unless new entries are waiting.
func (c *Core) offerSpareTime() {
	if c.refill.credit <= 0 && (c.Backlog() < int64(c.batchBytes()/4) || c.now-c.admission.movedAt > needsRefillAfter) {
		c.refill.credit = 1
	}
}
