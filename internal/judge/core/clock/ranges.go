package clock

import "github.com/skewmon/skewmon/internal/model/event"

// Readings, steps and offsets may be nonsense. Every value here stays within event.MaxTime either way,
// so that the sum or difference of two cannot overflow.

func limit(x int64) int64 { return min(max(x, -event.MaxTime), event.MaxTime) }

func abs(x int64) int64 { return max(x, -x) }

func clamp(x int64, r event.Range) int64 { return min(max(x, r.Lo), r.Hi) }

func point(x int64) event.Range { return event.Range{Lo: x, Hi: x} }

// minus returns the range of a point of a less a point of b.
func minus(a, b event.Range) event.Range {
	return event.Range{Lo: limit(a.Lo - b.Hi), Hi: limit(a.Hi - b.Lo)}
}

func cover(a, b event.Range) event.Range {
	return event.Range{Lo: min(a.Lo, b.Lo), Hi: max(a.Hi, b.Hi)}
}

// apart is the most by which a point of one range can differ from a point of the other.
func apart(a, b event.Range) int64 { return limit(max(a.Hi-b.Lo, b.Hi-a.Lo)) }

func disjoint(a, b event.Range) bool { return a.Lo > b.Hi || b.Lo > a.Hi }

func within(r event.Range, distance int64) bool { return -distance <= r.Lo && r.Hi <= distance }

func beyond(r event.Range, distance int64) bool { return r.Lo > distance || r.Hi < -distance }
