package detect

import (
	"math"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A member that the rule lists by name never leaves. Once it is sealed, each of its pairs is a gap for as long as the partner
// goes on. In a swamped group its guest lapses instead: it lists that gap as a trouble, and is published along with the living.

// mayLapse reports whether a guest that could be sealed quietly is such a one. No partner may be able to leave meanwhile,
// or a return could bring events from a time whose pairs nothing remembers.
func (d *Detector) mayLapse(g *guest) bool {
	return g.Rank > 0 && len(g.rule.group.Patterns) == 0 && d.swamped(g.rule.join)
}

func (d *Detector) lapse(g *guest) {
	g.endTrouble(g.label)
	g.addTrouble(verdict.Trouble{Range: event.Range{Lo: g.label, Hi: forever}, Reason: verdict.Gap})
	g.closeLast(d, newestEvent(g.track), false)
	g.lapsed = true
	g.stir(d)
}

// pace returns how far the lapsed guests are published: as far as the slowest that is running, or if none is, as any has come.
func (j *join) pace() int64 {
	slowest, newest := int64(forever), int64(math.MinInt64)
	for _, g := range j.guests {
		if newest = max(newest, g.label); g.begun && !g.lapsed && !g.track.Closed() {
			slowest = min(slowest, g.label)
		}
	}
	return min(slowest, newest)
}

// resumeListed lets a listed member's quiet pairs go on after an absence, which is a trouble like a crash. It reports whether they can.
func (d *Detector) resumeListed(g *guest, away absence) bool {
	if !g.lapsed {
		return !g.loose && !d.givenUp[g.track] && d.sumsUpDoubts(g.rule.join)
	}
	if !d.mayReturnToGap(g, away) || !g.track.At(away.pos).Has(track.Break) {
		return false
	}
	g.lapsed = false
	g.endTrouble(g.To)
	g.noteMissed(away, g.To, nil)
	return true
}

// loosenLapsed comes before a join closes, since only predicates leave a record of the time that they owe.
func (d *Detector) loosenLapsed(j *join) {
	for _, g := range j.guests {
		if g.lapsed {
			g.loosenInTurn(d)
		}
	}
}
