//go:build !linux

package socktime

import "time"

// steady is Go's monotonic clock, which macOS and Windows do not slew.
func steady() int64 { return int64(time.Since(started)) }
