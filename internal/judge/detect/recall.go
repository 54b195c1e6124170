package detect

import (
	"math"

	"github.com/skewmon/skewmon/internal/judge/track"
)

// recallDoubts has each predicate take up the doubts that a new one would, since earlier judges ended some on too little evidence.
func (d *Detector) recallDoubts() {
	for j := range d.joins {
		for _, g := range j.guests {
			d.raiseDisputed(g)
		}
	}
	for p := range d.live {
		switch body := p.body.(type) {
		case *pair:
			body.recalled = false
		case *wide:
			body.shown.recalled = false
			for _, m := range body.members {
				m.ear.begun = m.ear.begun && m.track.Undisputed()
			}
		}
	}
}

// raiseDisputed makes predicates of a guest's quiet pairs with those whose messages have reached it early.
func (d *Detector) raiseDisputed(g *guest) {
	j, senders := g.rule.join, map[string]bool{}
	g.track.Disputes(g.track.After(0), g.rule.epsilon, func(early track.Dispute) { senders[early.Sent.Process] = true })
	if len(senders) == 0 {
		return
	}
	j.partners(g, func(other *guest) {
		if senders[other.Name] && quiet(g, other) && j.owns(g, other) && !j.full() {
			d.raise(g, other, math.MinInt64)
		}
	})
}
