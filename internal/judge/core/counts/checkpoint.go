package counts

import (
	"maps"
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
)

func (r *wideRule) Visit(c *serial.Codec) {
	r.Roster.Visit(c)
	r.front.Visit(c)
	serial.Ints(c, &r.declared)
	r.saveDocket(c, &r.main)
	debtors := slices.Sorted(maps.Keys(r.debts))
	serial.Slice(c, &debtors, func(m *int32) {
		if serial.Ints(c, m); c.Reading() {
			r.debts[*m] = r.newDebt(*m)
		}
		r.saveDocket(c, r.debts[*m])
	})
}

func (r *wideRule) saveDocket(c *serial.Codec, d *docket) {
	spell := func(x *cited) {
		serial.Ints(c, &x.member)
		serial.Ints(c, &x.spell)
	}
	save := func(w *witness) {
		spell(&w.anchor)
		serial.Ints(c, &w.debtor)
		serial.Ints(c, &w.reach)
		serial.Slice(c, &w.cut, spell)
		serial.Slice(c, &w.skews, func(ranges *[]event.Range) {
			serial.Slice(c, ranges, func(r *event.Range) { serial.Ints(c, &r.Lo, &r.Hi) })
		})
	}
	save(&d.proven)
	save(&d.late)
	d.line.Visit(c, r.Env.Reader(), d.predicate, save)
}
