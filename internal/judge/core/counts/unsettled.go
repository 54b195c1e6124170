package counts

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// unsettled has the main pass's uncertain time that touches a change of its members, under `for`.
// A late member may show that a stretch went on through it, though it was a member only on the other side of that change.
type unsettled struct {
	spans []event.Range
	// The newest of them is kept only if it touches one. changed is the label of the newest change.
	touches bool
	changed int64
}

// mostUnsettled bounds them through a silence in which the members keep changing. An older one stays a gap.
const mostUnsettled = 1024

// note takes a verdict of the main pass.
func (u *unsettled) note(v *verdict.Verdict) {
	if last := len(u.spans) - 1; v.Status == verdict.Uncertain && last >= 0 && v.From <= u.spans[last].Hi {
		u.spans[last].Hi = max(u.spans[last].Hi, v.To)
	} else if v.Status == verdict.Uncertain {
		if last >= 0 && !u.touches {
			u.spans = u.spans[:last]
		}
		u.spans = append(u.spans[max(len(u.spans)-mostUnsettled, 0):], event.Range{Lo: v.From, Hi: v.To})
		u.touches = v.From <= u.changed
	}
	if last := len(u.spans) - 1; v.Ended {
		u.touches, u.changed = u.touches || last >= 0 && v.To <= u.spans[last].Hi, v.To
	}
}

// expire lets go of the time before a label.
func (u *unsettled) expire(before int64) {
	u.spans = slices.DeleteFunc(u.spans, func(span event.Range) bool { return span.Hi < before })
}

// Unsettled implements timeline.Group.
func (c *court) Unsettled(label int64) bool {
	main := c.rule.main
	has := func(span event.Range) bool { return span.Lo <= label && label < span.Hi }
	return slices.ContainsFunc(c.rule.unsettled.spans, has) || main.first != nil && label >= main.line.Status(main.first).Published
}

func (u *unsettled) visit(c *serial.Codec) {
	serial.Slice(c, &u.spans, func(span *event.Range) { serial.Ints(c, &span.Lo, &span.Hi) })
	c.Bools(&u.touches)
	serial.Ints(c, &u.changed)
}
