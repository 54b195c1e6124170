package trial

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/cause"
	"github.com/skewmon/skewmon/internal/judge/core/column"
)

// A candidate waits seconds for a relay that is cut off, and so do those behind it. By then their pages have left memory,
// and to walk again would read everyone's back. So a pair's result is kept, once nothing but that relay can change it.

// absentAfter is how far a relay must be behind a pair to be taken for cut off. A backlog's senders are up to a frame apart.
const absentAfter = int64(600 * time.Millisecond)

// Resume is Try for two intervals, given the result that they last had.
func (j *Judge) Resume(last Result, x, y *column.Interval) Result {
	// No walk goes on through such a relay's saved events, since they are older than all four ends.
	absent := func(n cause.Need) bool {
		return !n.Met() && n.Stream.NewestHLC().L < min(x.Open.HLC.L, y.Open.HLC.L)-absentAfter
	}
	if last.Firm && (last.Need.Stream == nil || absent(last.Need)) {
		return last
	}
	j.lacks, j.notesLacks = j.lacks[:0], true
	r := j.Try(x, y)
	j.notesLacks = false
	if r.Firm = r.Need.Stream == nil; r.Firm || j.Walker.Elsewhere != nil || !absent(r.Need) {
		return r
	}
	for _, v := range [...]*column.Interval{x, y} {
		if !v.Closed {
			j.lacks = append(j.lacks, next(v))
		}
	}
	r.Firm = !slices.ContainsFunc(j.lacks, func(n cause.Need) bool { return n.Stream != r.Need.Stream })
	if timely := slices.IndexFunc(j.lacks, func(n cause.Need) bool { return !n.Met() && !absent(n) }); timely >= 0 {
		// It is tried again when that comes, while its pages are at hand.
		r.Sooner = j.lacks[timely]
	}
	return r
}

// precedes is the walker's PrecedesSince.
func (j *Judge) precedes(e, f *column.Point, since int64) (yes bool, missing cause.Need) {
	if yes, missing = j.Walker.PrecedesSince(e, f, since); j.notesLacks && missing.Stream != nil {
		j.lacks = j.Walker.AppendLacks(j.lacks)
	}
	j.Note(Lack{missing, since > column.Dawn})
	return yes, missing
}
