package refclock

import (
	"errors"
	"time"
)

// horizon is a little short of the 2^61 ns by which a judge can correct a clock. It is far, since the cluster's time may be what is wrong:
// a node with no battery starts in 1970.
const horizon = int64(70 * 365 * 24 * time.Hour)

// ErrBeyondHorizon is why an event is refused.
var ErrBeyondHorizon = errors.New("an event's time is over 70 years ahead of the cluster's; start again once the clock is right")

// BeyondHorizon reports whether an event's time is too far past the cluster's to be corrected. All of its name's later events would be dated after it.
func BeyondHorizon(reading, clusterTime int64) bool { return reading-clusterTime > horizon }
