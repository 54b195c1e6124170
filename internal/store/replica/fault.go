package replica

import (
	"fmt"
	"runtime/debug"
	"strings"
)

// retryFaultAfter is long, since the same entry is likely to panic again, after a replay.
const retryFaultAfter = 5 * second

// faultError is a panic of the Machine. It stops this member's Machine, and not the process with its other groups.
// The entry is never passed over, since it may have been acknowledged.
type faultError struct {
	// index is the entry that the Machine did not get past.
	index uint64
	cause any
	stack []byte
}

func (e *faultError) Error() string {
	cause, _, _ := strings.Cut(fmt.Sprint(e.cause), "\n")
	return fmt.Sprintf("the program failed at entry %d: %s", e.index, cause)
}

// contain turns a panic into an error. It must be deferred.
func contain(err *error, index func() uint64) {
	if cause := recover(); cause != nil {
		*err = &faultError{index(), cause, debug.Stack()}
	}
}

// noteFault has the member try again later, unless a peer has got further by then.
func (c *Core) noteFault(e *faultError) {
	a := &c.applier
	if a.fault == nil {
		c.cfg.Logger.Error("this replica cannot go on; its data is kept", "entry", e.index, "cause", e.cause, "stack", string(e.stack))
	}
	a.fault, a.openAt = e, c.now+retryFaultAfter
}

// passesFault reports whether m would take the member past an entry at which it has failed.
func (a *applier) passesFault(m manifest) bool { return a.fault != nil && m.Index >= a.fault.index }
