package replica

import (
	"slices"
	"time"
)

// TrustLasts is how long after the start Config.TrustDisk holds at most.
const TrustLasts = 5 * time.Minute

// A member that overrides its wait moves its term to the next multiple of overrideLeap. So the log
// itself tells an absentee that the group may have gone on without entries that were committed.
const overrideLeap = 1_000_000

// overrides reports whether an override lies between two terms.
func overrides(later, earlier uint64) bool { return later/overrideLeap > earlier/overrideLeap }

// A Machine is beyond repair once damage has closed it this often, with no file mended between.
const hopelessAfter = 3

// trust is the state of Config.TrustDisk. The order is for the disk as the operator saw it, and so for no later fault.
type trust struct {
	// toJoin holds until the member takes part, and toStartAfresh until it has been ready.
	toJoin, toStartAfresh bool
	// overrode says that toJoin has made a difference.
	overrode bool
	aside    string
}

func (c *Core) tickTrust() {
	t := &c.trust
	if c.ready() {
		*t, c.applier.setbacks = trust{}, 0
	} else if c.now >= toTicks(TrustLasts) {
		t.toJoin, t.toStartAfresh = false, false
	}
	if t.toStartAfresh && c.raft != nil && c.now >= excuseAfter && c.beyondRepair() && !c.cfg.SplitOff {
		c.startAfresh()
	}
}

// beyondRepair reports whether a sole voter's Machine cannot run from what is left of its checkpoint.
func (c *Core) beyondRepair() bool {
	a := &c.applier
	first, _ := c.log.Bounds()
	return c.sole() && c.fetch.offer == nil && !a.mustDiscard && a.outdated == nil && (a.setbacks >= hopelessAfter || !a.saved.suits(first))
}

func (c *Core) afreshAdvice() string {
	if c.cfg.SplitOff {
		return "restore a backup"
	}
	return "restore a backup, or set all of this shard's data aside and start it afresh with `skewmon trust-disk`"
}

// startAfresh has a sole voter set its checkpoint and its log aside, and take part with nothing.
func (c *Core) startAfresh() {
	c.cfg.Logger.Warn("the only copy of this shard is damaged beyond repair; starting it afresh, as asked")
	c.wipe(1)
	c.applier.keepAside = true
	c.trust.toJoin, c.trust.toStartAfresh = true, false
}

// survivesCut reports whether the group would have a Machine, if the log were cut at its damage.
func (c *Core) survivesCut(reports []*report) bool {
	first, _ := c.log.Bounds()
	replays := c.replays() && (c.end.index > 0 || !c.cfg.SplitOff)
	if saved := c.applier.saved; replays || !c.replays() && saved.Index > 0 && saved.suits(first) && saved.Index <= c.end.index {
		return true
	}
	// A peer that this log no longer reaches back to would give up its own checkpoint to follow it.
	return slices.ContainsFunc(reports, func(r *report) bool {
		return r.id != c.cfg.ID && r.lost == position{} && r.end.index+1 >= first
	})
}

// whyNoCut explains the wait of a member whose damaged log no override would cut.
func (c *Core) whyNoCut() string {
	if c.sole() {
		return "the log is damaged before the only checkpoint; " + c.afreshAdvice()
	}
	why := "the log is damaged, no other member has all that it held, and no checkpoint would outlast a cut; restore a disk or a backup"
	if !c.cfg.SplitOff {
		why += ", or move " + c.cfg.Dir + " away on each of the shard's nodes to start it afresh"
	}
	return why
}

// checkpointIsOrphaned reports whether the checkpoint is of entries that no member's log has. Others
// will then take their indexes, and may take their terms too, so that it would pass for theirs.
func (c *Core) checkpointIsOrphaned(reports []*report) bool {
	saved := &c.applier.saved
	return saved.Index > c.end.index && !slices.ContainsFunc(reports, func(r *report) bool {
		return r.end.index >= saved.Index && !saved.lineage.forked(&r.lineage)
	})
}
