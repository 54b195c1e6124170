package skew

import (
	"cmp"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/model/event"
)

// unshown sums a measured clock's small steps, while its measurements are too wide to show where those
// have put it. Each is excused as it comes, but their sum counts against whatever epsilon is in force.
//
// It watches the end of the range to which they lead. A delay moves that outwards, and so cannot make them seem undone.
type unshown struct {
	sum int64
	// edge is where that end would be without them, in a range of that width.
	edge, width int64
	// unlike counts the measurements in a row that lay further out than they explain, and least is the nearest of those.
	unlike, least int64
	// meanwhile is how much of the sum came after the first of those. If it stood, they would have moved out with it.
	meanwhile int64
}

const (
	// After pathRounds such measurements, the path or the cluster's time has moved.
	pathRounds = 16
	// One part of epsilon in jitterParts is allowed for a measurement that is luckier than the edge.
	jitterParts = 4
)

func (u *unshown) sign() int64 { return int64(cmp.Compare(u.sum, 0)) }

func (u *unshown) add(by int64, home event.Range, usual int64, revised bool) {
	before := u.sign()
	if u.sum = bounds.Clamp(u.sum + by); u.sign() != before {
		*u = unshown{sum: u.sum, edge: home.Mid() + u.sign()*(usual/2), width: usual}
	} else if u.unlike > 0 && revised {
		u.meanwhile = min(max(u.meanwhile+before*by, 0), RewindStep)
	}
}

func (u *unshown) counts(epsilon int64) bool { return bounds.Abs(u.sum) > epsilon }

// kept returns how much of the steps is taken to stand, once measurements can no longer be compared with the edge.
func (u *unshown) kept(epsilon int64) int64 {
	if u.counts(epsilon) {
		return bounds.Abs(u.sum)
	}
	return max(bounds.Abs(u.sum)-epsilon/jitterParts, 0)
}

// standing returns the most of the steps that a measurement allows to stand.
func (u *unshown) standing(r event.Range) int64 {
	if u.sum > 0 {
		return bounds.Clamp(r.Hi - u.edge)
	}
	return bounds.Clamp(u.edge - r.Lo)
}

// undoneBy reports whether a measurement has the clock back where it was without the steps.
// Its home can only have followed them, so that place lies no further their way.
func (u *unshown) undoneBy(r, home event.Range, epsilon int64) bool {
	advance := bounds.Fall(bounds.Moved(home, 0), bounds.Moved(r, 0))
	if u.sum > 0 {
		advance = bounds.Fall(bounds.Moved(r, 0), bounds.Moved(home, 0))
	}
	return u.sum != 0 && bounds.Abs(u.standing(r)) <= epsilon/2 && advance <= epsilon/2
}

// narrow moves the edge back as far as a quicker path may have moved the end, which says nothing of the clock.
func (u *unshown) narrow(r event.Range, epsilon int64) {
	gained := u.width - r.Width()
	if gained <= 0 {
		return
	}
	fallen := max(u.kept(epsilon)-u.standing(r), 0)
	u.edge, u.width = bounds.Clamp(u.edge-u.sign()*min(gained, fallen)), r.Width()
}

// measure keeps as much of the steps as a measurement leaves standing and cannot show by itself.
func (u *unshown) measure(r event.Range, epsilon int64) {
	size, sign, standing, jitter := bounds.Abs(u.sum), u.sign(), u.standing(r), epsilon/jitterParts
	if size == 0 || size > epsilon && bounds.Narrow(r, epsilon) && bounds.Abs(r.Mid()) <= epsilon/2 {
		*u = unshown{}
		return
	}
	if standing > size+2*jitter {
		if u.unlike++; u.unlike == 1 || standing < u.least {
			u.least = standing
		}
		if u.unlike > pathRounds {
			before := unshown{sum: size - min(u.meanwhile, size, epsilon)}
			u.edge, u.width, u.unlike, u.meanwhile = u.edge+sign*(u.least-before.kept(epsilon)), r.Width(), 0, 0
		}
		return
	}
	u.edge, u.unlike, u.meanwhile, standing = u.edge+sign*min(standing, 0), 0, 0, max(standing, 0)
	if size <= epsilon {
		standing += jitter
	}
	u.sum = sign * min(size, standing)
}

// visit packs meanwhile with the count, since the fourth release reads these memos in an upgrade.
func (u *unshown) visit(c *serial.Codec) {
	const counts = pathRounds + 1
	both := u.meanwhile*counts + u.unlike
	serial.Ints(c, &u.sum, &u.edge, &both, &u.least)
	u.meanwhile, u.unlike = both/counts, both%counts
}
