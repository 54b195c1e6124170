package detect

import (
	"time"

	"github.com/skewmon/skewmon/internal/judge/budget"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Verdicts can take many times the room of their events. A shard that is filling refuses more events, but
// it may have a backlog, of which nothing expires until it is judged. So the backlog's verdicts must shrink.

// Shortage says how little room there is for verdicts.
type Shortage uint8

// The shortages, from none to the worst.
const (
	Room Shortage = iota
	// LittleRoom folds the violations of a backlog.
	LittleRoom
	// NoRoom folds those of the present too. It makes a gap of a backlog's stretches under `for`, which cannot fold.
	NoRoom
)

const (
	// A predicate has a backlog where all its processes are leastBacklog further.
	leastBacklog = int64(time.Second)
	// A fold takes one of foldParts of the backlog, so that their number follows its logarithm.
	foldParts = 4
)

var noRoom = condition{status: verdict.Uncertain, reason: verdict.Gap, message: "the disk had no room for the verdicts of a backlog"}

// Ration sets the shortage, and about how many bytes of states one step may cite. No checkpoint holds either.
func (d *Detector) Ration(s Shortage, stepBytes int) {
	for i := range d.workers {
		d.workers[i].shortage, d.workers[i].bytesPerWork = s, max(stepBytes/(mostSpared*budget.Spare), 1)
	}
}

// backlog returns how far the processes are past a label, if the shortage is at least as given. Otherwise it is 0.
func (p *predicate) backlog(h *worker, least Shortage, label int64) int64 {
	if h.shortage < least || p.present(h) < label+leastBacklog {
		return 0
	}
	return p.present(h) - label
}

// foldsBacklog returns the length of the fold that a shortage calls for at a label, or 0.
func (p *predicate) foldsBacklog(h *worker, label int64) int64 {
	switch {
	case p.rule.duration.set:
		return 0
	case h.shortage == NoRoom:
		return max(p.backlog(h, NoRoom, label)/foldParts, longestFold)
	}
	return p.backlog(h, LittleRoom, label) / foldParts
}

// citingWork is what the size of some intervals adds to the work of publishing them.
func (h *worker) citingWork(intervals []verdict.Interval) int {
	bytes := 0
	for i := range intervals {
		bytes += len(intervals[i].State.Values)
	}
	if h.bytesPerWork == 0 || bytes < h.bytesPerWork {
		return 0
	}
	return bytes / h.bytesPerWork
}
