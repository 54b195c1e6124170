package counts

import (
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
)

func (r *rule) Pending(visit func(member int32, label int64)) {
	unsearched, started, waits := r.unsearched(), r.main.front.Old > column.Dawn, false
	if !started {
		unsearched, _ = r.origin()
	}
	for m := range r.Everyone {
		waits = waits || !r.begun(m)
		if _, gone := r.left(m); started && !gone && r.begun(m) {
			// The time that the main pass went over without it is searched again when it comes, and needs every member.
			unsearched = min(unsearched, max(r.Marks[m].Old, r.Marks[m].Begin)-r.margin())
		}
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
