package track

import (
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

const (
	// A process is absent, and not merely late, if it has saved nothing for absentAfter.
	absentAfter = time.Second
	mostAbsent  = 256
)

// Present reports whether the process has saved events lately. t may be nil.
func (t *Track) Present() bool { return t != nil && t.count > 0 && t.Silence() < absentAfter }

func (w *Walker) noteAbsent(t *Track, s event.Stamp) {
	if len(w.absent) < mostAbsent && !t.Present() {
		w.absent = append(w.absent, s)
	}
}

// Absent returns stamps of absent processes that the last Pending walk met.
// A walk through a hub may lack hundreds, which are best fetched together.
func (w *Walker) Absent() []event.Stamp {
	return append([]event.Stamp(nil), w.lacked...)
}

// LastReached returns the number of the newest walk that came to the process's newest
// events, or 0 if none has.
func (w *Walker) LastReached(t *Track) uint64 {
	if len(t.runs) == 0 || int(t.runs[len(t.runs)-1].id) >= len(w.covered) {
		return 0
	}
	return w.covered[t.runs[len(t.runs)-1].id].serial
}
