package detect

import (
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// PublishLost says that some of a shard's predicates were not judged in a time, and that which they were is no longer known.
func (d *Detector) PublishLost(shard int, time event.Range, why string) {
	of := &rule{terms: terms{epsilon: int64(d.config.Rules.Epsilon)}}
	d.config.Emit(&verdict.Verdict{
		Predicate: d.newName(of, verdict.LostRule(shard, uint64(d.nextID)), []string{verdict.Anything}),
		Status:    verdict.Uncertain, Reason: verdict.Gap, From: time.Lo, To: time.Hi, Ended: true, Message: why,
	})
}

// SkipLostRules ends every rule at one date, for a time whose own rules are lost. No others may judge it.
// The caller then sets the next.
func (d *Detector) SkipLostRules(shard int, from int64, next *rules.Set, until int64) {
	if from = max(from, d.Floor()); from >= until {
		return
	}
	d.SetRules(next.Settings(), from)
	d.PublishLost(shard, event.Range{Lo: from, Hi: until}, "the shard missed the rules of this time, and they are no longer kept")
}
