package core

import (
	"math/bits"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// A step waits for all its rules, so each must keep its part short. Work is counted and never timed, so that
// replicas agree. Costs are estimates, in nanoseconds.
const stepCost = int64(20 * time.Millisecond)

// Short steps are not enough, since one follows each entry of the log. So a rule pays for those from what its members' events
// and the passing time earn it, and sits them out while it is in debt. A step that follows neither is the caller's spare time, and is free.
const (
	eventEarns = int64(4 * time.Microsecond)
	timeShares = 20
	mostCredit = 2 * stepCost
)

// budget slows a costly rule, so that it takes many short steps and the others have their turns between them.
type budget struct {
	// Each level halves the rule's windows. Those from sparingLevel on also halve how many members move in a step.
	level int
	// cursor is the member from which they are next chosen, and deferred has those that sit out this step.
	cursor   int32
	deferred []int32
	// spent is what this step has cost, and behind says that the last one left work.
	spent  int64
	behind bool
	// credit may be negative, and sitsOut says that this step goes without the rule for that.
	credit  int64
	sitsOut bool
	// caughtUp is when one last did not.
	caughtUp time.Duration
}

const (
	sparingLevel = 6
	lastLevel    = 20
)

// newBudget starts a costly condition slowly, since the first step cannot be taken back.
func newBudget(r *rules.Rule) budget {
	const ordinary = 2000
	return budget{credit: mostCredit, level: min(bits.Len(uint(r.NewMatcher().Cost()/ordinary)), lastLevel)}
}

func (b *budget) earn(amount int64) { b.credit = min(b.credit+amount, mostCredit) }

// ration sets how much of its work the rule may plan.
func (b *budget) ration(r *kernel.Roster) {
	r.Pace = kernel.Slice >> b.level
	if b.level <= sparingLevel || r.Over == rules.All {
		return
	}
	n, first := int32(len(r.Members)), b.cursor
	left := max(n>>(b.level-sparingLevel), 1)
	for i := range n {
		m := (first + i) % n
		switch {
		case !r.Behind.Has(m):
		case left > 0:
			left, b.cursor = left-1, m+1
		default:
			r.Behind.Remove(m)
			b.deferred = append(b.deferred, m)
		}
	}
}

// settle ends a step, and reports whether the rule can go further.
func (b *budget) settle(r *kernel.Roster, spare bool) bool {
	if !spare {
		b.credit -= b.spent
	}
	for _, m := range b.deferred {
		if !r.Vacant(m) {
			r.Behind.Add(m)
		}
	}
	b.behind, b.deferred = b.behind || r.Owes || len(b.deferred) > 0, b.deferred[:0]
	switch {
	case b.spent > stepCost:
		b.level = min(b.level+bits.Len64(uint64(b.spent/stepCost)), lastLevel)
	case b.spent < stepCost/4 && b.behind:
		b.level = max(b.level-1, 0)
	}
	if !b.behind {
		b.caughtUp = r.Env.Now()
	}
	b.spent = 0
	return b.behind
}
