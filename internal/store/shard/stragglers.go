package shard

import (
	"time"

	"github.com/skewmon/skewmon/internal/base/varint"
)

// lag is where a process stands that the oldest step waits for.
type lag struct {
	process string
	// events counts those that it has saved. label is that of its newest, and left how much further it must get.
	events      uint64
	label, left int64
	// movePast stops waiting for it. Unless it is blameless, its clock is at fault.
	movePast func(blameless bool)
}

// sighting is where a laggard stood when it was first found sending, and in the way of the oldest step.
type sighting struct {
	process string
	at      time.Duration
	events  uint64
	label   int64
	// latest counts its events at the last look.
	latest uint64
}

// patienceWithStragglers is for how long one is waited for, given that for silent processes. It is 0 while that has no end.
func (m *Machine) patienceWithStragglers(silence time.Duration, overdue bool) time.Duration {
	switch {
	case m.filled(moveAt):
		return silence
	case overdue:
		return m.judge.maxSilence()
	}
	return 0
}

// moveStragglers goes on without the laggards that keep sending, but do not gain on the present, as on a clock that is far behind.
// A patience of 0 only watches them. Each is judged only when it has just saved more: a pause says nothing of its pace,
// and may be only that of its copies.
func (m *Machine) moveStragglers(lags []lag, patience time.Duration) {
	r, credit := &m.retention, max(patience, minSilence)
	if m.filled(moveAt) {
		credit = minSilence
	}
	before := map[string]sighting{}
	for _, s := range r.sightings {
		before[s.process] = s
	}
	r.sightings = nil
	for _, lag := range lags {
		s, seen := before[lag.process]
		if !seen || lag.events == s.events {
			s = sighting{lag.process, r.now, lag.events, lag.label, lag.events}
		}
		sends := lag.events != s.latest
		s.latest = lag.events
		watched := r.now - s.at
		// A good start excuses a pause, but not for long if the others are about to be refused.
		s.label = max(s.label, lag.label-gaining(watched)-int64(credit))
		if patience > 0 && sends && watched >= minSilence && straggles(lag.left, lag.label-s.label, watched, patience) {
			// The pace of one in a full shard may be the shard's doing.
			lag.movePast(m.filled(steps) || lag.label-s.label > gaining(watched))
		} else {
			r.sightings = append(r.sightings, s)
		}
	}
}

// gaining is how much time of its own a laggard must cover to be catching up, and not just keeping its distance.
func gaining(watched time.Duration) int64 { return int64(watched + watched/8) }

// straggles judges a laggard that has covered some time of its own while it was watched, and has some left.
func straggles(left, covered int64, watched, patience time.Duration) bool {
	if left <= 0 {
		// It is in the way as a relay, for an event that it does not come to.
		return watched >= patience
	}
	return covered <= gaining(watched)
}

func appendSightings(b []byte, sightings []sighting) []byte {
	b = varint.AppendUints(b, uint64(len(sightings)))
	for _, s := range sightings {
		b = varint.AppendInts(varint.AppendUints(varint.AppendBytes(b, s.process), uint64(s.at), s.events), s.label)
		b = varint.AppendUints(b, s.latest)
	}
	return b
}

func readSightings(in *varint.Reader) (sightings []sighting) {
	for range in.Count() {
		sightings = append(sightings, sighting{in.Text(), time.Duration(in.Uint()), in.Uint(), in.Int(), in.Uint()})
	}
	return sightings
}
