package track

import (
	"math/bits"

	"github.com/skewmon/skewmon/internal/base/serial"
)

// leastLagBits makes lags of under a millisecond alike, so that a good clock's never changes.
const leastLagBits = 20

// lags bounds how far a process's readings are behind their labels, from any label on, without a look at its events.
// A bound is a number of bits, which keeps the list short however a clock drifts.
type lags struct {
	now uint8
	// earlier holds those that were greater, oldest and greatest first.
	earlier []pastLag
}

type pastLag struct {
	bits  uint8
	until int64
}

func (l *lags) note(p *Point) {
	now := uint8(max(bits.Len64(uint64(max(p.Label-p.Time, 0))), leastLagBits))
	if now < l.now {
		l.earlier = append(l.earlier, pastLag{l.now, p.Label})
	}
	for now > l.now && len(l.earlier) > 0 && l.earlier[len(l.earlier)-1].bits <= now {
		l.earlier = l.earlier[:len(l.earlier)-1]
	}
	l.now = now
}

func (l *lags) from(label int64) int64 {
	most := l.now
	for _, past := range l.earlier {
		if past.until > label {
			most = max(most, past.bits)
		}
	}
	return int64(uint64(1)<<most - 1)
}

func (l *lags) visit(c *serial.Codec) {
	serial.Ints(c, &l.now)
	serial.Slice(c, &l.earlier, func(past *pastLag) {
		serial.Ints(c, &past.bits)
		serial.Ints(c, &past.until)
	})
}

// Lag returns a bound on how far a reading is behind its label, in the processes that are being judged, from a label on.
func (s *Store) Lag(label int64) (lag int64) {
	for _, t := range s.byID {
		if len(t.watches) > 0 {
			lag = max(lag, t.lags.from(label))
		}
	}
	return lag
}
