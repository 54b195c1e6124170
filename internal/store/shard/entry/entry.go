// Package entry is the format of a shard's log entries.
//
// An entry is a version byte, its proposal's origin and number, and a list of
// items. An item's first byte is a frame's flags, or a tag. Frames that arrive
// together were measured against the same references, so an entry states what
// they share once, in a template, and each frame only how it differs.
package entry

import (
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Version is the first byte of every new entry. Those from oldestVersion on are read.
const (
	Version       = 5
	oldestVersion = 2
)

// A frame's first byte has its top bit clear. Its parts follow in this order:
// handle or stream, seq, count, measurement, memo, body.
const (
	flagKey = 1 << iota
	flagNamed
	flagMemo
	flagMeasured
	// flagCoarse says that the measurement's differences count grains.
	flagCoarse
	// flagResidue says that the other bounds differ from the template's.
	flagResidue
	// flagSlight says that they differ slightly, in one number each.
	flagSlight
)

const (
	tagTemplate = 0x80 + iota
	tagTick
	tagRules
	tagPut
	tagDeflatedRules
	tagSteps
	tagSilence
	tagStall
	tagRetire
	tagContest
	tagFlush
	tagCopies
	tagSplit
	tagAnswer
	tagDecidedRules
	// tagBareHold is only in the third release's entries, and names no rules.
	tagBareHold
	tagStanding
	tagGathered
	tagBelie
	// tagAsked gives the Asked of the frame that follows.
	tagAsked
	// tagUncopied gives the Uncopied of the tick that follows.
	tagUncopied
	tagKnock
	tagRejudge
	// tagReading is only in the third release's entries, and means nothing now.
	tagReading
	tagLoss
	// tagTime gives the Time of the tick that follows.
	tagTime
	tagRelease
	// tagRoom gives the Spare, Ceiling and Undelivered of the tick that follows.
	tagRoom
	tagSighting
	tagHold
	tagDeadline
	tagDelivered
	tagVerdicts
	// tagTotals gives the RetainTotals of the tick that follows.
	tagTotals
	tagHandover
	tagAdmitted
	// tagRestored gives the Restored of the tick that follows.
	tagRestored
	// tagLoan gives the Loan of the tick that follows.
	tagLoan
	// tagDue gives the Due of the tick that follows.
	tagDue
	// tagFloors gives the Floors of the Admitted before it.
	tagFloors
	tagAnswers
	// tagSeals gives the Seals of the Admitted before it.
	tagSeals
)

// Grain is the step, in nanoseconds, to which bounds are best rounded. Others
// are stored exactly too, and cost more.
const Grain = 1 << 10

// ID names a proposal, so that its proposer knows it when it is applied.
type ID struct {
	// Origin names one node in one boot, and Number is that node's own counter.
	Origin, Number uint64
}

// Handle stands for a stream that the shard has saved a frame of. It is the
// same on every replica, and is never reused, even once its stream is forgotten. 0 is no handle.
type Handle uint64

// Frame is a frame in an entry.
type Frame struct {
	// Frame has no Stream if Handle is set.
	event.Frame
	Handle Handle
	// Memo, if not nil, says that the frame starts a chunk in another shard,
	// from which it is copied.
	Memo []byte
	// Offset and Size locate the item in its entry.
	Offset, Size int
}

// Tick advances log time. It carries the leader's limits, so that every replica
// expires the same history at the same place in the log.
type Tick struct {
	Elapsed time.Duration
	// Retain is how long decided history is kept, and Disk how many bytes of it. Zero means no limit.
	Retain time.Duration
	Disk   uint64
	// RetainTotals is how long the totals of each minute are kept, or 0.
	RetainTotals time.Duration
	// Spare is how far what is still needed may grow past Disk, and Ceiling the most that every replica's disk can hold, or 0.
	Spare, Ceiling uint64
	// Due is the entry before which some node's budget has no room for the shard's history beside its others', or 0.
	Due uint64
	// Loan is how much of the other shards' free space an expiry may use for a moment.
	Loan uint64
	// Undelivered is the ordinal of the first verdict that an alert's receiver has yet to get, or 0.
	Undelivered uint64
	// Uncopied is how long ago this shard and every other were last known to have copied all that they need of each other.
	Uncopied time.Duration
	// Time is the cluster's, or 0 if the leader is not sure of it.
	Time int64
	// Restored is the identity of a cluster that was made from a backup, until the shard has taken note of that, or 0.
	Restored uint64
}

// Stall is time in which nothing could be saved. Waits run on, but it is nobody's silence.
type Stall time.Duration

// Steps lets a detector that is behind take so many more steps at the end of the entry.
type Steps uint64

// MaxSteps is the most that count.
const MaxSteps = 256

// Rules is one version of the rules. It applies only if it is newer than the
// shard's.
type Rules struct {
	Version uint64
	// Source is what rules.Set.Marshal gave.
	Source []byte
	// From is the earliest time, in Unix nanoseconds, from which it may apply.
	From int64
	// Placement says, in the node's own form, which predicates the shard owns.
	Placement []byte
	// Outgoing holds the strictest limits of the earlier versions that apply until From, or is zero.
	Outgoing Limits
	// Append leaves this out.
	Decision
}

// Limits is what a version of the rules declares of clocks.
type Limits struct {
	Epsilon  time.Duration
	MaxDrift float64
}

// Put sets a key of the shard's small replicated store, if the key's version is
// still IfVersion. A key that was never set has version 0.
type Put struct {
	Key       string
	Value     []byte
	IfVersion uint64
}

// Silence gives up on a process, if its next event would still be the one named, and
// it has saved nothing for at least the given time.
type Silence struct {
	Process              string
	Incarnation, NextSeq uint64
	For                  time.Duration
}

// Knock names a process that offered its next event, and was refused for want of room.
type Knock string

// Retire gives up on a process at once, unless it has begun a later incarnation.
type Retire struct {
	Process     string
	Incarnation uint64
}

// Split founds another shard with a copy of this one's state. It applies only once.
type Split struct {
	Child  int
	Voters []uint64
	// Placement takes the place of the rules' own.
	Placement []byte
}

// Only the fifth release writes the next five items. They are read, and passed over.

// Answers holds those to a shard's questions about relays, in its judge's own form.
type Answers []byte

// Answer is the fifth release's. It says whether a chain of messages leads from one event to another. Via is the seq
// with which it leaves the first one's process, or 0 if there is none.
type Answer struct {
	From, To            event.Stream
	FromSeq, ToSeq, Via uint64
}

// Belie says that a message has contradicted a process's reported offsets, from one of its events on.
type Belie struct {
	event.Stream
	Seq uint64
}

// Sighting says that a message with a reading of Time had left By a time of the cluster, or else that it was Timely.
type Sighting struct {
	event.Stream
	Seq      uint64
	Time, By int64
	Timely   bool
}

// Deadline is another shard's word of a time of the cluster by which a message had left.
type Deadline struct {
	Sent            event.Stamp
	By, Until, Lead int64
}

// Delivered says that a stream's home has this shard's deadlines for it, up to a Serial.
type Delivered struct {
	event.Stream
	Serial uint64
}

// Contest says that two live processes hold a name, for the given time from now.
type Contest struct {
	Process string
	For     time.Duration
}
