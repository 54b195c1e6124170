package wire

import "time"

// NextFlush returns the wait from a reading of the cluster's time to the next flush, and its Batch.Flush.
func NextFlush(now int64, every time.Duration) (wait time.Duration, flush uint32) {
	// The caller's view of that time may have moved back since this flush was timed, and must not repeat it.
	next := (now+int64(every/16))/int64(every) + 1
	return time.Duration(next*int64(every) - now), uint32(next)
}
