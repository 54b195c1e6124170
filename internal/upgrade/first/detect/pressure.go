package detect

import "slices"

const (
	// A lag may grow by slackLaps before it counts as growing.
	slackLaps = 8
	// usualLaps is about as far as a wait for a relay puts predicates behind.
	usualLaps = 128
)

// pressure says whether many predicates are losing ground. The node is then overloaded,
// and every Step takes longer. That holds back ingestion, so that senders are refused
// and events do not pile up saved but unjudged. A backlog that shrinks holds nothing
// back: late senders would only make it larger.
type pressure struct {
	on bool
	// allowed is the lag above which it is on, or 0 while few are behind.
	allowed int64
}

// update takes the laps that each predicate which is behind has yet to go.
func (p *pressure) update(lags []int64, many int) {
	if len(lags) <= many {
		*p = pressure{}
		return
	}
	slices.Sort(lags)
	lag := max(lags[len(lags)-1-many], 0)
	if p.allowed == 0 {
		p.allowed = lag + slackLaps
	}
	p.allowed = min(p.allowed, max(lag, usualLaps)+slackLaps)
	p.on = lag > p.allowed
}
