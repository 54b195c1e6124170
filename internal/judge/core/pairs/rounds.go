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
// The nodes then flush in step, so that this delays little. See journal/decisions/finding-candidates.md.

const (
	// There are no rounds unless nearly all members are within mostHeld of the newest.
	mostHeld = int64(150 * time.Millisecond)
	// roundPatience is how long the next round is waited for. It takes two ticks, since one may come at any moment.
	roundPatience = 100 * time.Millisecond
	// sampled is how many watermarks stand for all. One in stragglers is not waited for.
	sampled, stragglers = 128, 32
)

// rounds says how far a graph's marks may go.
type rounds struct {
	// level is that label, or Dusk. The next round begins once nearly all members have passed front, which nearly none had at beganAt.
	level, front int64
	beganAt      time.Duration
}

var noRounds = rounds{level: column.Dusk, front: column.Dawn}

func (r *rounds) visit(c *serial.Codec) {
	if c.Since(serial.Seventh) {
		serial.Ints(c, &r.level, &r.front, (*int64)(&r.beganAt))
	}
}

// planRound sets the level for this step.
func (g *graph) planRound() {
	if !g.Busy || g.Finished || g.Until < column.Dusk || g.Hold < column.Dusk {
		g.rounds = noRounds
		return
	}
	least, front := g.spread()
	switch {
	case least < g.Newest-mostHeld:
		g.rounds = noRounds
	case least > g.rounds.front:
		g.rounds = rounds{level: least, front: front, beganAt: g.Env.Now()}
	case g.Env.Now()-g.rounds.beganAt >= roundPatience:
		g.rounds.level = column.Dusk
	}
}

// spread returns the labels between which nearly all the live members' watermarks lie, or Dawn.
func (g *graph) spread() (least, most int64) {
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
		return column.Dawn, column.Dawn
	}
	slices.Sort(labels)
	few := len(labels) / stragglers
	return labels[few], labels[len(labels)-1-few]
}

// goal returns how far a member's mark may go before more is saved, or time passes.
func (g *graph) goal(m int32) int64 { return min(g.Watermark(m), g.rounds.level) }
