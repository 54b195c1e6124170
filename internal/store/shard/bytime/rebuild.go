package bytime

import "github.com/skewmon/skewmon/internal/model/past"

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
