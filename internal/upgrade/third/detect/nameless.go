package detect

import (
	"fmt"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// DoubtNameless publishes a gap for a rule's members that another shard forgot before they were copied.
func (d *Detector) DoubtNameless(rule string, home, here int, time event.Range) {
	for _, r := range d.rules {
		if r.name == rule && !r.elsewhere {
			d.config.Emit(&verdict.Verdict{
				Predicate: d.newName(r, fmt.Sprintf("%s/via/shard-%d-to-%d", rule, home, here), []string{"*"}),
				Status:    verdict.Uncertain, Reason: verdict.Gap, From: time.Lo, To: time.Hi, Ended: true,
				Message: fmt.Sprintf("the disk budget made shard %d forget processes that may not have been judged with those of shard %d", home, here),
			})
		}
	}
}
