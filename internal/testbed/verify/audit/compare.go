package audit

import (
	"sort"
	"time"
)

// farthest is more than any clock of a run steps, so intervals further apart need not be compared.
const farthest = int64(time.Second)

// isHistory reports whether the event was sent as part of a file.
func (p *point) isHistory() bool { return p.measured.History }

// compare counts the findings about one pair.
func compare(a, b *tower, published verdicts, epsilon int64) map[string]int {
	counts := map[string]int{"WRONG: reported twice": published.repeats, "alarms marked likely": published.likely}
	byState := map[string][]interval{}
	for _, y := range b.intervals {
		byState[string(y.state)] = append(byState[string(y.state)], y)
	}
	for _, x := range a.intervals {
		same := byState[string(x.state)]
		same = same[sort.Search(len(same), func(i int) bool { return same[i].end > x.open.point().time-farthest }):]
		for _, y := range same {
			if y.open.point().time > x.end+farthest {
				break
			}
			start, opens := max(x.open.point().time, y.open.point().time), [2]int{x.open.index, y.open.index}
			overlaps := start-min(x.end, y.end) <= epsilon
			if !overlaps && start-min(x.end, y.end) > 20*epsilon {
				continue
			}
			proven, reported := published.alarms[opens]
			if delete(published.alarms, opens); reported || overlaps {
				counts[judge(x, y, epsilon, overlaps, reported, proven, published.doubts(start))]++
			}
		}
	}
	counts["WRONG: cites no two matching intervals near in time"] += len(published.alarms)
	return counts
}

func judge(x, y interval, epsilon int64, overlaps, reported, proven, doubted bool) string {
	refuted := surelyBefore(x.close, y.open) || surelyBefore(y.close, x.open)
	ordered := (reported || !refuted) && (happenedBefore(x.close, y.open) || happenedBefore(y.close, x.open))
	switch {
	case !reported && (refuted || ordered):
		return "rightly not reported: within epsilon, but fails test 3 or 4"
	case !reported && doubted:
		return "not reported, in or beside an uncertain span"
	case !reported && (x.unfinished || y.unfinished):
		return "not yet reported: an interval is still open"
	case !reported:
		return "MISSED: passes all four tests"
	case !overlaps:
		return "WRONG: fails test 2"
	case ordered:
		return "WRONG: fails test 3"
	case refuted:
		return "WRONG: fails test 4"
	case !proven:
		return "right: possible"
	case y.outlasts(x.open) && x.outlasts(y.open):
		return "right: proven"
	case (x.outlasts(y.open) || x.outlastsByEpsilon(y.open, epsilon)) && (y.outlasts(x.open) || y.outlastsByEpsilon(x.open, epsilon)):
		return "right: proven by the declared epsilon"
	default:
		return "WRONG: proven without the evidence"
	}
}

// outlasts reports whether the interval's end surely follows an event. Any of its own
// events may show that, since a later one can have looser bounds.
func (in interval) outlasts(start name) bool {
	for n := in.close; n.index >= in.open.index; n.index-- {
		if surelyBefore(start, n) {
			return true
		}
	}
	return happenedBefore(start, in.close)
}

// outlastsByEpsilon reports whether the readings put the interval's end after an event. They do so only between histories.
func (in interval) outlastsByEpsilon(start name, epsilon int64) bool {
	return start.point().isHistory() && in.open.point().isHistory() && in.end-start.point().time > epsilon
}

// surelyBefore takes the worst case of the bounds against any shared reference, or against true time.
func surelyBefore(a, b name) bool {
	p, q := a.point(), b.point()
	if p.offset != nil && q.offset != nil && p.time-p.offset.Lo <= q.time-q.offset.Hi {
		return true
	}
	for _, i := range p.measured.Proper() {
		for _, j := range q.measured.Proper() {
			if i.Ref == j.Ref && p.time-i.Lo <= q.time-j.Hi {
				return true
			}
		}
	}
	return false
}

// happenedBefore walks back from b. An event with an HLC below a's cannot follow a.
func happenedBefore(a, b name) bool {
	floor, seen := a.point().hlc, map[name]bool{}
	for stack := []name{b}; len(stack) > 0; {
		n := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if n.tower == a.tower && n.index >= a.index {
			return true
		}
		if n.index >= 0 && n.index < len(n.tower.points) && !seen[n] && !n.point().hlc.Less(floor) {
			seen[n] = true
			stack = append(append(stack, name{n.tower, n.index - 1}), n.point().received...)
		}
	}
	return false
}
