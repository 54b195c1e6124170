package detect

import (
	"math"

	"github.com/skewmon/skewmon/internal/model/event"
)

// A span ends after a second only in the present, where readers wait for it. A predicate that is
// catching up makes one span of each status, and publishes it as it arrives or the patrol comes by.

// presentLasts allows for a pair of a large group, which may run only once a round.
const presentLasts = 2 * longestSpan

// present is how far the running predicate's events let it go. It is worked out when first needed.
type present struct {
	label int64
	known bool
}

// inPresent reports whether a span that grows to a label is one of the present. It is
// not if it began in the past, or all of p's running processes are well beyond the label.
func (p *predicate) inPresent(h *worker, label int64) bool {
	return !p.overdue() && label+presentLasts >= p.present(h)
}

// notePast charges for going on to a label in the distant past. Each process then has a chunk
// to be read from History for every KeyTime at least, however few events that holds.
func (p *predicate) notePast(h *worker, label int64) {
	if label/event.KeyTime != p.at/event.KeyTime && label+event.KeyTime < p.present(h) {
		h.work += farWork
	}
}

func (p *predicate) present(h *worker) int64 {
	if !h.present.known {
		h.present = present{p.presentLabel(h), true}
	}
	return h.present.label
}

func (p *predicate) presentLabel(h *worker) int64 {
	slowest, furthest := int64(forever), int64(math.MinInt64)
	if w, all := p.body.(*wide); all {
		slowest = w.knownGroupTo(h)
	}
	for _, t := range p.body.tracks() {
		if absent(t) {
			continue
		}
		if furthest = max(furthest, t.Reached()); !t.Closed() {
			slowest = min(slowest, t.Reached())
		}
	}
	return min(slowest, furthest)
}

// overdue reports whether the unpublished span is as long as any in the present.
func (t *timeline) overdue() bool { return t.at-t.from >= longestSpan }
