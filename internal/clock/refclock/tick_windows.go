package refclock

import "time"

// tick is how far two durations from the system's clock may together overstate
// the truth. On Windows, Go's clocks advance only with the timer interrupt.
const tick = int64(2 * 16 * time.Millisecond)
