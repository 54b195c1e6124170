package detect

import (
	"fmt"
	"math"
	"time"

	"github.com/skewmon/skewmon/internal/judge/track"
	fates "github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/model/event"
)

// ErrTooOld is package admission's.
var ErrTooOld = fates.ErrTooOld

// refuseForgotten answers a frame that is, or may be, from a process that was forgotten.
func (d *Detector) refuseForgotten(f *event.Frame) (_ track.Result, refused bool) {
	last, begun := d.Process(f.Process)
	r := track.Result{Incarnation: last.Incarnation, NextSeq: last.NextSeq}
	switch {
	case begun:
		return r, false
	case d.config.Copied != nil && d.config.Copied(f.Process):
		// Its home has vouched for it. What may have been judged here is passed over when it joins.
		r.Status = track.Duplicate
		return r, last.Sealed && (f.Incarnation < last.Incarnation || f.Incarnation == last.Incarnation && f.Seq < last.NextSeq)
	case last.Sealed:
		r.Status = track.Sealed
		return r, f.Incarnation <= last.Incarnation
	}
	until := d.judgedUntil(f.Process)
	if until == math.MinInt64 || f.Seq != 1 || d.lenient() {
		return r, false
	}
	if label, ok := track.FirstLabel(f); !ok || label >= until {
		return r, false
	}
	r.Status, r.Err = track.Malformed, fmt.Errorf(
		"its first event is from before %s. Names that left by then are forgotten, so %w",
		time.Unix(0, until).UTC().Format(time.RFC3339), ErrTooOld)
	return r, true
}
