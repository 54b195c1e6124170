package shard

import (
	"fmt"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/copying"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// Call says how far the rules would go, if the other shards had no more members for them, under a version of the rules.
// The roll is to be committed once all that those had saved by now has been copied.
func (m *Machine) Call() (call copying.Call, version uint64, needed bool) {
	call.Events = map[string]uint64{}
	m.lookAtCore(func(j *coreJudge) {
		version = m.Rules().Version
		for _, t := range j.terms() {
			if t.Unheard > column.Dawn {
				call.Events[keyOf(t)] = uint64(t.Unheard)
				// A rule with no size is seconds behind in any case.
				call.Urgent, call.Older = call.Urgent || t.Rule.Size > 0, call.Older || t.Until < column.Dusk
			}
			if t.Unheard == column.Dusk {
				call.Closes = max(call.Closes, t.Until)
			}
		}
	})
	return call, version, len(call.Events) > 0
}

// CloseTo returns the item that has the shard refuse the members of ended rules which begin before a label, or nil if it does.
func (m *Machine) CloseTo(label int64) (item *entry.Standing) {
	m.lookAtCore(func(j *coreJudge) {
		if min(label, j.present()) > j.closed {
			item = &entry.Standing{Until: min(label, j.present())}
		}
	})
	return item
}

// keyOf tells a rule from the other versions of its name, and from the keys of the earlier judge's rolls.
func keyOf(t core.Term) string { return fmt.Sprint(t.Rule.Name, "\x00", t.From) }

func (m *Machine) gathered(roll entry.Gathered) {
	if m.judge != nil {
		m.judge.heard(copying.Roll(roll))
	}
}

func (j *coreJudge) heard(roll copying.Roll) {
	var heard []core.Term
	for _, t := range j.terms() {
		if label, called := roll.Events[keyOf(t)]; called {
			t.Unheard = int64(label)
			heard = append(heard, t)
		}
	}
	j.engine.Heard(heard)
}
