package kernel

import (
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Survey is a look at all of a rule's predicates. It changes nothing.
type Survey struct {
	// Silent has the members that hold up their predicates.
	Silent Set
	// Visit gets each entry, which is valid during the call.
	Visit func(*Entry)
}

// StateAt returns the state that a member has at a label, up to its watermark. It is not known if its page cannot be read.
func (r *Roster) StateAt(m int32, label int64) (state event.State, known bool) {
	defer column.Catch(new(error))
	member := &r.Members[m]
	if label < member.Track.Begin || label > member.Track.Watermark() {
		return state, false
	}
	var v column.View
	r.Env.Reader().View(member.Track, member.Slot, label, label+1, &v)
	return v.State(v.At(label))
}

// Entry is one predicate, or else all the quiet pairs of one member of a large group.
type Entry struct {
	// Members are in the order of the predicate's processes, and Predicate is nil unless it has a line.
	Members   []int32
	Predicate *verdict.Predicate
	// Passed has the members that a count goes on without.
	Passed Set
	// Crowd says that it stands for so many Pairs, of which SilentPairs are with a silent partner.
	Crowd              bool
	Pairs, SilentPairs int
	// Begun says that all its members have. Until is the label at which it ends, or Dusk.
	Begun bool
	Until int64
	timeline.Standing
}
