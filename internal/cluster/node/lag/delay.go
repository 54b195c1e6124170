package lag

import "time"

const (
	// A mean follows the last lookMemory looks, and no look counts for more than longestLook. So one stall makes nobody slow.
	lookMemory  = 50
	longestLook = 40 * time.Millisecond
	// A replica is slow once its mean is over slowFrom, and slowFactor times that of each other.
	slowFrom   = 6 * time.Millisecond
	slowFactor = 3
	// It stays so for slowFor, since it has less to do meanwhile, and would seem to have recovered.
	slowFor = 10 * time.Second
	// recoveryTail is how long it may take over the last of its backlog after a fault.
	recoveryTail = 2 * time.Second
)

// Standing is what a replica tells the others of its Delay.
type Standing struct {
	Mean time.Duration
	Slow bool
}

// Delay singles out a replica that is often a little late, as on a machine that is short of CPU. Such a one
// may never be far behind. It is not safe for concurrent use.
type Delay struct {
	Standing
	until, excusedUntil time.Time
}

// Excuse is for a replica that has been left, since it is down or far behind. A fault must not keep it out
// once it is back, or the next would send every client to one node.
func (d *Delay) Excuse(down bool, now time.Time) {
	if down || now.Before(d.excusedUntil) {
		d.excusedUntil = now.Add(recoveryTail)
	}
	if !d.Slow {
		d.Mean = 0
	}
}

// Look takes how late the replica is now, and the standings of all the shard's other replicas. It is given
// none if any is in doubt, since the rest must then do what they can.
func (d *Delay) Look(late time.Duration, others []Standing, now time.Time) {
	if !now.Before(d.excusedUntil) {
		d.Mean += (min(late, longestLook) - d.Mean) / lookMemory
	}
	worst, spared := d.Mean > slowFrom, len(others) > 1
	for _, other := range others {
		worst = worst && d.Mean > slowFactor*other.Mean
		spared = spared && !other.Slow && other.Mean <= max(slowFrom, slowFactor*d.Mean)
	}
	switch {
	case !spared:
		d.until = now
	case worst:
		d.until = now.Add(slowFor)
	}
	d.Slow = now.Before(d.until)
}
