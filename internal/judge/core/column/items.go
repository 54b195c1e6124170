package column

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/rules"
)

// items has, under a rule that needs two states to share an item, the hashes of each spell's. Every partner reads them.
type items struct {
	all []rules.Element
	// ends has one more number than there are spells, and begins with 0.
	ends []uint32
}

// classifyItems is classify for such a rule.
func (m *Matcher) classifyItems(p *Page, c *Classes) {
	if c.items == nil {
		c.items = &items{}
	}
	list := c.items
	if len(c.Of) == 0 {
		list.all, list.ends = list.all[:0], append(list.ends[:0], 0)
	}
	for i := len(c.Of); i < len(p.opens); i++ {
		class, elements := rules.Never, []rules.Element(nil)
		if !p.opens[i].gap() {
			class, elements = m.elements.Read(p.state(i))
		}
		c.Of, c.Wild = append(c.Of, class), c.Wild || class == rules.Wild
		if len(elements) > cap(list.all)-len(list.all) {
			// Long lists would otherwise be copied many times.
			list.all = slices.Grow(list.all, len(list.all)+len(elements))
		}
		list.all = append(list.all, elements...)
		list.ends = append(list.ends, uint32(len(list.all)))
	}
}

// Items returns those that one of the view's spells offers in either role. Its rule must have a rules.Sharing.
func (v *View) Items(spell int) []rules.Element {
	p, i := v.page(spell)
	list := p.Classes[v.slot].items
	return list.all[list.ends[i]:list.ends[i+1]]
}
