package standing

import (
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
)

// Frontier is how far a running predicate has come.
type Frontier struct {
	Rule      string
	Processes []string
	// Group says that it stands for all the quiet pairs of one process.
	Group bool
	// Lingers says that its rule has ended and no longer counts as running. It tells how far its last violation went, and what a late member leaves undecided.
	Lingers bool
	// Undecided is the time that it has yet to judge. Unpublished adds a clear span that is still growing.
	Undecided, Unpublished past.Period
	// If its newest verdict is a violation, that lasts up to ViolatedTo. Ongoing says that it may go on.
	ViolatedTo int64
	Ongoing    bool
	// Held is what its next verdict's would be.
	Held event.Range
}

// Backlog says how much of a process is saved, and waits only for its rules to get to it.
// That is the least over its predicates, since any that has come further needs its next events sooner.
type Backlog struct {
	Process              string
	Incarnation, NextSeq uint64
	// Reached is the label of its newest event.
	Reached int64
	// The backlog is no more than so many Events, and no longer than Span.
	Events uint64
	Span   int64
	// Trails is how far it is behind another member of a count, which would soon go on without it.
	Trails int64
	// Blocks says that a count's quiet members wait until all of this backlog is judged.
	Blocks bool
	// Needed says that another rule reads the process or such a member, or waits for it as a relay, or that it is such a quiet one.
	Needed bool
}
