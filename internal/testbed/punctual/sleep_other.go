//go:build !linux

package punctual

import "time"

// Sleep is only as punctual as Go's timers.
func (*Sleeper) Sleep(d time.Duration) { time.Sleep(d) }
