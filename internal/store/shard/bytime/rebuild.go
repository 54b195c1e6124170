package bytime

import (
	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/model/past"
)

// An earlier release had no index, so a new one follows the verdicts that it has kept.

// Ancestor stands for whichever shard decided the verdicts that another has inherited.
const Ancestor = -1

// SkipExpired starts a new index at the oldest verdict that is kept, and follows the log up to an ordinal. Nothing tells how far
// the expired verdicts reached. It is taken to be as far as those do, or if there are none, to a time that all is decided by.
func (x *Index) SkipExpired(upTo uint64, decided int64) error {
	expired, _ := x.log.Bounds()
	if expired == 0 {
		return nil
	}
	x.open.Run, x.reader = Run{expired, expired}, x.log.NewReader(expired, nil, nil)
	err := x.Follow(upTo)
	if !x.covered.Empty() {
		decided = x.covered.To
	}
	x.covered = past.Between(past.Earliest, decided)
	x.totals[minutes].lost = x.covered
	x.Mark()
	return err
}

// Reconcile makes the open stretches those of the judge, once an earlier release's verdicts have been followed.
//
// A violation may have outlived its verdict. And the first release ended a predicate at a change of rules with no last
// span. That was in the period changed. The verdicts up to ordinal inherited are an ancestor's, which ends their stretches.
// Those of the pairs that have moved to a child stay open. See Severed.
func (x *Index) Reconcile(frontiers []detect.Frontier, changed past.Period, inherited uint64, moved func(rule string, processes []string) bool) {
	expired, _ := x.log.Bounds()
	running := map[string]bool{}
	for _, f := range frontiers {
		key := string(appendKey(nil, f.Rule, f.Processes))
		if running[key] = true; f.Ongoing && expired > 0 && x.byKey[key] == nil {
			rest := past.Between(min(x.Expired().To, f.ViolatedTo), past.Latest)
			x.enter(key).open = stretch{Period: past.Period{From: rest.From}, ordinal: expired, possible: rest, unknown: true}
		}
	}
	for _, p := range x.predicates {
		if running[p.key] || p.open.ordinal <= inherited || p.open.From >= changed.To || moved(parseKey(p.key)) {
			continue
		}
		ended := p.open.until(changed.To)
		ended.proven, p.open = ended.proven && changed.Empty(), stretch{}
		ended.count(&counter{x, p})
		x.long.add(x.spool, p.key, ended.extent(), ended.append)
	}
}

// Severed returns the time of which it cannot give the whole past of the pairs that have moved to a child. Their violations
// that stood at the split end at the child's first verdicts.
func (x *Index) Severed(moved func(rule string, processes []string) bool) (severed past.Period) {
	for _, p := range x.predicates {
		if p.open.ordinal != 0 && moved(parseKey(p.key)) {
			severed = severed.Join(past.Between(min(p.open.From, p.open.extent().From), past.Latest))
		}
	}
	return severed
}
