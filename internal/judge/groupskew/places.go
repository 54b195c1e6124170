package groupskew

import (
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/judge/skyline"
)

// places sums up how a group's clocks stand against true time and against their labels.
type places struct {
	// adrift is raised where some clock is skew.Clock.Adrift, and unplaced likewise.
	adrift, unplaced skyline.Skyline
	// early is the most that a reading is ahead of its label, and late the most that one is behind.
	early, late skyline.Skyline
	// claimsAhead and claimsBehind are how far from true time the reported offsets reach.
	claimsAhead, claimsBehind skyline.Skyline
	// slewing is raised where some clock is skew.Clock.Slewing, and unmeasured where one is not measured.
	slewing, unmeasured skyline.Skyline
}

func (p *places) skylines() []*skyline.Skyline {
	return []*skyline.Skyline{&p.adrift, &p.unplaced, &p.early, &p.late, &p.claimsAhead, &p.claimsBehind, &p.slewing, &p.unmeasured}
}

func (p *places) note(c *skew.Clock, from, to, epsilon int64) {
	if c.Adrift(epsilon) {
		p.adrift.Raise(from, to, 0)
	} else if c.Unplaced(epsilon) {
		p.unplaced.Raise(from, to, 0)
	}
	if c.Slewing {
		p.slewing.Raise(from, to, 0)
	}
	if !c.Measured() {
		p.unmeasured.Raise(from, to, 0)
	}
	for each := c; each != nil; each = each.Then() {
		if claim, reports := each.Reported(); reports {
			p.claimsAhead.Raise(from, to, claim.Hi)
			p.claimsBehind.Raise(from, to, -claim.Lo)
		}
	}
	p.early.Raise(from, to+1, c.Shift|grainOf(epsilon))
	p.late.Raise(from, to+1, -c.Shift|grainOf(epsilon))
}

func (p *places) forget(t int64) {
	for _, s := range p.skylines() {
		s.Forget(t)
	}
}

func (p *places) visit(c *serial.Codec) {
	for _, s := range p.skylines() {
		if c.Since(21) || s != &p.slewing && s != &p.unmeasured {
			s.Visit(c)
		}
	}
}
