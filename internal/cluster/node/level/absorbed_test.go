package level

import (
	"testing"
	"time"
)

func TestAShortBacklogStaysInTheLog(t *testing.T) {
	w := newWorld(t, 60_000*ms, 2*crowd)
	q := w.queues[0]
	q.Step(4*pressedAbove, 600*time.Millisecond, w.now)
	for i, s := range w.senders {
		// Half have just come from another node, and resend.
		s.send(int64(i%2) * 400 * ms)
	}
	if len(w.log) != len(w.senders) || q.Crowded(w.now) {
		t.Fatalf("%d frames of %d went to the log", len(w.log), len(w.senders))
	}
	q.SetFull(true)
	q.Step(4*pressedAbove, 600*time.Millisecond, w.now)
	if w.senders[0].send(0); q.Bytes() == 0 {
		t.Error("a frame was passed to an outbox that is full")
	}
}

func TestOnlyACrowdThatIsFarBehindGoesInFewRounds(t *testing.T) {
	w := newWorld(t, 60_000*ms, crowd, 1)
	q, peer := w.queues[0], w.queues[1]
	for _, s := range w.senders[:crowd-1] {
		s.send(10_000 * ms)
	}
	if q.Beat(w.now) > time.Millisecond || q.Crowded(w.now) {
		t.Errorf("a few late senders have a beat of %v", q.Beat(w.now))
	}
	if w.senders[crowd-1].send(10_000 * ms); q.Beat(w.now) != longestBeat || !q.Crowded(w.now) {
		t.Errorf("a crowd has a beat of %v", q.Beat(w.now))
	}
	if peer.Hear(0, Standing{Age: 10 * time.Second}, w.now); !peer.Crowded(w.now) {
		t.Error("its peer would take clients meanwhile")
	}
}

func TestANodeThatIsAheadLeavesALogIdleWhileTheLastIsBusy(t *testing.T) {
	w := newWorld(t, 60_000*ms, 1, crowd)
	quick, last := w.queues[0], w.queues[1]
	for _, s := range w.senders[1:] {
		for range 2 * leastWindow / bodyBytes / crowd {
			s.send(10_000 * ms)
		}
	}
	for i, unapplied := range []int64{idleBelow, 0} {
		w.now += 2 * idleFor
		last.Step(unapplied, time.Second, w.now)
		standing, _ := last.Behind(w.now)
		quick.Hear(1, standing, w.now)
		if i == 0 {
			w.senders[0].send(5000 * ms)
		}
		if held := quick.Step(0, 0, w.now); held != (unapplied > 0) {
			t.Errorf("while the last node has %d bytes to apply, held is %v", unapplied, held)
		}
	}
}
