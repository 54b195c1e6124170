package detect

import "fmt"

// KeepAwake makes the present rules stepwise, until the detector is restored.
func (d *Detector) KeepAwake() {
	for _, r := range d.rules {
		r.stepwise = true
	}
}

// Sleepers counts the pairs that sleep, and all predicates.
func (d *Detector) Sleepers() (asleep, all int) {
	for p := range d.live {
		all++
		if d.screen.Asleep(p.slot) {
			asleep++
		}
	}
	return asleep, all
}

// SleepersInFolds counts the pairs that sleep with a fold open, and all open folds.
func (d *Detector) SleepersInFolds() (asleep, all int) {
	for p := range d.live {
		if p.fold == nil {
			continue
		}
		all++
		if d.screen.Asleep(p.slot) {
			asleep++
		}
	}
	return asleep, all
}

// Tied counts the pairs that have lanes.
func (d *Detector) Tied() (count int) {
	for p := range d.live {
		if d.screen.Tied(p.slot) {
			count++
		}
	}
	return count
}

// Stop is the label that a predicate has come to, and whether it waits there for a relay.
type Stop struct {
	At          int64
	AwaitsRelay bool
}

// Stops returns that of each running predicate, by its rule and processes.
func (d *Detector) Stops() map[string]Stop {
	stops := map[string]Stop{}
	for p := range d.live {
		if !p.parked {
			stops[fmt.Sprint(p.name.Rule, p.name.Processes)] = Stop{p.body.unjudged(), p.awaitsRelay()}
		}
	}
	return stops
}
