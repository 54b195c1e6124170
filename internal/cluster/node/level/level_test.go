package level

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/ingest"
	"github.com/skewmon/skewmon/internal/ingest/wire"
	"github.com/skewmon/skewmon/internal/model/event"
)

const (
	ms = int64(time.Millisecond)
	// A sender's frames each hold frameSpan of its history, and it keeps inFlight unanswered.
	frameSpan = 50 * ms
	inFlight  = 5
	bodyBytes = 1000
)

// world is some nodes' queues before one log, which the test applies.
type world struct {
	t       *testing.T
	now     int64
	queues  []*Queue
	senders []*sender
	log     []logged
}

type logged struct {
	seq     uint64
	receipt ingest.Receipt
}

// sender has made a frame every frameSpan since time 0.
type sender struct {
	*world
	queue       *Queue
	sent, saved uint64
	refused     []uint64
}

// newWorld gives each node so many senders, which have been cut off until now.
func newWorld(t *testing.T, now int64, senders ...int) *world {
	w := &world{t: t, now: now}
	for _, count := range senders {
		q := New(func(f *event.Frame, r ingest.Receipt) { w.log = append(w.log, logged{f.Seq, r}) })
		w.queues = append(w.queues, q)
		for range count {
			w.senders = append(w.senders, &sender{world: w, queue: q})
		}
	}
	return w
}

func (s *sender) send(age int64) {
	s.sent++
	s.queue.Submit(&event.Frame{Seq: s.sent, Count: 1, Body: make([]byte, bodyBytes)}, time.Duration(age), s, func() int64 { return s.now })
}

func (s *sender) Done(seq uint64, o wire.Outcome) {
	switch {
	case o.Code != wire.Saved:
		s.refused = append(s.refused, seq)
	case seq != s.saved+1:
		s.t.Fatalf("frame %d reached the log after frame %d", seq, s.saved)
	default:
		s.saved = seq
	}
}

// step lets a millisecond pass, in which the log applies so many frames.
func (w *world) step(frames int) {
	w.now += ms
	for _, s := range w.senders {
		for s.sent < s.saved+inFlight && int64(s.sent+1)*frameSpan <= w.now {
			s.send(w.now - int64(s.sent+1)*frameSpan)
		}
	}
	for i, q := range w.queues {
		q.Step(int64(len(w.log))*bodyBytes, time.Second, w.now)
		if age, crowded := q.Behind(w.now); crowded && w.now%(20*ms) == 0 {
			for _, peer := range w.queues {
				if peer != q {
					peer.Hear(uint64(i), age, w.now)
				}
			}
		}
	}
	w.apply(min(frames, len(w.log)), wire.Saved)
}

func (w *world) apply(frames int, code wire.Code) {
	for _, f := range w.log[:frames] {
		f.receipt.Done(f.seq, wire.Outcome{Code: code})
	}
	w.log = w.log[frames:]
}

// extent returns how far the last and the first sender have got.
func (w *world) extent() (last, first time.Duration) {
	last = time.Duration(w.now)
	for _, s := range w.senders {
		at := time.Duration(int64(s.saved) * frameSpan)
		last, first = min(last, at), max(first, at)
	}
	return last, first
}

func TestSendersThatStartApartEndLevelAtFullSpeed(t *testing.T) {
	// 600 senders make 12 frames a millisecond.
	for name, applied := range map[string]int{"catching up": 18, "overloaded": 6} {
		w := newWorld(t, 20_000*ms, 40, 160, 400)
		var before uint64
		for i, s := range w.senders {
			s.saved = uint64(i * 37 % 60)
			s.sent, before = s.saved, before+s.saved
		}
		const steps = 8000
		for range steps {
			w.step(applied)
		}
		var after uint64
		for _, s := range w.senders {
			after += s.saved
		}
		if last, first := w.extent(); first-last > 400*time.Millisecond || int(after-before) < applied*steps*99/100 {
			t.Errorf("%s: senders are between %v and %v, after %d of a possible %d frames", name, last, first, after-before, applied*steps)
		}
	}
}

func TestOneLateSenderDelaysNoOther(t *testing.T) {
	w := newWorld(t, 60_000*ms, 2)
	late, prompt := w.senders[0], w.senders[1]
	late.send(w.now)
	if prompt.send(0); len(w.log) != 1 || w.log[0].receipt != prompt {
		t.Fatalf("the log has %+v, not just the prompt frame", w.log)
	}
	// Its own next frame must wait, however young its clock makes it.
	late.send(0)
	late.send(2 * w.now)
	w.queues[0].Step(0, time.Second, w.now)
	if w.apply(len(w.log), wire.Saved); late.saved != 3 || w.queues[0].Bytes() != 0 {
		t.Errorf("%d of 3 frames were saved, and %d bytes are held", late.saved, w.queues[0].Bytes())
	}
}

func TestALateFramePassesPromptOnesWhileTheLogIsLong(t *testing.T) {
	w := newWorld(t, 60_000*ms, 2)
	late, prompt, q := w.senders[0], w.senders[1], w.queues[0]
	q.Step(pressedAbove+1, time.Second, w.now)
	prompt.send(0)
	late.send(w.now)
	if q.Step(pressedAbove+1, time.Second, w.now); len(w.log) != 2 || w.log[0].receipt.(*frame).receipt != late {
		t.Errorf("the log has %+v", w.log)
	}
}

func TestAReplicaThatTrailsHoldsOnlyLateFrames(t *testing.T) {
	w := newWorld(t, 60_000*ms, 2*leastWindow/bodyBytes)
	q := w.queues[0]
	holds := func(age int64) bool {
		q.Step(pressedAbove+1, time.Second, w.now)
		for _, s := range w.senders {
			s.send(age)
		}
		return q.Step(pressedAbove+1, time.Second, w.now)
	}
	if !holds(0) {
		t.Fatal("a backlog of all the replicas held no frame")
	}
	q.SetTrailing(true)
	if holds(0) || len(w.log) != 2*len(w.senders) {
		t.Errorf("only %d prompt frames reached the log", len(w.log))
	}
	if !holds(w.now) {
		t.Error("no late frame was held")
	}
}

func TestAPeerThatFallsSilentHoldsNobodyBack(t *testing.T) {
	w := newWorld(t, 60_000*ms, 1)
	q := w.queues[0]
	q.Hear(2, Standing{Age: time.Minute}, w.now)
	w.senders[0].send(0)
	if !q.Step(idleBelow, time.Second, w.now+newsLasts) {
		t.Fatal("a frame went ahead of a peer's older ones")
	}
	if q.Step(idleBelow, time.Second, w.now+newsLasts+1) {
		t.Error("the frame is still held")
	}
}

func TestANodeThatIsAheadFillsOnlyALogThatStaysIdle(t *testing.T) {
	w := newWorld(t, 60_000*ms, 1)
	q := w.queues[0]
	q.Hear(2, Standing{Age: time.Minute}, w.now)
	w.senders[0].send(0)
	if !q.Step(idleBelow, time.Second, w.now) || !q.Step(0, time.Second, w.now+idleFor) {
		t.Fatal("a frame went ahead of a peer's older ones")
	}
	if q.Step(0, time.Second, w.now+idleFor+1) {
		t.Error("the log stands idle while a frame is held")
	}
}

func TestARefusalReachesTheFramesHeldBehindIt(t *testing.T) {
	w := newWorld(t, 60_000*ms, 1)
	s, q := w.senders[0], w.queues[0]
	s.send(w.now)
	q.Step(0, time.Second, w.now)
	s.send(w.now)
	w.apply(1, wire.Overloaded)
	if q.Step(0, time.Second, w.now); !slices.Equal(s.refused, []uint64{1, 2}) || len(w.log) > 0 || q.Bytes() > 0 {
		t.Errorf("frames %v were refused, %d went on, and %d bytes are held", s.refused, len(w.log), q.Bytes())
	}
}

func TestAFullQueueTakesOnlyTheOldestFramesAndThenNone(t *testing.T) {
	w := newWorld(t, 60_000*ms, 2)
	old, young, q := w.senders[0], w.senders[1], w.queues[0]
	for q.Bytes() < Limit {
		old.send(w.now)
	}
	young.send(w.now / 2)
	for q.Bytes() < 2*Limit && len(old.refused) == 0 {
		old.send(w.now)
	}
	if old.send(w.now); len(young.refused) != 1 || !slices.Equal(old.refused, []uint64{old.sent}) {
		t.Errorf("the young sender was refused %v, and the old one %v", young.refused, old.refused)
	}
	if q.Flush(); len(w.log) != int(old.sent)-1 {
		t.Errorf("%d of %d frames were passed on", len(w.log), old.sent-1)
	}
}

func TestAQuickDetectorGetsAsMuchTimeInHandAsASlowOne(t *testing.T) {
	for _, applied := range []int{10, 40} {
		w := newWorld(t, 20_000*ms, 600)
		for range 1000 {
			w.step(applied)
		}
		if inHand := int64(len(w.log)/applied) * ms; inHand < min(windowSpan, int64(idleLimit/(bodyBytes+frameCost)/applied)*ms*3/4) || inHand > 2*windowSpan {
			t.Errorf("a log that applies %d frames a millisecond has %v of work", applied, time.Duration(inHand))
		}
	}
}

func TestALargeFlushThatIsAppliedInTimeHoldsNoFrame(t *testing.T) {
	w := newWorld(t, 60_000*ms, 1)
	w.queues[0].Step(4*pressedAbove, pressedAfter, w.now)
	if w.senders[0].send(0); len(w.log) != 1 {
		t.Error("a prompt frame was held")
	}
}
