package replica

import "errors"

// While a group's program is being replaced, a member's Machine may be too old for the log, or so new that
// its state counts for nothing yet. Either way the member stores entries and votes as any other.

// ErrOutdated is a Machine's error for an entry or a checkpoint of a later release. It then stays closed, and its files stay as they are.
var ErrOutdated = errors.New("this node must be upgraded, and only stores the log until then")

// ErrTooOld is a Machine's error for an entry or a checkpoint of a release that it cannot take over from. A peer's checkpoint is then copied.
var ErrTooOld = errors.New("an earlier release wrote it, so a peer's checkpoint is needed")

func (c *Core) noteTooOld(err error) {
	a := &c.applier
	if a.saved.Index > 0 {
		// The checkpoint may be a peer's, and the next may be no newer.
		c.fetch.askAt = c.now + second
	}
	a.err, a.mustCopy = err, true
}

// replays reports whether the log alone can make the Machine's state.
func (c *Core) replays() bool {
	first, _ := c.log.Bounds()
	return first == 1 && c.cfg.Replayable(c.log)
}

func (c *Core) noteOutdated(err error) {
	c.cfg.Logger.Warn("this replica has stopped judging", "error", err)
	c.applier.outdated = err
}

func (c *Config) provisional() bool {
	_, is := c.Provisional()
	return is
}

func (c *Core) belowFloor(m manifest) bool {
	floor, is := c.cfg.Provisional()
	return is && m.Index < floor
}

// reachesFloor reports whether m is the checkpoint that a provisional Machine is waiting for.
func (c *Core) reachesFloor(m manifest) bool {
	return c.belowFloor(c.applier.saved) && !c.belowFloor(m)
}

// awaitsCheckpoint reports whether the one that must precede a fork is being saved, or has just failed to be.
func (c *Core) awaitsCheckpoint() bool {
	a := &c.applier
	return a.atFork && a.saved.Index < a.applied && (a.unsaved != nil || c.now < a.recaptureAt)
}
