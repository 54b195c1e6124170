package replica

import (
	"fmt"
	"slices"
)

// A sole voter has no other voter to tell it that its disk is an old copy. The group may have
// grown since, and only those that came later know that. So it hears them before it takes part.
// If it learns of them too late, it gives way to them, and never leads them.

func (c *Core) sole() bool { return slices.Equal(c.state.members.voters, []uint64{c.cfg.ID}) }

// newcomers lists the others that run a replica, if this member is the sole voter.
func (c *Core) newcomers() []uint64 {
	if !c.sole() || c.cfg.Seated == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(c.cfg.Seated()), func(id uint64) bool { return id == c.cfg.ID })
}

// awaitsNewcomers says why a sole voter may not yet take part, or nothing.
func (c *Core) awaitsNewcomers() string {
	if _, silent := c.reportsOf(c.newcomers()); len(silent) > 0 {
		return c.waitingFor(silent)
	}
	return ""
}

func (c *Core) waitingFor(silent []uint64) string {
	return fmt.Sprintf("waiting to hear from %s, because this disk may be an old copy; `skewmon trust-disk` goes on regardless", c.names(silent))
}

// strangerToSole reports whether this member is the sole voter, and has never let the other in.
func (c *Core) strangerToSole(id uint64) bool {
	return c.sole() && !slices.Contains(c.state.members.all(), id)
}

// unheardBySole reports whether a sole voter has yet to hear that a stranger has no later history.
func (c *Core) unheardBySole(id uint64) bool {
	p := c.peers[id]
	return c.strangerToSole(id) && (p == nil || p.report == nil)
}

// outgrownBy reports whether a peer's members show that a sole voter's disk was old.
func (c *Core) outgrownBy(theirs membership) bool {
	return theirs.index > c.state.members.index && slices.ContainsFunc(theirs.voters, c.strangerToSole)
}
