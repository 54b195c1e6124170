package detect

import (
	"github.com/skewmon/skewmon/internal/judge/registry"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// register keeps a closed interval, and reports whether it could.
func (j *join) register(d *Detector, s *registry.Interval, e rules.Element) bool {
	if j.registry.NeedsClearing(s) {
		j.clearRegistry(d)
	}
	return j.registry.Add(s, e)
}

// fileClosed keeps the guest's interval that has just closed, and reports whether it could.
func (g *guest) fileClosed(d *Detector) bool {
	j := g.rule.join
	park := func() bool { return !g.loose && !g.pending && j.registry.Park(&g.open, len(j.guests)) }
	// To register one that is far ahead goes over all guests, and may make room to park it.
	return park() || j.register(d, &g.open, 0) || park()
}

// clearRegistry tells the registry how far the guests have come.
func (j *join) clearRegistry(d *Detector) {
	n := len(j.guests)
	all, running := make([]int64, 0, n), make([]int64, 0, n+1)
	live := 0
	for _, each := range j.guests {
		all = append(all, each.position())
		if !each.deferred && (!each.begun || each.track.Closed()) {
			continue
		}
		running = append(running, each.position())
		// However many have died, they do not hold the front back.
		if each.deferred || each.clocks.Open || !d.config.Trace && each.track.Silence() < longSilence {
			live++
		}
	}
	j.registry.Clear(all, running, live, j.rule.reach())
}

// filingShift moves each of two groups' classes apart in the registry. Otherwise ten thousand readers
// in one state would all meet each other, only to find that they make no pair.
var filingShift = [...]int{rules.RoleA: 10_007, rules.RoleB: 20_011, rules.RoleA | rules.RoleB: 0}

func filedAs(role rules.Role, class uint16) uint16 {
	if class == never || class == wild {
		return class
	}
	return uint16(rules.Class(class).Aside(filingShift[role]))
}

// meetPartners is Registry.Meet for one of the guest's intervals, among the roles that it pairs with.
func (g *guest) meetPartners(index *registry.Registry, s *registry.Interval, found func(*registry.Interval)) (unseen int64) {
	r, own := g.rule, g.role
	unseen = index.Dropped()
	for _, other := range [...]rules.Role{rules.RoleA, rules.RoleB, rules.RoleA | rules.RoleB} {
		if own|other == rules.RoleA|rules.RoleB && (other == own || r.pairing.groups != nil) {
			sought := *s
			if own != other {
				sought.Class = uint16(rules.Class(sought.Class).Aside(filingShift[other] - filingShift[own]))
			}
			unseen = max(unseen, index.Meet(&sought, r.near, r.reach(), r.refute, found))
		}
	}
	return unseen
}

// refileBands follows the checkpoint of a release that classed states by an equality alone, where a distance stood beside it.
// The open intervals get their new classes. The closed ones are read again if they are needed.
func (j *join) refileBands() {
	if j.registry != nil {
		j.registry.DropClosed()
	}
	for _, g := range j.guests {
		if g.begun && g.open.Class != never {
			g.unshelveOpen()
			g.open.Class = filedAs(g.role, g.track.At(g.absorbed-1).Class(&j.rule.matcher))
			g.shelveOpen()
		}
	}
}
