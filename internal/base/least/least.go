// Package least tells the fixed part of a delay from the time spent in queues.
package least

import "time"

// creep is the time in which the least rises by one unit: 0.1 ms a second. So a
// route or a disk that stays slower comes to count as usual, and an overload does not.
const creep = 10_000

// Delay follows the least of some delays. The zero value has seen none.
type Delay struct {
	least time.Duration
	at    int64
	seen  bool
}

// Excess takes a delay that was seen at an instant in nanoseconds, and returns how far it is above the least.
func (d *Delay) Excess(delay time.Duration, now int64) time.Duration {
	least := d.least + time.Duration(now-d.at)/creep
	if !d.seen || delay <= least {
		*d = Delay{delay, now, true}
		return 0
	}
	return delay - least
}
