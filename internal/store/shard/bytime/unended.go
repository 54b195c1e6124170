package bytime

import (
	"cmp"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Unended returns the ordinals of the kept violations that may last to a time, for all that the saved verdicts say.
// It adds to Lasting where the judge's later verdicts and its frontiers cannot be trusted.
func (v *View) Unended(saved uint64, at int64) (ordinals []uint64, err error) {
	// Only in this time can an unsaved verdict have ended a stretch.
	var doubted past.Period
	r := v.index.log.NewReader(max(saved, v.expired), nil, nil)
	for more := saved < v.Last; more && err == nil; {
		more, err = r.Replay(v.Last, func(next *verdict.Verdict) {
			doubted = doubted.Join(past.Between(next.From-longStretch, past.Latest))
		}, nil)
		err = cmp.Or(err, v.Pace())
	}
	open := map[identity]stretch{}
	begin := func(key string, s stretch) {
		if id := identityOf(key); s.ordinal <= saved && s.ordinal > open[id].ordinal && !s.relieved {
			open[id] = s
		}
	}
	for _, p := range v.index.predicates {
		begin(p.key, p.open)
	}
	err = cmp.Or(err, v.eachLong(doubted, begin), v.read(doubted, func(next *verdict.Verdict, ordinal uint64) {
		id := identity(appendIdentity(nil, next.Rule, next.Processes))
		if s := open[id]; s.ordinal < ordinal && ordinal <= saved {
			s.follow(next, ordinal, past.Late(next), new(stretch))
			open[id] = s
		}
	}))
	for id, s := range open {
		if s.ordinal > v.expired && s.From <= at && at < s.possible.To && v.counts(string(id), s.ordinal) {
			ordinals = append(ordinals, s.ordinal)
		}
	}
	return ordinals, err
}
