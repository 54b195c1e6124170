package replica

import "github.com/skewmon/skewmon/internal/store/wal"

// repair is what must be done to the log before the member may join again.
type repair struct {
	// damaged says that the log has a bad entry. It is cut there only once
	// mayCut says that a peer can refill it: it might be the only copy.
	damaged, mayCut bool
	// wipe says that the whole log must go.
	wipe bool
	// asideFrom, if not 0, is the entry from which what goes must be set aside.
	asideFrom uint64
	// unsaved says that the next start would not know of the damage.
	unsaved bool
	// lostBefore is durableState.lost as it was, for a log that is mended after all.
	lostBefore position
	// cutAt is when the members that have been heard have had their time to mend it, or 0.
	cutAt ticks
}

func (c *Core) beginRepair() {
	damage := c.log.Damage()
	c.cfg.Logger.Warn("the log must be refilled from a peer", "error", damage)
	if !c.repair.damaged {
		c.repair.lostBefore = c.state.lost
	}
	if c.mending.index == 0 {
		c.counts.Repairs++
	}
	c.state.lost = later(c.state.lost, c.end)
	c.end = c.endBefore(damage)
	c.repair.damaged, c.repair.unsaved, c.applier.mustClose = true, c.log.Mendable(), true
}

func (c *Core) endBefore(damage *wal.DamageError) position {
	if term, ok := c.log.Term(damage.Index - 1); ok && damage.Index > 0 {
		return position{term, damage.Index - 1}
	}
	return position{}
}

// saveDamageJob lets a start with TrustDisk know of the damage before it uses up that order.
func (c *Core) saveDamageJob() *Job {
	c.repair.unsaved = false
	return &Job{run: c.log.SaveDamage, done: func(err error) {
		if err != nil {
			c.cfg.Logger.Warn("cannot record where the log is damaged", "error", err)
		}
	}}
}

// cutLog has the log cut at its damage. If no peer can refill it, that is by trust, and the rest is set aside.
func (c *Core) cutLog(byTrust bool, longest position) {
	r := &c.repair
	if r.cutAt == 0 {
		r.cutAt = c.now + mendWait
	}
	if c.recovery.waiting = "repairing the log"; c.log.Mendable() && c.now < max(r.cutAt, c.mending.since+mendWait) {
		return
	}
	if r.mayCut = true; byTrust {
		r.asideFrom, c.trust.overrode = c.end.index+1, true
	} else if overrides(longest.term, c.state.term) {
		r.asideFrom = c.state.commit + 1
	}
}

// abandonHistory discards everything, because the group has gone on without
// entries that were committed here.
func (c *Core) abandonHistory(why string) {
	c.cfg.Logger.Error(why + "; discarding its copy")
	if c.unproven() {
		c.wipe(1)
	} else {
		c.wipe(c.Lineage().through + 1)
	}
}

// wipe discards the log and the checkpoint, but sets aside the entries from an index on.
func (c *Core) wipe(asideFrom uint64) {
	c.leave()
	c.counts.Repairs++
	c.state.lost, c.state.members.index = unknownEnd, 0
	if !c.repair.wipe {
		c.repair.wipe, c.repair.asideFrom = true, asideFrom
	}
	c.marker = marker{marks: marks{}, unwritten: true}
	c.discardMachine()
}

const forcedOn = "the group was forced to go on without entries that this member saved"

// repairJob records the loss before it destroys the evidence.
func (c *Core) repairJob() *Job {
	wipe, state := c.repair.wipe, c.state
	if c.applier.open || wipe && c.applier.mustDiscard {
		return nil
	}
	keep := keepNothing
	if from := c.repair.asideFrom; from != 0 {
		keep = c.keeper(from)
	}
	return &Job{
		run: func() error {
			if err := keep(); err != nil {
				return err
			}
			if err := c.log.SaveState(state.encode()); err != nil {
				return err
			}
			if wipe {
				return c.log.Reset(0, 0)
			}
			return c.log.Repair()
		},
		done: func(err error) {
			if c.noteWrite(err); err == nil {
				c.repair, c.tracing, c.mending = repair{}, tracing{}, mending{}
				c.readLogEnd()
			}
		},
	}
}
