package track

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// doubts holds what later events have shown, or may yet show, about earlier ones.
type doubts struct {
	// held lists the coarsely measured frames that wait for a fresh measurement.
	// A machine that woke with stale clocks looks just like a slow network until
	// then.
	held  []heldFrame
	marks []mark
	// leaps are the long forward jumps between events, each shorter than the
	// one before.
	leaps []leap
}

type heldFrame struct {
	from, lastSeq uint64
	shift         int64
}

// mark amends the events from one position up to another.
type mark struct {
	from, to uint64
	bad      bool
	// flat says that their labels were in the future, and are all now label.
	flat  bool
	label int64
	then  *Clock
}

type leap struct {
	pos      uint64
	from, to int64
}

// rewindStep is the least step back that is taken to undo an earlier leap.
// After a shorter one it costs little to wait until the clock has caught up.
const rewindStep = int64(time.Second)

// slowRounds coarse measurements in a row, each made after the one before was acknowledged,
// prove a network slow. Fewer may be a hiccup, and leave an anchor wide enough to hide a freeze.
const slowRounds = 8

// inDoubt reports whether a fresh measurement could say more about f's clock. On a network
// that has proved slow it would be as coarse, and could show only a jump that this one allows.
func (w *writer) inDoubt(clock *Clock, stepped bool, f *event.Frame, epsilon int64) bool {
	switch now, before := clock.Spread, w.anchor.Spread; {
	case !clock.Coarse(epsilon):
		w.coarseRounds, w.coarseFrom = 0, 0
		return false
	case stepped || clock.Carried:
		w.coarseRounds, w.coarseFrom = 0, f.Seq
	case w.coarseRounds == slowRounds:
		return now.Lo < before.Lo-epsilon || now.Hi > before.Hi+epsilon
	case f.Measured.Acked >= w.coarseFrom:
		w.coarseRounds, w.coarseFrom = w.coarseRounds+1, f.Seq
	}
	return true
}

// confirm releases the held frames that f's clock bears on, and holds f itself
// if that clock is doubtful. After a step, nothing can show that they were good.
func (t *Track) confirm(clock *Clock, stepped, doubtful bool, f *event.Frame, epsilon int64) {
	if len(t.held) > 0 {
		oldest, fine := t.held[0], !clock.Coarse(epsilon)
		t.held = slices.DeleteFunc(t.held, func(h heldFrame) bool { return stepped || fine || h.lastSeq <= f.Measured.Acked })
		released := mark{from: oldest.from, to: t.count, bad: stepped}
		if len(t.held) > 0 {
			released.to = t.held[0].from
		}
		if !stepped && abs(clock.Shift-oldest.shift) > epsilon/10 {
			released.then = new(*clock)
		}
		if released.from < released.to && (stepped || released.then != nil) {
			t.amend(released)
		}
	}
	if !doubtful {
		return
	}
	// A backlog acknowledged all at once needs only one entry.
	held := heldFrame{t.count, f.Seq + uint64(f.Count) - 1, clock.Shift}
	if clock.Carried {
		// It may have no anchor to recall, so any offset that is found later is news.
		held.shift = 0
	}
	if n := len(t.held); n >= maxHeld {
		t.held[n-1].lastSeq = held.lastSeq
	} else {
		t.held = append(t.held, held)
	}
}

const maxHeld = 64

func abs(n int64) int64 { return max(n, -n) }

func (t *Track) noteLeap(l leap) {
	t.leaps = slices.DeleteFunc(t.leaps, func(old leap) bool { return old.to-old.from <= l.to-l.from })
	t.leaps = append(t.leaps, l)
}

// rewinds reports whether the step back at pos, to label raw, undoes an earlier
// leap. The events between the two were then read on a fast clock, and must not
// hold the process's labels in the future.
func (t *Track) rewinds(pos uint64, back, raw int64, live bool) bool {
	if !live {
		return slices.ContainsFunc(t.marks, func(m mark) bool { return m.flat && m.to == pos })
	}
	for i, l := range slices.Backward(t.leaps) {
		if size := l.to - l.from; back > rewindStep && l.from <= raw && raw < l.to && back >= size/2 {
			t.amend(mark{from: l.pos, to: pos, bad: true, flat: true, label: l.from})
			t.leaps = t.leaps[:i]
			return true
		}
	}
	return false
}

func (t *Track) amend(m mark) {
	t.marks = append(t.marks, m)
	for c := range t.inMemory {
		m.apply(c)
	}
}

func (m *mark) apply(c *Chunk) {
	if c.carry != nil {
		m.apply(c.carry)
	}
	for pos := max(m.from, c.base); pos < m.to && c.holds(pos); pos++ {
		e := At{c, int(pos - c.base)}
		if m.bad {
			e.Point().Flags |= Bad
			c.plain = max(c.plain, e.Index+1)
		}
		if m.flat {
			e.Point().Label = m.label
		}
		// A carried clock may have been further out before the outage.
		if old := e.Clock().then; m.then != nil && (old == nil || abs(m.then.Shift) > abs(old.Shift)) {
			e.Clock().then, c.Outline.plain = m.then, false
		}
	}
}
