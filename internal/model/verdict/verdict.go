// Package verdict defines what the monitor publishes.
package verdict

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Status says what is known about a predicate over some time.
type Status uint8

// The statuses.
const (
	Clear Status = iota
	Violated
	Uncertain
)

func (s Status) String() string { return [...]string{"clear", "violated", "uncertain"}[s] }

// Reason says why a span is uncertain.
type Reason uint8

// The reasons. None belongs to verdicts that are not uncertain.
const (
	None Reason = iota
	Skew
	Gap
	Error
	Relay
)

func (r Reason) String() string { return [...]string{"", "skew", "gap", "error", "relay"}[r] }

// SharedIDs is the least ID that follows from a pair's name. A pair that has a predicate
// again and again then takes one place in the table of a verdict log.
const SharedIDs = 1 << 31

// Predicate is a rule applied to a fixed set of processes. It never changes.
type Predicate struct {
	// ID is small and unique within one detector, across its checkpoints. Only a pair of a
	// large group has one of SharedIDs or more, which follows from its name and may by chance be another's.
	ID uint32
	// Rule is the rule's name, or RULE/via/C for violations that waited for C.
	Rule      string
	Processes []string
	Epsilon   time.Duration
	// Quiet says that it comes from a GroupClear, and has no ID. Such a span follows only a clear one, or another that is quiet.
	Quiet bool
}

// Interval cites one saved interval by its opening event.
type Interval struct {
	event.Stream
	Seq uint64
	// Start and End are the process's own readings. End is unset while Open.
	Start, End int64
	Open       bool
	State      event.State
}

// Verdict is one statement about one predicate.
type Verdict struct {
	*Predicate
	Status Status
	// From and To bound a half-open span, in Unix nanoseconds. A violation has
	// a To only if it is Folded.
	From, To int64
	// Proven says that a violation's states certainly coexisted.
	Proven bool
	// Measured says that clock bounds confirmed epsilon, so that a violation or
	// a clear span does not rest on the declaration.
	Measured bool
	// Reported says that it rests on the offsets which the processes gave. It is then not Measured.
	Reported bool
	// Overlap, if Estimated, is the best estimate of how long a violation's states coexisted,
	// in nanoseconds. It is negative for a gap, and counts an open interval as far as it was saved.
	Overlap   int64
	Estimated bool
	Folded    bool
	// Ended marks the last span of a predicate that ends, and is not replaced by another
	// version. That span may be empty.
	Ended bool
	// Restated marks a violation that a handover gives again, since it goes on. It is neither stored nor shown.
	Restated bool
	Reason   Reason
	// Margins belong to an estimate, unless it is Folded. They are stored, for totals, and not shown.
	Margins Margins
	// Held is set on the verdict that follows a proven one of a rule with `for`, whose condition may have been broken
	// at times. It is the longest time for which that surely held. A late violation has its own. It too is only for totals.
	Held event.Range
	// Since and Until tell readers more of a violation. They are stored, and not shown.
	// Since is when it began, if that was before From, in time that had been published without one of its members.
	// Until is when it took over from the witness before, if that was after From. If it is late, Until is its known end.
	Since, Until int64
	// Message is the evaluation error, or the relay's name.
	Message string
	// Total is what the cited terms of a sum add up to. It is 0 for other verdicts.
	Total float64
	// Intervals follow the order of Processes, or with a Total that of their terms, largest first.
	// Violations have them, and so do spans that are uncertain because of a relay. A count's leave out the processes that it does not need.
	Intervals []Interval
	// Last is the newest of a fold's violations, in case a handover cuts the fold. It is neither stored nor shown.
	Last *Verdict
}

// DatedApart is the message of a gap at a handover, between the old judge's end of a violation and the new one's.
const DatedApart = "an upgrade has moved the end of a violation"

// Cited returns the processes that the verdict cites, or all of them if it cites none.
func (v *Verdict) Cited() []string {
	if len(v.Intervals) == 0 || len(v.Intervals) == len(v.Processes) && v.Total == 0 {
		return v.Processes
	}
	cited := make([]string, len(v.Intervals))
	for i := range cited {
		cited[i] = v.Intervals[i].Process
	}
	return cited
}

// Likelihood says whether a violation's states seem to have coexisted.
type Likelihood uint8

// The likelihoods. Unrated is that of a span, and of a violation with neither a proof nor an estimate.
const (
	Unrated Likelihood = iota
	Unlikely
	Likely
)

// Likelihood is Likely for a violation that is proven, or whose estimated overlap is positive.
func (v *Verdict) Likelihood() Likelihood { return LikelihoodOf(v.Proven, v.Estimated, v.Overlap) }

// LikelihoodOf is the Likelihood of a verdict with these fields.
func LikelihoodOf(proven, estimated bool, overlap int64) Likelihood {
	switch {
	case proven || estimated && overlap > 0:
		return Likely
	case estimated:
		return Unlikely
	}
	return Unrated
}

// LateProof follows RULE/via/ in the name of a stretch's proof, if that came after its verdict was due.
const LateProof = "proof"

// Clone returns a copy that outlasts the buffers which the verdict was read into.
func (v *Verdict) Clone() *Verdict {
	kept := *v
	kept.Intervals = slices.Clone(v.Intervals)
	for i := range kept.Intervals {
		kept.Intervals[i].State = kept.Intervals[i].State.Clone()
	}
	if v.Last != nil {
		kept.Last = v.Last.Clone()
	}
	return &kept
}
