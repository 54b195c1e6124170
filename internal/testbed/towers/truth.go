package towers

import "time"

// epoch anchors the true clock, which is this machine's monotonic clock
// labelled with the wall time at which the program began.
var (
	epoch     = time.Now()
	epochUnix = epoch.UnixNano()
)

// Now reads the true clock, in Unix nanoseconds.
func Now() int64 { return epochUnix + int64(time.Since(epoch)) }

// Change is what really happened when a tower took a channel.
type Change struct {
	Tower, Channel int32
	// Incarnation and Seq name the event, and Reading is its time on the tower's clock.
	Incarnation, Seq uint64
	Reading          int64
	// At is the true time at which that clock was read, to a nanosecond or two.
	// Due is the true time for which the change was scheduled.
	At, Due int64
	// Heard is how many items of Record.Heard belong to this change.
	Heard int32
	// Refused says that the SDK returned an error. The tower holds the channel
	// all the same, but no event says so, and Seq is that of its last saved state.
	Refused bool
}

// Heard is a message that a tower received just before a change.
type Heard struct {
	// Incarnation and Seq name the event with which the sender, From, took the
	// channel that it announced. The stamp names that event or a heartbeat just after.
	Incarnation, Seq uint64
	From             int32
}

// Record is a stretch of the truth about one group of towers.
type Record struct {
	// Changes are in order for each tower.
	Changes []Change
	// Heard lists the messages of each change in turn.
	Heard []Heard
	// Through is a true time before which the group has no unrecorded change.
	Through int64
}

// maxUndrained bounds a group's record. Past it the group stops until Drain is
// called, which shows as lag.
const maxUndrained = 1 << 22

// Drain returns what has happened since the last call, if Config.Record is set.
// No tower is in two records. They are valid until the next call.
func (f *Fleet) Drain() []*Record {
	records := make([]*Record, len(f.workers))
	for i, w := range f.workers {
		w.do(func() {
			w.record, w.drained = Record{Changes: w.drained.Changes[:0], Heard: w.drained.Heard[:0]}, w.record
			w.drained.Through = Now()
		})
		records[i] = &w.drained
	}
	return records
}
