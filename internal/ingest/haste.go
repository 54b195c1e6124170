package ingest

import (
	"slices"
	"time"
)

const (
	// Haste may use mostHaste times the pacer's budget, from intervals up to hasteFrom.
	mostHaste = 3.5
	hasteFrom = 20 * time.Millisecond
	// An interval is left after retreatAfter windows in a row in which it was overrun.
	retreatAfter = 2
	// A shorter one is tried after some windows in a row in which it would have done.
	// Their number doubles with each retreat, and halves every forgiveAfter without one.
	leastProof, mostProof = 2, 128
	forgiveAfter          = 50
)

// hasteSteps are the intervals that haste may choose.
var hasteSteps = []time.Duration{
	3 * time.Millisecond, 4 * time.Millisecond, 5 * time.Millisecond, 7 * time.Millisecond,
	10 * time.Millisecond, 15 * time.Millisecond, hasteFrom,
}

// haste finds how far the pacer's interval, which any machine can afford, may be
// shortened. If one flush is applied before the next comes, nothing queues,
// whether the limit is the cores, the disk or the network.
type haste struct {
	// wish is the shortest interval that the node is willing to have.
	wish time.Duration
	// These count windows: those in a row that were overrun or roomy, and those since doubt last changed.
	overrun, roomy, held int
	// doubt is how often leastProof is doubled.
	doubt int
}

// window is what the pacer measured at one interval.
type window struct {
	interval time.Duration
	// load is the share of the budget used, and busy that of the detectors' time.
	load, busy float64
	// overrun says that most frames found their process's previous one unsettled.
	overrun bool
	// commit is how long frames took to be applied, or 0 if that is unknown.
	commit time.Duration
}

// observe makes a wish. hastened says that the window's interval was below the pacer's.
func (h *haste) observe(w window, hastened bool) {
	if h.held++; h.held >= forgiveAfter {
		h.held, h.doubt = 0, max(h.doubt-1, 0)
	}
	at, _ := slices.BinarySearch(hasteSteps, w.interval)
	h.overrun = streak(h.overrun, hastened && (w.overrun || w.commit > w.interval || w.busy > tooBusy || w.load > mostHaste))
	h.roomy = streak(h.roomy, at > 0 && w.busy < roomyBelow && w.allows(hasteSteps[at-1]))
	switch h.wish = w.interval; {
	case h.overrun >= retreatAfter:
		if h.wish, h.overrun, h.held = hasteSteps[at+1], 0, 0; leastProof<<h.doubt < mostProof {
			h.doubt++
		}
	case h.roomy >= leastProof<<h.doubt:
		// It skips steps if the detectors could take them even were all their work by the frame.
		for at--; at > 0 && w.allows(hasteSteps[at-1]) && w.busy*float64(w.interval) < tooBusy*float64(hasteSteps[at-1]); {
			at--
		}
		h.wish = hasteSteps[at]
	}
}

func (w *window) allows(shorter time.Duration) bool {
	return !w.overrun && 0 < w.commit && w.commit < shorter*9/10 && w.load*float64(w.interval) < 0.9*mostHaste*float64(shorter)
}

func streak(count int, goesOn bool) int {
	if goesOn {
		return count + 1
	}
	return 0
}
