package rules

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Alike returns a test of whether two states agree in all that the rule reads. It is safe for concurrent use.
func (r *Rule) Alike() func(a, b event.State) bool {
	c, _ := r.condition()
	l := lowering{edge: new([]value)}
	if c == nil || r.Sum != "" || l.readsWhole(c.tree) {
		return event.State.Equal
	}
	read := func(s event.State, fields []event.Field) []event.Field {
		for f := range s.Fields() {
			if slices.Contains(l.fields, f.Name) {
				fields = append(fields, f)
			}
		}
		return fields
	}
	return func(a, b event.State) bool {
		var x, y [4]event.Field
		return a.Equal(b) || slices.Equal(read(a, x[:0]), read(b, y[:0]))
	}
}
