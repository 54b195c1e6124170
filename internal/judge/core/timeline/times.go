package timeline

import (
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Times is a few ranges of labels that do not touch, in any order.
type Times []event.Range

// End returns that of the range which has a label, or else Dawn.
func (t Times) End(label int64) int64 {
	for _, r := range t {
		if r.Lo <= label && label < r.Hi {
			return r.Hi
		}
	}
	return column.Dawn
}

// Has reports whether one of them has a label.
func (t Times) Has(label int64) bool { return t.End(label) > column.Dawn }
