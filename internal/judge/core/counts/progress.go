package counts

import (
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
)

func (r *rule) Pending(visit func(member int32, label int64)) {
	unsearched, started, waits := r.unsearched(r.Everyone), r.main.front.Old > column.Dawn, false
	if !started {
		unsearched, _ = r.origin()
	}
	for m := range r.Everyone {
		waits = waits || !r.begun(m)
	}
	for m := range r.Everyone {
		if waits {
			visit(m, column.Dawn)
		}
		if started || !waits || r.Counts() {
			visit(m, unsearched)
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
