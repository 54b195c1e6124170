package lag

import "time"

const (
	// A mean follows the last lookMemory looks, and no look counts for more than longestLook. So one stall makes nobody slow.
	lookMemory  = 50
	longestLook = 40 * time.Millisecond
	// A replica is slow once its mean is over slowFrom, and slowFactor times that of each other.
	slowFrom   = 6 * time.Millisecond
	slowFactor = 3
	// All apply the same entries. One that takes starvedFactor times as long over each as both others, and so works for
	// over starvedShare of the time, is slow as soon as it is late. That cost still shows once it is spared, and on time.
	starvedFactor, starvedShare = 1.5, 0.5
	// A backlog goes at the pace of the slowest replica that has senders, so there a smaller difference is worth their move.
	backlogFactor = 1.25
	// It stays so for slowFor, since it has less to do meanwhile, and would seem to have recovered.
	slowFor = 10 * time.Second
	// recoveryTail is how long it may take over the last of its backlog after a fault.
	recoveryTail = 2 * time.Second
)

// Standing is what a replica tells the others of its Delay.
type Standing struct {
	Mean time.Duration
	Slow bool
	// Cost is how long an entry has lately taken to apply. It is 0 from the sixth release.
	Cost time.Duration
}

// Work is how far a replica had got at some time, and how long that had taken it.
type Work struct {
	Entries uint64
	Busy    time.Duration
	At      time.Time
	// Queued is how long the oldest committed entry had waited to be applied.
	Queued time.Duration
	// Backlog says that the shard's senders were catching up.
	Backlog bool
}

// Delay singles out a replica that is often a little late, as on a machine that is short of CPU. Such a one
// may never be far behind. It is not safe for concurrent use.
type Delay struct {
	Standing
	until, excusedUntil time.Time
	// works are those of the last lookMemory looks.
	works []Work
}

// Worked takes the replica's totals before each Look.
func (d *Delay) Worked(w Work) {
	if n := len(d.works); n > 0 && w.Entries < d.works[n-1].Entries {
		d.works = nil
	}
	d.works = append(d.works[max(len(d.works)+1-lookMemory, 0):], w)
	d.Cost = (w.Busy - d.works[0].Busy) / time.Duration(max(w.Entries-d.works[0].Entries, 1))
}

func (d *Delay) costsMoreThan(other Standing) bool {
	factor := starvedFactor
	if d.works[len(d.works)-1].Backlog {
		factor = backlogFactor
	}
	return other.Cost > 0 && float64(d.Cost) > factor*float64(other.Cost)
}

// busy reports whether the replica has worked for much of the time that it remembers.
func (d *Delay) busy() bool {
	if len(d.works) < lookMemory {
		return false
	}
	first, last := d.works[0], d.works[lookMemory-1]
	return float64(last.Busy-first.Busy) > starvedShare*float64(last.At.Sub(first.At))
}

// Excuse is for a replica that has been left, since it is down or far behind. A fault must not keep it out
// once it is back, or the next would send every client to one node.
func (d *Delay) Excuse(down bool, now time.Time) {
	if down || now.Before(d.excusedUntil) {
		d.excusedUntil = now.Add(recoveryTail)
	}
	if down {
		d.works = nil
	}
	if !d.Slow {
		d.Mean = 0
	}
}

// Look takes how late the replica is now, and the standings of all the shard's other replicas. It is given
// none if any is in doubt, since the rest must then do what they can.
func (d *Delay) Look(late time.Duration, others []Standing, now time.Time) {
	starved := (d.Slow || late > slowFrom) && d.busy()
	if d.busy() {
		// With little time to spare, the slightest difference makes a queue. To move the senders for that would only pass it on.
		late = max(late-d.works[lookMemory-1].Queued, 0)
	}
	if !now.Before(d.excusedUntil) {
		d.Mean += (min(late, longestLook) - d.Mean) / lookMemory
	}
	worst, outdone, spared := d.Mean > slowFrom, false, len(others) > 1
	for _, other := range others {
		worst = worst && d.Mean > slowFactor*other.Mean
		starved = starved && d.costsMoreThan(other)
		outdone = outdone || other.Mean > max(slowFrom, slowFactor*d.Mean)
		spared = spared && !other.Slow
	}
	switch {
	case !spared || outdone && !starved:
		d.until = now
	case worst || starved:
		d.until = now.Add(slowFor)
	}
	d.Slow = now.Before(d.until)
}
