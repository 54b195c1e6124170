// Package lag tells whether one replica is behind the others, from what they say they have reached.
//
// It has no goroutines and reads no clock.
package lag

import (
	"slices"
	"time"
)

// Gauge follows a count that rises alike on all replicas. It is not safe for concurrent use.
type Gauge struct {
	// Limit is how long the replica may take to reach what another has.
	Limit time.Duration

	// unreached is in the order of hearing.
	unreached []report
	behind    bool
}

type report struct {
	count     uint64
	at, until time.Time
}

// Hear takes another replica's count. That is forgotten after life, since the other may have failed by then.
func (g *Gauge) Hear(count uint64, now time.Time, life time.Duration) {
	g.unreached = append(g.unreached, report{count, now, now.Add(life)})
}

// Late is for how long the replica had lacked what another has, at the last call of Behind.
func (g *Gauge) Late(now time.Time) time.Duration {
	if len(g.unreached) == 0 {
		return 0
	}
	return now.Sub(g.unreached[0].at)
}

// Behind takes the replica's own count. Once past the limit, it is behind until it is within half of that.
func (g *Gauge) Behind(own uint64, now time.Time) bool {
	g.unreached = slices.DeleteFunc(g.unreached, func(r report) bool { return r.count <= own || now.After(r.until) })
	limit := g.Limit
	if g.behind {
		limit /= 2
	}
	g.behind = len(g.unreached) > 0 && now.Sub(g.unreached[0].at) >= limit
	return g.behind
}
