package detect

import (
	"sync"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// CountEvaluations counts those of the rules that pay for each.
func (d *Detector) CountEvaluations() *int {
	var mu sync.Mutex
	count := new(int)
	for _, r := range d.rules {
		if price := r.matcher.Pricer; price != nil {
			r.matcher.Pricer = func(s event.State) (rules.Class, int) {
				mu.Lock()
				*count++
				mu.Unlock()
				return price(s)
			}
		}
	}
	return count
}
