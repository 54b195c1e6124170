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
	tally
	// first is the same on the path as it was before it slowed, if it has. Each change of path misjudges the sum a little, and this undoes that.
	first tally
	// unlike counts the measurements in a row that lay further out than they explain, and least is the nearest of those.
	unlike, least int64
	// meanwhile is how much of the sum came after the first of those. If it stood, they would have moved out with it.
	meanwhile int64
}

// tally is a sum of steps, and what shows how much of it stands.
type tally struct {
	sum int64
	// edge is where that end would be without them, in a range of that width.
	edge, width int64
}

const (
	// After pathRounds such measurements, the path or the cluster's time has moved.
	pathRounds = 16
	// One part of epsilon in jitterParts is allowed for a measurement that is luckier than the edge.
	jitterParts = 4
)

func (u *tally) sign() int64 { return int64(cmp.Compare(u.sum, 0)) }

func (u *unshown) add(by int64, home event.Range, usual int64, revised bool, epsilon int64) {
	if u.first.sum != 0 && !u.counts(epsilon) {
		// Or else steps that only undo drift would add up there, for as long as the path stays slow.
		u.first.sum = u.sum
	}
	before := u.sign()
	if u.sum = bounds.Clamp(u.sum + by); u.sign() != before {
		*u = unshown{tally: tally{u.sum, home.Mid() + u.sign()*(usual/2), usual}}
	} else if u.unlike > 0 && revised {
		u.meanwhile = min(max(u.meanwhile+before*by, 0), RewindStep)
	}
	if u.first.sum != 0 {
		u.first.sum = bounds.Clamp(u.first.sum + by)
	}
}

// homeAfter takes a home that has followed the steps back to where they began, if one more undoes the rest of them.
// The sum begins anew there, and would otherwise forget that place. Slews can falsify it, so it counts only if it is label time too.
func (u *tally) homeAfter(by int64, home event.Range, usual, epsilon int64) event.Range {
	began := u.edge - u.sign()*(u.width/2)
	undone, followed := u.sign()*(u.sum+by) <= 0, u.sign()*(home.Mid()-began) > 0
	if undone && followed && bounds.AsGood(u.width, usual, epsilon) && bounds.Abs(began) <= epsilon/4 {
		return bounds.Moved(home, began-home.Mid())
	}
	return home
}

func (u *tally) counts(epsilon int64) bool { return bounds.Abs(u.sum) > epsilon }

// kept returns how much of the steps is taken to stand, once measurements can no longer be compared with the edge.
func (u *tally) kept(epsilon int64) int64 {
	if u.counts(epsilon) {
		return bounds.Abs(u.sum)
	}
	return max(bounds.Abs(u.sum)-epsilon/jitterParts, 0)
}

// standing returns the most of the steps that a measurement allows to stand.
func (u *tally) standing(r event.Range) int64 {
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
	worn := u.first.counts(epsilon) && !u.counts(epsilon)
	return u.sum != 0 && !worn && bounds.Abs(u.standing(r)) <= epsilon/2 && advance <= epsilon/2
}

// narrow moves the edge back as far as a quicker path may have moved the end, which says nothing of the clock.
func (u *unshown) narrow(r event.Range, epsilon int64) {
	kept := u.kept(epsilon)
	u.narrowAt(r, kept)
	u.first.narrowAt(r, kept)
}

func (u *tally) narrowAt(r event.Range, kept int64) {
	gained := u.width - r.Width()
	if gained <= 0 {
		return
	}
	fallen := max(kept-u.standing(r), 0)
	u.edge, u.width = bounds.Clamp(u.edge-u.sign()*min(gained, fallen)), r.Width()
}

// measure keeps as much of the steps as a measurement leaves standing and cannot show by itself.
func (u *unshown) measure(r event.Range, revised bool, epsilon int64) {
	if u.sum == 0 || u.counts(epsilon) && bounds.Narrow(r, epsilon) && bounds.Abs(r.Mid()) <= epsilon/2 {
		*u = unshown{}
		return
	}
	if u.first.sum != 0 {
		u.recall(r, epsilon)
	}
	size, standing, jitter := bounds.Abs(u.sum), u.standing(r), epsilon/jitterParts
	if standing <= size+2*jitter {
		u.unlike, u.meanwhile = 0, 0
		if u.lower(r, epsilon); u.sum == 0 {
			// The first path may yet show that they stand.
			u.sum = u.first.sign()
		}
		return
	}
	if u.unlike++; u.unlike == 1 || standing < u.least {
		u.least = standing
	}
	if u.unlike > pathRounds {
		if revised && u.first.sum == 0 {
			u.first = u.tally
		}
		before := tally{sum: size - min(u.meanwhile, size, epsilon)}
		u.edge, u.width, u.unlike, u.meanwhile = u.edge+u.sign()*(u.least-before.kept(epsilon)), r.Width(), 0, 0
	}
}

// lower leaves no more of the sum than stands.
func (u *tally) lower(r event.Range, epsilon int64) {
	standing, slack := u.standing(r), int64(0)
	if !u.counts(epsilon) {
		slack = epsilon / jitterParts
	}
	u.edge += u.sign() * min(standing, 0)
	u.sum = u.sign() * min(bounds.Abs(u.sum), max(standing, 0)+slack)
}

// recall keeps the sum within what a measurement allows beside the first path, and goes back to that if the path has.
func (u *unshown) recall(r event.Range, epsilon int64) {
	f, jitter := &u.first, epsilon/jitterParts
	f.lower(r, epsilon)
	slower := r.Width() - f.width
	// A delay moves the other end backwards, so that one shows how much stands at least.
	switch least := f.standing(r) - slower; {
	case f.sign() != u.sign() || least > bounds.Abs(f.sum)+2*jitter:
		// The steps do not explain that, so the two paths no longer compare.
		*f = tally{}
	case slower <= jitter:
		*u = unshown{tally: *f}
	default:
		u.sum = f.sign() * min(max(bounds.Abs(u.sum), least), bounds.Abs(f.sum))
	}
}

// move allows for a move of label time.
func (u *unshown) move(by int64) {
	if u.edge = bounds.Clamp(u.edge + by); u.first.sum != 0 {
		u.first.edge = bounds.Clamp(u.first.edge + by)
	}
}

// visit packs meanwhile with the count, since the fourth release reads these memos in an upgrade.
func (u *unshown) visit(c *serial.Codec) {
	const counts = pathRounds + 1
	both := u.meanwhile*counts + u.unlike
	serial.Ints(c, &u.sum, &u.edge, &both, &u.least)
	u.meanwhile, u.unlike = both/counts, both%counts
}
