package counts

import (
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
)

func (r *rule) Pending(visit func(member int32, label int64)) {
	unsearched := r.unsearched()
	if r.main.front.Old == column.Dawn {
		unsearched, _ = r.origin()
	}
	for m := range r.Everyone {
		if !r.begun(m) {
			unsearched = min(unsearched, r.Env.Expired())
		}
		if _, gone := r.left(m); !gone && r.begun(m) && r.main.front.Old > column.Dawn {
			// The time that the main pass went over without it is searched again when it comes, and needs every member.
			unsearched = min(unsearched, max(r.Marks[m].Old, r.Marks[m].Begin)-r.margin())
		}
	}
	for m := range r.Everyone {
		visit(m, unsearched)
	}
}

func (r *rule) Lines(visit func(timeline.Status)) {
	for _, p := range r.passes() {
		if p.first != nil {
			visit(p.line.Status(p.first))
		}
	}
}
