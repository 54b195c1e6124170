package experiment

import (
	"slices"
	"sync"

	"github.com/skewmon/skewmon/internal/lab/measure"
)

// worstTrial drops the timelines of all trials but the one with the slowest run, which the report draws.
// Those of all would take gigabytes, and a live run cannot be played again.
type worstTrial struct {
	mu sync.Mutex
	// halfDone holds the trials of which one run has ended.
	halfDone map[int]bool
	runs     []measure.Result
}

// ended is told of a trial's pair of results, each time that one of them has been filled in.
func (w *worstTrial) ended(trial int, pair []measure.Result) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.halfDone[trial] = !w.halfDone[trial]; w.halfDone[trial] {
		return
	}
	slowest := func(runs []measure.Result) measure.Result { return slices.MaxFunc(runs, measure.BySlowness) }
	if w.runs == nil || measure.BySlowness(slowest(pair), slowest(w.runs)) > 0 {
		w.runs, pair = pair, w.runs
	}
	for i := range pair {
		pair[i].DropTimelines()
	}
}
