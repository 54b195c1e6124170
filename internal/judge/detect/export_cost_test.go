package detect

import (
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// CountEvaluations counts those of the rules that pay for each.
func (d *Detector) CountEvaluations() *int {
	count := new(int)
	for _, r := range d.rules {
		if price := r.matcher.Pricer; price != nil {
			r.matcher.Pricer = func(s event.State) (rules.Class, int) {
				*count++
				return price(s)
			}
		}
	}
	return count
}
