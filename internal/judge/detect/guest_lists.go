package detect

import (
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/elements"
	"github.com/skewmon/skewmon/internal/judge/registry"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// guestLists has the elements of a guest's open interval, under a rule that needs a shared item.
type guestLists struct {
	// A registry has them as holdings, and a graph's guests compare them as sets.
	holdings registry.Holdings
	sorted   []rules.Element
}

// hold takes in the elements of the open interval, which e opened. The last one has been closed.
func (g *guest) hold(d *Detector, e track.At) {
	var sorted []rules.Element
	if g.open.Class != never {
		sorted = g.rule.elementsAfter(e)
	}
	j := g.rule.join
	if j.registry == nil {
		g.lists.sorted = sorted
		return
	}
	j.registry.Hold(&g.lists.holdings, &g.open, sorted, func(ended *registry.Interval, element rules.Element) {
		if !j.register(d, ended, element) {
			g.doubt(ended.End)
		}
	})
}

// elementsAfter returns those of the state in force after an event, in order.
func (r *rule) elementsAfter(e track.At) []rules.Element {
	if sorted := e.Elements(&r.matcher).Sorted(); sorted != nil {
		return sorted
	}
	reader := r.matcher.Sharing.Borrow()
	defer r.matcher.Sharing.Return(reader)
	_, found := reader.Read(e.State())
	return elements.SortedSet(found)
}

// shares reports whether the open intervals of two guests of a graph have what the rule needs them to share, if anything.
func (g *guest) shares(other *guest) bool {
	return g.lists == nil || elements.Overlap(g.lists.sorted, other.lists.sorted, g.rule.matcher.Sharing.Flip)
}

func (l *guestLists) visit(c *serial.Codec) {
	l.holdings.Visit(c)
	serial.Slice(c, &l.sorted, func(e *rules.Element) { serial.Ints(c, (*uint32)(e)) })
}
