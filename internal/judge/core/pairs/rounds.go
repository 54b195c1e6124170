package pairs

import (
	"math/bits"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/core/column"
)

// Nodes take turns to have their senders flush. So marks that follow each entry visit most edges twice in a flush,
// fetch every member's pages three times, and try candidates whose relays have yet to come.
// While violations are very many, they instead move together, once a flush, to the label that nearly all members have saved.
// The nodes then flush in step, so that this delays little. In a backlog, senders are saved further apart, and the marks keep to the slowest.
// See journal/decisions/finding-candidates.md.

const (
	// A minority is waited for while it lags by no more than shortLag. Where most members are apart too, it may lag by longLag.
	shortLag, longLag = int64(150 * time.Millisecond), int64(2 * time.Second)
	// longestRound is how far the level rises before the next begins, however far apart the members are.
	longestRound = int64(200 * time.Millisecond)
	// roundPatience is the least time for which the next round is waited for. It is two ticks, since one may come at any moment.
	roundPatience = 100 * time.Millisecond
	// sampled is how many watermarks stand for all. One in stragglers is not waited for.
	sampled, stragglers = 128, 32
)

// rounds says how far a graph's marks may go.
type rounds struct {
	// level is that label, or Dusk. Nearly no member had passed front when this round began. The next is waited for until dueAt.
	level, front int64
	dueAt        time.Duration
}

var noRounds = rounds{level: column.Dusk, front: column.Dawn}

func (r *rounds) visit(c *serial.Codec) {
	if c.Since(serial.Seventh) {
		serial.Ints(c, &r.level, &r.front, (*int64)(&r.dueAt))
	}
}

// planRound sets the level for this step.
func (g *graph) planRound() {
	r := &g.rounds
	if g.BusyUntil <= max(g.Newest-longLag, column.Dawn) || g.Finished || g.Until < column.Dusk || g.Hold < column.Dusk {
		*r = noRounds
		return
	}
	least, median, front := g.spread()
	switch lag := front - least; {
	case least == column.Dawn || least >= g.BusyUntil || lag > min(shortLag+4*min(front-median, longLag), longLag):
		*r = noRounds
	case least > r.front || least-longestRound > r.level:
		*r = rounds{level: least, front: front, dueAt: g.Env.Now() + max(time.Duration(lag), roundPatience)}
	case g.Env.Now() >= r.dueAt:
		r.level = column.Dusk
	}
}

// spread returns the labels between which nearly all the live members' watermarks lie, and their median. They are Dawn if there are none.
func (g *graph) spread() (least, median, most int64) {
	labels := make([]int64, 0, sampled)
	for i := range uint64(sampled) {
		// An even stride might meet only one node's senders.
		m, _ := bits.Mul64(i*0x9e3779b97f4a7c15, uint64(len(g.Members)))
		if len(g.Members) == 0 || g.Vacant(int32(m)) {
			continue
		}
		if process := g.Members[m].Process; g.Env.Watermark(process) > column.Dawn && !g.Env.Paused(process) {
			labels = append(labels, g.Env.Watermark(process))
		}
	}
	if len(labels) == 0 {
		return column.Dawn, column.Dawn, column.Dawn
	}
	slices.Sort(labels)
	few := len(labels) / stragglers
	return labels[few], labels[len(labels)/2], labels[len(labels)-1-few]
}

// goal returns how far a member's mark may go before more is saved, or time passes.
func (g *graph) goal(m int32) int64 { return min(g.Watermark(m), g.rounds.level) }

// Level implements kernel.Leveled.
func (g *graph) Level() int64 { return g.rounds.level }
