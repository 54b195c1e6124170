package counts

import (
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
)

func (r *rule) Pending(visit func(member int32, label int64, waits bool)) {
	unsearched, started, awaited := r.unsearched(r.Everyone), r.main.front.Old > column.Dawn, int64(column.Dusk)
	if !started {
		unsearched, _ = r.origin()
	}
	for m := range r.Everyone {
		if !r.begun(m) {
			awaited = min(awaited, r.Members[m].Since)
		}
	}
	for m := range r.Everyone {
		if awaited < column.Dusk {
			visit(m, max(awaited, r.Members[m].Since), true)
		}
		if started || awaited == column.Dusk || r.Counts() {
			visit(m, max(unsearched, r.Members[m].Since), false)
		}
	}
}

func (r *rule) Lines(visit func(timeline.Status)) {
	for _, p := range r.passes() {
		if p.first != nil {
			visit(p.line.Status(p.first))
		}
	}
}
