package detect

import (
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/track"
)

// contest is a time in which two live processes held one name. A trace, or a copy that
// catches up, may bring several before any is judged, so each leads to the next.
type contest struct {
	from, to int64
	process  string
	next     *contest
}

// contest keeps the time between two labels from being called clear.
func (t *timeline) contest(process string, from, to int64) {
	for t.begun && t.held == nil && t.contested != nil && t.contested.to <= t.at {
		t.contested = t.contested.next
	}
	place := &t.contested
	for *place != nil && (*place).to < from {
		place = &(*place).next
	}
	later := *place
	for ; later != nil && later.from <= to; later = later.next {
		from, to = min(from, later.from), max(to, later.to)
	}
	*place = &contest{from, to, process, later}
}

// recallContests tells a predicate that is new to a process of the contests for its name that it has yet to pass.
func (d *Detector) recallContests(p *predicate, t *track.Track) {
	for _, k := range d.watchersOf(t).contests {
		if !p.begun || k.Hi > p.at {
			p.contest(t.Name, k.Lo, k.Hi)
		}
	}
}

func (k *contest) visit(c *serial.Codec) {
	serial.Ints(c, &k.from, &k.to)
	c.String(&k.process)
	serial.Optional(c, &k.next, func(next *contest) { next.visit(c) })
}
