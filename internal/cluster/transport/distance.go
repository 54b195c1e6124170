package transport

import "time"

// A far peer takes longer over everything, without being any less alive. So a link measures its round trip:
// each pulse gives the count of the empty messages that have come in, and the sender times one of those now and then.

const (
	// probeEvery is how often a link that carries calls is measured.
	probeEvery = time.Second
	// farthest bounds what is allowed for.
	farthest = pulseTimeout / 2
)

// distance is a link's measure of its round trip.
type distance struct {
	// probes counts the connection's empty messages. The one that is timed has number timed, and left at sent.
	probes, timed byte
	sent          time.Time
	waiting       bool
	// last holds the newest two measurements, if known.
	last  [2]time.Duration
	known bool
}

// connect begins a new connection's count. What was measured stays.
func (d *distance) connect() { *d = distance{last: d.last, known: d.known} }

func (d *distance) due(now time.Time) bool { return !d.waiting && now.Sub(d.sent) > probeEvery }

func (d *distance) probe(now time.Time) {
	if d.probes++; !d.waiting {
		d.timed, d.sent, d.waiting = d.probes, now, true
	}
}

// pulsed takes the count that a pulse gave.
func (d *distance) pulsed(count byte, now time.Time) {
	if d.waiting && count-d.timed < 128 {
		d.waiting = false
		d.note(now.Sub(d.sent))
	}
}

// note leaves out the wait for the next pulse, so that a near peer is at no distance.
func (d *distance) note(took time.Duration) {
	took = min(max(took-pulse, 0), farthest)
	if !d.known {
		d.last[1], d.known = took, true
	}
	d.last = [2]time.Duration{d.last[1], took}
}

// roundTrip goes by the lesser of two, so that one pause of either node does not count.
func (d *distance) roundTrip() time.Duration { return min(d.last[0], d.last[1]) }
