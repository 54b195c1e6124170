package counts

import (
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/column"
)

// A large group's witnesses cite up to all of it, and near the limit every change makes one. So such a rule is in a storm
// once they cite as many intervals as a storm of pairs does. One search then stands for the candidates that follow it.
const (
	foldSpan = int64(100 * time.Millisecond)
	// citeTime is the share of a storm's time that one cited interval has.
	citeTime = int64(5 * time.Microsecond)
	// citeBytes is how much of a state counts as one interval more.
	citeBytes = 256
	// burst is how far ahead of that rate witnesses may run before they fold.
	burst = int64(300 * time.Millisecond)
)

// storm is a leaky bucket of cited intervals: the label at which it will be empty.
type storm int64

// note takes in a witness, and reports whether there is a storm.
func (s *storm) note(label int64, cites int) bool {
	level := min(max(int64(*s)-label, 0), 2*burst)
	*s = storm(label + level + citeTime*int64(cites))
	return level > burst
}

// weightOf returns as how many intervals of small states a witness counts.
func weightOf(intervals []*column.Interval) (cites int) {
	for _, x := range intervals {
		cites += 1 + len(x.State.Values)/citeBytes
	}
	return cites
}

// planFolds gives each candidate of a sheet the label at which the search would resume if it folded.
func planFolds(findings []finding, to int64) {
	last := 0
	for i := range findings {
		w, limit := &findings[i].Witness, findings[i].From+foldSpan
		for last+1 < len(findings) && findings[last+1].From <= limit {
			last++
		}
		w.resumes = findings[last].From
		if to <= limit {
			w.resumes = to
		}
	}
}
