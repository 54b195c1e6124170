package refclock

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// frozenSender flushes whenever a reply reaches it, on a path with jitter. Its machine freezes once,
// and its wall clock now and then steps a little.
type frozenSender struct {
	*rand.Rand
	machine
	view   *View
	floors Floors
	path   Path
	gauge  Gauge
	epoch  int64
	// These are true times: of its newest event, reply and batch, and from which it gets packets after the freeze.
	at, heard, arrived, reconnects int64
}

const leastTrip, replyJitter = 1300 * us, 400 * us

func newFrozenSender(seed uint64) *frozenSender {
	clock := New(Config{})
	clock.SetLimits(5*time.Millisecond, defaultDrift)
	s := &frozenSender{Rand: rand.New(rand.NewPCG(seed, 1)), view: clock.View(), epoch: clock.source.base}
	s.machine = machine{rate: 1 + (2*s.Float64()-1)*defaultDrift, stopAt: 100*ms + s.Int64N(10*ms), stopOf: 2*ms + s.Int64N(ms<<s.IntN(8))}
	s.reconnects = s.stopAt + s.stopOf + s.Int64N(8*ms)
	return s
}

// flush plays the reply that leaves at a true time, and returns the measurement of the frame that it ends.
func (s *frozenSender) flush(left int64) event.Measurement {
	s.heard = max(s.heard, left+leastTrip+s.Int64N(replyJitter))
	if s.heard >= s.stopAt {
		s.heard = max(s.heard, s.reconnects)
	}
	if s.IntN(20) == 0 {
		s.epoch += s.Int64N(8*ms) - 4*ms
	}
	glance := func() Glance { return Glance{s.read(s.at), s.read(s.at) + s.epoch, s.read(s.at)} }
	evidence := s.floors.Begin(glance(), 0)
	for s.at < s.heard {
		s.at = min(s.awake(s.at+1+s.Int64N(400*us)), s.heard)
		evidence.Add(glance())
	}
	sent := s.read(s.heard)
	s.floors = s.floors.Heard(s.view.AppendReadings(nil, left, left), 0, sent, s.view.drift)
	s.arrived = max(s.arrived, s.heard+leastTrip+s.Int64N(ms<<s.IntN(4)))
	s.path.Note(s.view, sent, Lead(left, sent), s.arrived)
	return s.gauge.Measure(s.view, &evidence, &s.path)
}

func TestAFreezeThatIsShorterThanARoundTripIsNotTakenForDelay(t *testing.T) {
	t.Parallel()
	for seed := range uint64(50) {
		s := newFrozenSender(seed)
		s.stopOf, s.reconnects = 2*ms, s.stopAt+2*ms
		for left := ms; left < 300*ms; left += 5 * ms {
			r := s.flush(left).Bounds[0]
			offset := s.read(s.at) + s.epoch - s.view.source.monotonic(s.at)
			if left > s.reconnects+5*ms && r.Mid()-offset > s.stopOf/4 {
				t.Fatalf("seed %d: at %d the range's middle is still %d above the clock", seed, left, r.Mid()-offset)
			}
		}
	}
}
