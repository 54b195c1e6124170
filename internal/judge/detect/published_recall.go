package detect

import (
	"strings"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// RecallWitnesses follows the Restore of an earlier release's checkpoint, which does not say what was published.
// Without that a retrial would report it again. each must pass on the newest verdicts up to the checkpoint, in order.
func (d *Detector) RecallWitnesses(each func(emit func(*verdict.Verdict)) error) error {
	byName := map[string]*rule{}
	for _, r := range d.rules {
		if r.over == rules.All {
			byName[r.name] = r
		}
	}
	if len(byName) == 0 {
		return nil
	}
	// standing has the start of each predicate's newest verdict, if that is a violation which goes on.
	standing := map[uint32]int64{}
	err := each(func(v *verdict.Verdict) {
		name, _, _ := strings.Cut(v.Rule, "/via/")
		r := byName[name]
		if r == nil {
			return
		}
		if _, stood := standing[v.ID]; stood {
			r.published.prolong(v.ID, past.EndOfLast(v), false)
			delete(standing, v.ID)
		}
		// An earlier version of the rule may have had another condition.
		if len(v.Intervals) == 0 || v.From < r.since {
			return
		}
		mark := r.markOf(v)
		if mark.stands {
			standing[v.ID] = mark.from
		}
		// It stands only once its search is found below, which will end it.
		mark.to, mark.stands = max(mark.to, past.Extent(v).To), false
		r.published = newest(append(r.published, mark), mostPublished)
	})
	for p := range d.live {
		if from, stands := standing[p.name.ID]; stands {
			p.violatedFrom = from
			p.prolongWitness(p.frontier().ViolatedTo, true)
		}
	}
	return err
}
