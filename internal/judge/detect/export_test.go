package detect

import "fmt"

// MissingPairs names the pairs of members whose coming events nothing would judge.
func (d *Detector) MissingPairs() (pairs []string) {
	for _, m := range d.missingPairs() {
		pairs = append(pairs, fmt.Sprint(m.rule.name, m.processes))
	}
	return pairs
}

// Overruns names the predicates that would go on for ever, though no rule calls for them.
func (d *Detector) Overruns() (names []string) {
	for _, p := range d.overruns() {
		names = append(names, fmt.Sprint(p.name.Rule, p.name.Processes))
	}
	return names
}

// HiddenLead is how much further back a group's search goes.
func (d *Detector) HiddenLead(since int64) int64 { return d.store.HiddenLead(since) }

// SumUpNoDoubts holds from the next Restore on.
func (c *Config) SumUpNoDoubts() { c.pairwise = true }

// Swamp holds from the next Restore on.
func (c *Config) Swamp() { c.swamped = true }

// MostPredicates is how many have existed at once, since the last Restore.
func (d *Detector) MostPredicates() int { return len(d.predicates) }
