package track

import (
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
)

// unshown sums a measured clock's small steps, while its measurements are too wide to show where those
// have put it. Each is excused as it comes, but their sum counts against whatever epsilon is in force.
type unshown struct {
	sum int64
	// from is the middle of the clock's home without them.
	from int64
}

func (u *unshown) add(by int64, home event.Range) {
	if u.sum == 0 {
		u.from = home.Mid()
	}
	u.sum = clampOffset(u.sum + by)
}

func (u *unshown) counts(epsilon int64) bool { return abs(u.sum) > epsilon }

// undoneBy reports whether a measurement has the clock back where it was without the steps.
func (u *unshown) undoneBy(r event.Range, epsilon int64) bool {
	return u.sum != 0 && abs(r.Mid()-u.from) <= epsilon/2
}

// measure keeps as much of the steps as a measurement leaves standing and cannot show by itself.
func (u *unshown) measure(r, home event.Range, usual, epsilon int64) {
	// Any more that its home has moved is the drift of the cluster's time.
	u.from = min(max(u.from, home.Mid()-max(u.sum, 0)), home.Mid()-min(u.sum, 0))
	// A delay moves each end outwards, so it cannot make the steps seem undone.
	switch {
	case r.Width() <= abs(u.sum)/2:
		u.sum = 0
	case !u.counts(epsilon):
	case narrow(r, epsilon) && abs(r.Mid()) <= epsilon/2:
		u.sum = 0
	case u.sum > 0:
		u.sum = min(u.sum, max(r.Hi-usual/2-u.from, 0))
	default:
		u.sum = max(u.sum, min(r.Lo+usual/2-u.from, 0))
	}
}

func (u *unshown) visit(c *serial.Codec) { serial.Ints(c, &u.sum, &u.from) }
