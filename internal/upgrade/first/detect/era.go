package detect

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/upgrade/first/track"
)

const (
	// An era lasts at least eraLength. A poor measurement makes pairs read its era's events.
	eraLength = longestSpan / 4
	// Eras are kept for eraMemory. A pair is visited more often.
	eraMemory = 3 * longestSpan
)

// eras sum up a process's recent clocks, oldest first.
type eras []era

// era sums up the clocks from one event, at label since, to the first of the next era.
type era struct {
	since int64
	hull  track.Hull
	// shift holds their readings minus their labels.
	shift event.Range
}

func (e *era) join(o *era) {
	e.hull.Join(&o.hull)
	e.shift = event.Range{Lo: min(e.shift.Lo, o.shift.Lo), Hi: max(e.shift.Hi, o.shift.Hi)}
}

// agree is like Hull.Agree. It also requires that near readings have near labels, which
// fails when the cluster's wall time steps, since processes learn of that one by one.
func (e *era) agree(o *era, epsilon int64) (track.Agreement, bool) {
	agreement, ok := e.hull.Agree(&o.hull, epsilon)
	return agreement, ok && max(e.shift.Hi-o.shift.Lo, o.shift.Hi-e.shift.Lo) <= 2*epsilon
}

// note takes in the first event on a clock. With afresh, earlier events were not seen.
func (s *eras) note(e track.At, afresh bool) {
	now := era{e.Label(), track.HullOf(e.Clock()), event.Range{Lo: e.Clock().Shift, Hi: e.Clock().Shift}}
	if afresh || len(*s) == 0 {
		*s = eras{now}
		return
	}
	last := &(*s)[len(*s)-1]
	if last.join(&now); now.since-last.since > eraLength {
		*s = append(*s, now)
		*s = slices.Delete(*s, 0, max(s.before(now.since-eraMemory), 0))
	}
}

// before returns the index of the last era that began before a label, or -1.
func (s eras) before(label int64) int {
	i := len(s) - 1
	for i >= 0 && s[i].since >= label {
		i--
	}
	return i
}

// end returns the label at which era i ends.
func (s eras) end(i int) int64 {
	if i+1 == len(s) {
		return math.MaxInt64
	}
	return s[i+1].since
}

// agreeUntil returns how far from one label towards another all the clocks of two processes
// agree, and how well.
func agreeUntil(a, b eras, from, to, epsilon int64) (until int64, agreement track.Agreement) {
	i, j := a.before(from), b.before(from)
	if until = from; i < 0 || j < 0 {
		return until, agreement
	}
	for x, y := a[i], b[j]; ; {
		longer, ok := x.agree(&y, epsilon)
		if !ok {
			return until, agreement
		}
		switch until, agreement = min(a.end(i), b.end(j), to), longer; until {
		case to:
			return until, agreement
		case a.end(i):
			i++
			x.join(&a[i])
		default:
			j++
			y.join(&b[j])
		}
	}
}

func (s *eras) visit(c *serial.Codec) {
	serial.Slice(c, (*[]era)(s), func(e *era) {
		serial.Ints(c, &e.since, &e.shift.Lo, &e.shift.Hi)
		e.hull.Visit(c)
	})
}
