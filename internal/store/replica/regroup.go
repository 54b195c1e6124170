package replica

import (
	"fmt"
	"slices"
)

// stranded reports whether most of the voters on this disk have left the group, and deleted their replicas.
// Raft could then never change the members. It takes a backup from before two moves.
func (c *Core) stranded() bool {
	if c.cfg.Seated == nil {
		return false
	}
	_, silent := c.reportsOf(c.state.members.voters)
	seated := c.cfg.Seated()
	left := slices.DeleteFunc(silent, func(id uint64) bool { return slices.Contains(seated, id) })
	return len(c.state.members.voters)-len(left) < c.state.members.quorum()
}

// regroup makes the wanted members the voters, if this one has the longest log of all that are
// seated. The others learn that from its reports. It is only for TrustDisk.
func (c *Core) regroup(reports []*report, silent []uint64) {
	switch {
	case len(silent) > 0:
		c.waitBecause(fmt.Sprintf("waiting to hear from %s, because most of the voters on this disk have left", c.names(silent)))
	case c.end.before(longestLog(reports)) || c.end.index <= c.state.members.index || !slices.Contains(c.target, c.cfg.ID):
		c.waitBecause("waiting for the member with the longest log, because most of the voters on this disk have left")
	default:
		c.cfg.Logger.Warn("most of the voters on this disk have left; going on with the present holders, as asked", "voters", c.names(c.target))
		c.state.members = membership{index: c.end.index, voters: c.target}
	}
}

// giveWayIfSupplanted reports whether the member is supplanted. It then discards its copy, or keeps it and stays out.
func (c *Core) giveWayIfSupplanted() bool {
	theirs, ok := c.supplanted()
	if !ok {
		return false
	}
	others := slices.DeleteFunc(slices.Clone(c.state.members.voters), func(id uint64) bool { return id == c.cfg.ID })
	if slices.ContainsFunc(others, c.holdsOurData) {
		c.state.members = theirs
		c.abandonHistory(forcedOn)
	} else {
		c.waitBecause(c.whyApart(others))
	}
	return true
}

// supplanted reports whether all the other voters are taking part as a group that this one has never
// voted in, and returns their members. They have then been put back to before it came, and may have
// acknowledged entries since. Its own log could win an election and undo those.
func (c *Core) supplanted() (theirs membership, ok bool) {
	for _, id := range c.state.members.voters {
		if id == c.cfg.ID {
			continue
		}
		p := c.peers[id]
		if p == nil || p.report == nil || !p.report.joined || p.report.members.votes(c.cfg.ID) {
			return theirs, false
		}
		// A sole voter from before this one came gives way itself.
		if m := p.report.members; len(m.voters) == 1 && m.index < c.state.members.index && !slices.Contains(m.learners, c.cfg.ID) {
			return theirs, false
		}
		theirs, ok = p.report.members, true
	}
	return theirs, ok && c.state.members.votes(c.cfg.ID)
}
