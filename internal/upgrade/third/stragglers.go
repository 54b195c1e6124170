package third

import (
	"time"

	"github.com/skewmon/skewmon/internal/base/varint"
)

// obstacle is an event that cannot expire yet, and whom its predicates wait for.
type obstacle struct {
	process  uint32
	pos      uint64
	laggards []string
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

// moveStragglers goes on without the laggards that keep sending, but are not catching up, or will not be
// out of the way within the given time. A patience of 0 only watches them. Each is judged only when it has
// just saved more: a pause says nothing of its pace, and may be only that of its copies.
func (m *Machine) moveStragglers(o obstacle, patience time.Duration) {
	r, movePast, watch := &m.retention, m.detector.MovePast, minSilence
	if m.overdrawn() {
		// Those that are refused meanwhile must not fall behind by more than a step's expiry makes room for.
		step := (r.now - r.marks[0].at) / steps
		movePast, watch = m.detector.ForcePast, min(step, watch)
	}
	before := map[string]sighting{}
	for _, s := range r.sightings {
		before[s.process] = s
	}
	r.sightings = nil
	for _, name := range o.laggards {
		lag := m.detector.LagBehind(name, o.process, o.pos)
		s, seen := before[name]
		if !seen || lag.Events == s.events {
			s = sighting{name, r.now, lag.Events, lag.Label, lag.Events}
		}
		sends := lag.Events != s.latest
		s.latest = lag.Events
		if watched := r.now - s.at; patience > 0 && sends && watched >= watch && straggles(lag.Left, lag.Label-s.label, watched, patience) {
			// One that is catching up has a backlog, and the pace of one in a full shard is the shard's doing.
			movePast(name, o.process, o.pos, m.filled(steps) || lag.Label-s.label > int64(watched+watched/8))
		} else {
			r.sightings = append(r.sightings, s)
		}
	}
}

// straggles judges a laggard that has gained some time of its own while it was watched, and has some left.
func straggles(left, gained int64, watched, patience time.Duration) bool {
	if left <= 0 {
		// It is in the way as a relay, for an event that it does not come to.
		return watched >= patience
	}
	return gained < int64(watched) || float64(left)*float64(watched) > float64(gained)*float64(patience)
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
