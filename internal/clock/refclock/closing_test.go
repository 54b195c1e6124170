package refclock

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// cuedSender flushes whenever a reply reaches it, on a path with jitter. Its machine freezes once,
// and its wall clock now and then steps a little.
type cuedSender struct {
	*rand.Rand
	machine
	view   *View
	floors Floors
	path   Path
	gauge  Gauge
	epoch  int64
	// ceiling is the newest frame's upper bound on the steady clock, before it was raised for being late.
	ceiling int64
	// These are true times: of its newest event, reply and batch, and from which it gets packets after the freeze.
	at, heard, arrived, reconnects int64
	// unchecked has its events that no measurement has closed.
	unchecked []sighting
	// frames counts them, and stands for their seqs. evidence is the newest one's.
	frames   uint64
	evidence Evidence
	jitter   int64
}

const leastTrip, replyJitter = 1300 * us, 400 * us

func newCuedSender(seed uint64) *cuedSender {
	clock := New(Config{})
	clock.SetLimits(5*time.Millisecond, defaultDrift)
	s := &cuedSender{Rand: rand.New(rand.NewPCG(seed, 1)), view: clock.View(), epoch: clock.source.base, jitter: replyJitter}
	s.machine = machine{rate: 1 + (2*s.Float64()-1)*defaultDrift, stopAt: 100*ms + s.Int64N(10*ms), stopOf: 2*ms + s.Int64N(ms<<s.IntN(8))}
	s.reconnects = s.stopAt + s.stopOf + s.Int64N(8*ms)
	return s
}

// flush plays the cue that leaves at a true time, and returns the measurement of the frame that it ends.
func (s *cuedSender) flush(left int64) event.Measurement {
	s.heard = max(s.heard, left+leastTrip+s.Int64N(s.jitter))
	if s.heard >= s.stopAt {
		s.heard = max(s.heard, s.reconnects)
	}
	if s.IntN(20) == 0 {
		s.epoch += s.Int64N(8*ms) - 4*ms
	}
	glance := func() Glance { return Glance{s.read(s.at), s.read(s.at) + s.epoch, s.read(s.at)} }
	evidence := s.floors.Begin(glance(), 0)
	s.ceiling = evidence.First - evidence.Floors[0].Tight
	for s.at < s.heard {
		s.at = min(s.awake(s.at+1+s.Int64N(400*us)), s.heard)
		evidence.Add(glance())
		s.unchecked = append(s.unchecked, sighting{at: s.at, wall: glance().Reading})
	}
	sent := s.read(s.heard)
	s.floors = s.floors.Heard(s.view.AppendReadings(nil, left, left), 0, sent, s.view.drift)
	s.arrived = max(s.arrived, s.heard+leastTrip+s.Int64N(ms<<s.IntN(4)))
	s.path.Note(s.view, sent, Lead(left, sent), left, s.arrived)
	return s.measure(evidence)
}

func (s *cuedSender) measure(e Evidence) event.Measurement {
	s.evidence = e
	s.evidence.Follows = s.frames
	s.frames++
	return s.gauge.Measure(s.view, &s.evidence, &s.path)
}

// release returns the newest of the events that a measurement closes, and forgets them.
func (s *cuedSender) release(m *event.Measurement) (newest sighting, ok bool) {
	for i := len(s.unchecked) - 1; i >= 0 && m.Checked != 0; i-- {
		newest = s.unchecked[i]
		if newest.wall <= m.Checked {
			s.unchecked = s.unchecked[i+1:]
			return newest, true
		}
	}
	return newest, false
}

func TestAClosingMeasurementChecksNoEventThatHidesAFreeze(t *testing.T) {
	t.Parallel()
	frames, prompt, afterFreeze := 0, 0, 0
	for seed := range uint64(2000) {
		s := newCuedSender(seed)
		for left := ms; left < 300*ms; left += 5 * ms {
			m := s.flush(left)
			newest, ok := s.release(&m)
			frames++
			if !ok {
				continue
			}
			if newest.at > left {
				t.Fatalf("seed %d: the reply that left at %d checks the event at %d", seed, left, newest.at)
			}
			if s.heard-newest.at < s.arrived-left+ms {
				prompt++
			}
			if newest.at <= s.stopAt {
				continue
			}
			afterFreeze++
			// No measurement by this reply can put the bound nearer to the clock than its trip.
			hidden := s.ceiling - (s.read(newest.at) - s.view.source.monotonic(newest.at)) - (s.heard - left)
			if hidden > s.view.epsilon/10+2*s.view.drift.gain(s.heard-newest.at) {
				t.Fatalf("seed %d: the event at %d is checked by bounds that hide %d of its freeze", seed, newest.at, hidden)
			}
		}
	}
	t.Logf("%d of %d frames left only a round trip unchecked, and %d followed a freeze", prompt, frames, afterFreeze)
	if prompt < frames*8/10 || afterFreeze == 0 {
		t.Error("too few were checked")
	}
}

func TestAClosingMeasurementStandsInForAnAcknowledgement(t *testing.T) {
	t.Parallel()
	frames, acked := 0, 0
	for seed := range uint64(100) {
		s := newCuedSender(seed)
		for left := ms; left < 300*ms; left += 10 * ms {
			arrived, ended := s.arrived, s.at
			frames++
			if s.flush(left).Acked == 0 {
				continue
			}
			acked++
			if arrived > left {
				t.Fatalf("seed %d: the reply that left at %d answers a frame that came at %d", seed, left, arrived)
			}
			hidden := s.ceiling - (s.read(ended) - s.view.source.monotonic(ended)) - (s.heard - left)
			if hidden > s.view.epsilon/10+2*s.view.drift.gain(s.heard-ended) {
				t.Fatalf("seed %d: the frame that ended at %d is released by bounds that hide %d of its freeze", seed, ended, hidden)
			}
		}
	}
	if acked < frames*8/10 {
		t.Errorf("only %d of %d frames released the one before", acked, frames)
	}
}

func TestAReplyThatIsTooQuickForOneFrameChecksItByTheNext(t *testing.T) {
	t.Parallel()
	frames, cut := 0, 0
	for seed := range uint64(15) {
		s := newCuedSender(seed)
		s.stopOf, s.reconnects, s.jitter = 0, 0, 4*ms
		s.flush(ms)
		for left := 21 * ms; left < 2000*ms; left += 20 * ms {
			m := s.flush(left)
			frames++
			if s.floors.Outdate(&s.evidence, time.Duration(s.view.epsilon)) {
				now := s.read(s.heard)
				m = s.measure(s.floors.Begin(Glance{now, now + s.epoch, now}, 0))
				cut++
			}
			if m.Checked == 0 {
				t.Fatalf("seed %d: the reply that left at %d checks nothing", seed, left)
			}
		}
	}
	if cut == 0 || cut > frames/8 {
		t.Errorf("%d of %d frames were cut short", cut, frames)
	}
}

func TestAFrameOfABacklogChecksTheEventsBeforeItsFloor(t *testing.T) {
	t.Parallel()
	type frame struct {
		Evidence
		// floorLeft is when the reply left that it began with.
		floorLeft int64
	}
	frames, checking := 0, 0
	for seed := range uint64(300) {
		s := newCuedSender(seed)
		var backlog []frame
		for left := ms; left < 400*ms; left += 20 * ms {
			s.at = s.awake(max(s.at, left+leastTrip+s.Int64N(replyJitter)))
			s.floors = s.floors.Heard(s.view.AppendReadings(nil, left, left), s.read(left-leastTrip), s.read(s.at), s.view.drift)
			for i := range backlog {
				s.floors.Cap(&backlog[i].Evidence)
			}
			glance := func() Glance { return Glance{s.read(s.at), s.read(s.at) + s.epoch, s.read(s.at)} }
			evidence := s.floors.Begin(glance(), 0)
			for s.at < left+20*ms {
				s.at = s.awake(s.at + 1 + s.Int64N(500*us))
				evidence.Add(glance())
				s.unchecked = append(s.unchecked, sighting{at: s.at, wall: glance().Reading})
			}
			backlog = append(backlog, frame{evidence, left})
		}
		const left = 5000 * ms
		sent := s.read(left + leastTrip)
		s.path.Note(s.view, sent, Lead(left, sent), left, left+2*leastTrip)
		for _, f := range backlog {
			m := s.gauge.Measure(s.view, &f.Evidence, &s.path)
			frames++
			newest, ok := s.release(&m)
			if ok && newest.at > f.floorLeft {
				t.Fatalf("seed %d: the reply that left at %d checks the event at %d", seed, f.floorLeft, newest.at)
			}
			if ok {
				checking++
			}
		}
	}
	if checking < frames*7/10 {
		t.Errorf("only %d of %d frames checked any event", checking, frames)
	}
}

func TestAFreezeThatIsShorterThanARoundTripIsNotTakenForDelay(t *testing.T) {
	t.Parallel()
	for seed := range uint64(50) {
		s := newCuedSender(seed)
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
