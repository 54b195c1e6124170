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
