package registry

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
)

// After an outage, a few processes may come back long before the rest. In the ring, their intervals would keep all that
// the rest then bring from being dropped. So they wait among the open ones, until the front comes near.

// aheadEach is how many may wait, for each process. Every look at their class goes through them.
const aheadEach = 4

// longestLead keeps a clock that is far in the future from taking up that room for good.
const longestLead = int64(10 * time.Minute)

type parked struct {
	Interval
	node Node
}

// Park keeps a closed interval under its class if it is FarAhead, and a group of so many has room. It reports whether it did.
func (g *Registry) Park(s *Interval, processes int) bool {
	if !g.FarAhead(s.End) || s.End-longestLead > g.front || len(g.ahead) >= aheadEach*processes {
		return false
	}
	g.park(s)
	return true
}

func (g *Registry) park(s *Interval) {
	p := &parked{Interval: *s}
	g.AddOpen(&p.node, &p.Interval)
	g.ahead = append(g.ahead, p)
}

// unpark moves those to the ring that end by a label.
func (g *Registry) unpark(label int64) {
	g.ahead = slices.DeleteFunc(g.ahead, func(p *parked) bool {
		if p.End > label {
			return false
		}
		g.RemoveOpen(&p.node)
		g.push(&p.Interval, 0)
		return true
	})
}

func (g *Registry) visitAhead(c *serial.Codec, tracks int) {
	var last Interval
	for i := range c.Len(len(g.ahead)) {
		var s Interval
		if !c.Reading() {
			s = g.ahead[i].Interval
		}
		if s.Visit(c, tracks, &last); c.Reading() {
			g.park(&s)
		}
		last = s
	}
}
