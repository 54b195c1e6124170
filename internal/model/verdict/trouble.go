package verdict

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Trouble is a time for which all of a member's pairs are uncertain, whatever its partners do. One that goes on ends at math.MaxInt64.
type Trouble struct {
	event.Range
	Reason  Reason
	Message string
	// Apart says that it is a clock which stands far from the rest. That leaves out the partners of which the same is true.
	Apart bool
}

// TroubleReasons lists those that a Trouble can have. Where both members of a pair have one, the first counts.
var TroubleReasons = [...]Reason{Skew, Gap, Error}

// Doubts reports whether any span may be uncertain for a reason.
func (g *GroupClear) Doubts(reason Reason) bool {
	return reason == Skew && g.HasDoubt() || slices.ContainsFunc(g.Members, func(m Member) bool {
		return slices.ContainsFunc(m.Troubles, func(t Trouble) bool { return t.Reason == reason })
	})
}

// mostTroubles is the most that any member has.
func (g *GroupClear) mostTroubles() (most int64) {
	for i := range g.Members {
		most = max(most, int64(len(g.Members[i].Troubles)))
	}
	return most
}

// TroubleAt returns the member's at a time, if it has one, and until when that stays so, up to a limit.
func (m *Member) TroubleAt(time, limit int64) (t Trouble, until int64) {
	i := slices.IndexFunc(m.Troubles, func(t Trouble) bool { return time < t.Hi })
	switch {
	case i < 0:
		return t, limit
	case time < m.Troubles[i].Lo:
		return t, min(m.Troubles[i].Lo, limit)
	}
	return m.Troubles[i], min(m.Troubles[i].Hi, limit)
}

// TroubleWith is TroubleAt for the member's pair with another.
func (m *Member) TroubleWith(o *Member, time, limit int64) (t Trouble, until int64) {
	t, until = m.TroubleAt(time, limit)
	other, until := o.TroubleAt(time, until)
	switch {
	case t.Apart && other.Apart:
		t = Trouble{}
	case t.Reason == None || other.Reason != None && other.Reason < t.Reason:
		t = other
	}
	return t, until
}
