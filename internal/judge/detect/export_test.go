package detect

import "fmt"

// MissingPairs names the pairs of members whose coming events nothing would judge.
func (d *Detector) MissingPairs() (pairs []string) {
	for _, m := range d.missingPairs() {
		pairs = append(pairs, fmt.Sprint(m.rule.name, m.processes))
	}
	return pairs
}
