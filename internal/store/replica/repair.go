package replica

// repair is what must be done to the log before the member may join again.
type repair struct {
	// damaged says that the log has a bad entry. It is cut there only once
	// mayCut says that a peer can refill it: it might be the only copy.
	damaged, mayCut bool
	// wipe says that the whole log must go.
	wipe bool
}

func (c *Core) beginRepair() {
	damage := c.log.Damage()
	c.cfg.Logger.Warn("the log must be refilled from a peer", "error", damage)
	c.counts.Repairs++
	c.state.lost = later(c.state.lost, c.end)
	c.end = position{}
	if term, ok := c.log.Term(damage.Index - 1); ok && damage.Index > 0 {
		c.end = position{term, damage.Index - 1}
	}
	// Old damage may only show some time after the start that was to get past it. Later damage was not meant.
	c.recovery.trust = c.recovery.trust || c.cfg.TrustDisk && damage.Index <= c.found.index
	c.repair.damaged, c.applier.mustClose = true, true
}

// abandonHistory discards everything, because the group has gone on without
// entries that were committed here.
func (c *Core) abandonHistory(why string) {
	c.cfg.Logger.Error(why + "; discarding its copy")
	c.leave()
	c.counts.Repairs++
	c.state.lost, c.state.members.index = unknownEnd, 0
	c.repair.wipe = true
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
	return &Job{
		run: func() error {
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
				c.repair, c.tracing = repair{}, tracing{}
				c.readLogEnd()
			}
		},
	}
}
