package verdict

import (
	"math"
)

// Stint is a time for which a process was a member, before it closed and returned. The fields are as in Member.
type Stint struct {
	Since, End, Settled, DoubtFrom int64
	GoesOn, Doubted                bool
}

// Stints counts the member's stints, of which its own fields give the last.
func (m *Member) Stints() int { return len(m.Earlier) + 1 }

// Stint returns one of them, counting from the oldest.
func (m *Member) Stint(i int) Stint {
	if i < len(m.Earlier) {
		return m.Earlier[i]
	}
	return Stint{m.Since, m.End, m.Settled, m.DoubtFrom, m.GoesOn, m.Doubted}
}

// StintView is a member as if it had only one of its stints.
type StintView struct {
	Member
	// wasSettled is what Settled was when From was published. The next stint begins at back.
	wasSettled, back int64
}

// During returns the view of a stint.
func (m *Member) During(i int) StintView {
	s, only := m.Stint(i), StintView{Member: *m, back: math.MaxInt64}
	if i < len(m.Earlier) {
		only.back = m.Stint(i + 1).Since
	}
	only.Earlier, only.Since, only.End, only.DoubtFrom, only.GoesOn, only.Doubted = nil, s.Since, s.End, s.DoubtFrom, s.GoesOn, s.Doubted
	only.From, only.wasSettled = m.progress(i, m.From)
	only.To, only.Settled = m.progress(i, m.To)
	return only
}

// progress returns how far a stint is published, and where it is settled, when the member is published to a time.
// A stint's end must come before any span of the next, so a quick return settles it sooner.
func (m *Member) progress(i int, time int64) (published, settled int64) {
	settled = m.Stint(i).Settled
	switch back := m.Stint(i + 1).Since; {
	case i == len(m.Earlier) || time < back:
		return time, settled
	case time == back:
		return math.MaxInt64, settled
	default:
		return math.MaxInt64, min(settled, back+1)
	}
}
