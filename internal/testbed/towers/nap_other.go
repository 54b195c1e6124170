//go:build !linux

package towers

import "time"

func nap(d time.Duration) { time.Sleep(d) }
