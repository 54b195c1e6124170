package replica

import "slices"

// A member that is behind may replay its log, or copy a peer's checkpoint. Both are costed in
// bytes of log at the nominal pace of a replay, which is MaxBacklogBytes a second.

const (
	// A pace is known after paceKnownAfter of work, and forgets half of what it has seen every paceHalfLife.
	paceKnownAfter = second / 4
	paceHalfLife   = second
	// copySpeedup is how much faster than the nominal pace a file is taken to be copied.
	copySpeedup = 4
)

// pace is how fast the Machine has lately applied the log. Under some rules a byte takes a hundred times as long as under others.
type pace struct {
	bytes int64
	took  ticks
}

func (p *pace) add(bytes int64, took ticks) {
	if p.took >= 2*paceHalfLife {
		p.bytes, p.took = p.bytes/2, p.took/2
	}
	p.bytes, p.took = p.bytes+bytes, p.took+took
}

// replayCost goes by the measured pace only for a member that is not near. A copy closes the Machine, which would turn away the clients of one that serves.
func (c *Core) replayCost(bytes int64) float64 {
	p, slowness := c.applier.pace, 1.0
	if p.took >= paceKnownAfter && !c.near() {
		slowness = max(1, float64(p.took)/float64(second)*float64(c.cfg.MaxBacklogBytes)/float64(p.bytes+1))
	}
	return float64(bytes) * slowness
}

// copyPace is how the last copy went. The log grows during each, so a member that
// took its copies for quicker than they are would begin another for ever.
type copyPace struct {
	// began is when the copy was offered, and cost is nominal. That is 0 once it has failed, or the Machine has opened.
	began ticks
	cost  float64
	// slowness is how many times as long it took. It is forgotten once the member has caught up.
	slowness float64
}

// noteOpened ends the timing of a copy. The replay is timed afresh, or its old pace would call for the next copy before any was applied.
func (c *Core) noteOpened() {
	if p := &c.applier.copyPace; p.cost > 0 {
		*p = copyPace{slowness: float64(c.now-p.began) / float64(second) * float64(c.cfg.MaxBacklogBytes) / p.cost}
		c.applier.pace = pace{}
	}
}

func (c *Core) copyCost(files []File) float64 {
	return c.nominalCopyCost(files) * max(1, c.applier.copyPace.slowness)
}

// nominalCopyCost is that of the files which this member lacks, and 2 s for the rest.
func (c *Core) nominalCopyCost(files []File) float64 {
	cost := 2 * c.cfg.MaxBacklogBytes
	for _, f := range files {
		if !slices.Contains(c.applier.saved.Files, f) {
			cost += f.Size / copySpeedup
		}
	}
	return float64(cost)
}

// farBehind reports whether a copy is likely to beat a replay, even if the peer's checkpoint is not new.
func (c *Core) farBehind() bool {
	a := &c.applier
	return a.open && c.replayCost(c.log.BytesFrom(a.applied+1)) > c.copyCost(nil)+float64(c.cfg.MaxBacklogBytes)
}

// copyBeatsReplay weighs the entries that m would skip against the bytes to copy.
func (c *Core) copyBeatsReplay(m manifest) bool {
	a := &c.applier
	skipped := c.log.BytesFrom(max(a.applied, a.saved.Index)+1) - c.log.BytesFrom(m.Index+1)
	return c.replayCost(skipped) > c.copyCost(m.Files)
}
