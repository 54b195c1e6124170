// Package kernel is the contract between the judge and the code of each kind of rule, and what those kinds share.
//
// A rule has a mark for each member, which says how far that member is judged, and a step moves the marks towards
// the watermarks. A predicate's window in that step runs from the least of its members' old marks to the least of
// their new ones. A kernel finds a window's candidates and doubts, and hands them to the predicate's timeline.
package kernel

import (
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/judge/core/trial"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Kernel is what differs between kinds of rule.
type Kernel interface {
	// Base returns the roster that it was made with.
	Base() *Roster
	// Admit seats a member. The seat may be one that was released.
	Admit(m Member) Seat
	// Amend takes up a change of members or edges from a label, which no mark has reached. The predicates that stay go on.
	// The roster has the new rule, and the members' new namings and absences.
	Amend(at int64)
	// Plan moves the marks, and lists the chunks that have work. It reports whether the marks could go further.
	Plan(chunks []int32) (_ []int32, more bool)
	// Run judges one chunk. Different chunks may run at once.
	Run(w *Worker, chunk int32)
	// Commit ends the step.
	Commit()
	// Pending gives, for each member, the least label from which one of its predicates has yet to be searched.
	// It gives a member again if some of its predicates wait for a process to begin, with the label from which those would be.
	Pending(visit func(member int32, label int64, waits bool))
	// Judged gives each predicate of a member that has been searched in some time, and the part of that in which it has.
	// It reports false instead if the group is a large one.
	Judged(member int32, during event.Range, visit func(processes []string, part event.Range)) bool
	// Lines gives the status of each line that is not idle.
	Lines(visit func(timeline.Status))
	// Needs gives the events that candidates lack. It takes time only for the lines that wait.
	Needs(visit func(timeline.Need))
	// Survey gives an entry for each predicate that has time to publish.
	Survey(s *Survey)
	// Visit saves or restores it, between steps.
	Visit(c *serial.Codec)
}

// Keyed is a kernel that finds candidates by the classes of states.
type Keyed interface {
	// Rekey follows a change of the roster's rule that gives states other classes.
	Rekey()
}

// Recorder is a kernel that remembers its violations, since it may find them again.
type Recorder interface {
	// Recall takes a verdict that was published under the rule's own name.
	Recall(*verdict.Verdict)
}

// Debtor is a kernel whose marks may pass events that it has yet to search.
type Debtor interface {
	// Unpaid returns the least label of a member's, or Dusk.
	Unpaid(member int32) int64
}

// Leveled is a kernel whose marks may wait for each other.
type Leveled interface {
	// Level returns the label at which they do, or Dusk.
	Level() int64
}

// Sparse is a kernel whose members may have no predicate in this judge, or none until a later change of the rules.
type Sparse interface {
	// PairedSince returns a label before which a member has none, or Dusk.
	PairedSince(member int32) int64
}

// Divisible is a kernel whose predicates several judges may share.
type Divisible interface {
	// Divide drops those that Env.Owns no longer selects, with no verdict.
	Divide()
}

// Seat is a process's place in a rule.
type Seat struct {
	*Roster
	Member int32
}

// Host is what a kernel needs of the judge that runs it.
type Host interface {
	// Now is the time that has passed in which events could be saved.
	Now() time.Duration
	// Watermark returns a process's.
	Watermark(process int32) int64
	// Changed returns a label at or before the start of its newest spell. It may differ between replicas.
	Changed(process int32) int64
	// Paused reports whether that has stood still for a while.
	Paused(process int32) bool
	// Finished reports whether no more events can come.
	Finished() bool
	// Expired is the label before which no event will be judged, or Dawn.
	Expired() int64
	// Lost is the one before which a member's history may be gone. It is later only if labels ran ahead of the cluster's time.
	Lost() int64
	// Reader reads pages. It is not for Run, which may share the judge with other goroutines.
	Reader() *column.Reader
	// Trial is for the same times as Reader.
	Trial() *trial.Judge
}

// Env is what the kernels of one version of the rules share.
type Env struct {
	Host
	Rules *rules.Set
	// LargeGroup is the most listed members whose pairs are all kept.
	LargeGroup int
	// Shard tells this judge's verdicts of whole members from those of others.
	Shard int
	// Owns, if set, selects the pairs that this judge has. It treats alike the processes that have the same one of so many Places.
	Owns   func(processes []string) bool
	Place  func(process string) int32
	Places int
	// EmitGroup gets the spans of many quiet pairs. It is for Commit.
	EmitGroup func(*verdict.GroupClear)
}
