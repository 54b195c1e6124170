package refclock

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// loneWorld has all processes send to the only node that lives.
func loneWorld(seed uint64) (*world, *simNode) {
	w := newWorld(seed)
	n := w.nodes[0]
	w.nodes[1].dead, w.nodes[2].dead = true, true
	w.at(15*ms, func() {
		for _, p := range w.processes {
			w.failOver(p, n)
		}
	})
	return w, n
}

// Each frame of a fast steady clock comes sooner than the last.
func TestBoundsAtALoneNodeDoNotKeepWidening(t *testing.T) {
	w, _ := loneWorld(1)
	w.processes[0].rate = fastRate
	w.run(10 * second)
	var widest [5]int64
	for _, s := range after(w.seen, 100*ms) {
		i := s.at / (2 * second)
		widest[i] = max(widest[i], s.Proper()[0].Width()/ms)
	}
	if t.Log("the widest bounds in each 2 s, in ms:", widest); widest[4] > widest[0]*3/2 {
		t.Error("bounds keep widening")
	}
}

// One sender's frames take longer than the pause, so none of them arrives before it can have left.
func TestALoneNodesPauseMisordersNoEvents(t *testing.T) {
	for seed := range *seeds {
		w, n := loneWorld(seed)
		n.stopAt, n.stopOf = 300*ms, 5*ms+w.Int64N(15*ms)
		w.least[[2]*machine{&w.processes[1].machine, &n.machine}] = 25 * ms
		w.run(1000 * ms)
		checkOrder(t, seed, w.seen)
		checkOffsets(t, seed, w, after(w.seen, 400*ms))
	}
}

// pausingNode returns a maker of senders to a lone node, which pauses for 60 ms at 2 s.
// A sender posts an event, and returns when that happened by the node's clock.
func pausingNode() func(since int64) func(at, trip int64) event.Range {
	c := New(Config{Self: "a"})
	c.SetReferences([]string{"a"})
	c.SetLimits(100*time.Millisecond, defaultDrift)
	node := machine{rate: 1, stopAt: 2 * second, stopOf: 60 * ms}
	return func(since int64) func(at, trip int64) event.Range {
		ticket, received := new(Request).Ticket(c.View(), node.read(since)), since+50*us
		return func(at, trip int64) event.Range {
			r := NewRequest(ticket, received, at+us, c.View().Drift())
			run := r.Add(nil, Glance{at, c.source.base + at, at}, "p", 0)
			r.Arrive(c.View(), node.read(at+trip))
			m := r.Measure(c.View(), run)
			ticket, received = r.Ticket(c.View(), node.read(at+trip)), at+trip+50*us
			return event.Range{Lo: at - m.Proper()[0].Hi, Hi: at - m.Proper()[0].Lo}
		}
	}
}

// The far sender's trip slows by more than the pause, so only the near one's request shows that.
func TestALoneNodesPauseThatOneSenderShowsCountsForAll(t *testing.T) {
	sender := pausingNode()
	near, far := sender(second), sender(second)
	near(1500*ms, ms)
	far(1500*ms, 100*ms)
	near(2100*ms, ms)
	near(4500*ms, ms)
	later := near(4515*ms, ms)
	if earlier := far(4500*ms, 190*ms); earlier.Lo > later.Hi {
		t.Errorf("an event is put %d ms after one that followed it", (earlier.Lo-later.Hi)/ms)
	}
}

// The partner starts after the pause. The near sender shows it 6 ms after the far one's frame arrives.
func TestALoneNodesPauseThatShowsJustAfterAFrameCountsForIt(t *testing.T) {
	sender := pausingNode()
	near, far := sender(second), sender(second)
	near(1500*ms, ms)
	far(1500*ms, 100*ms)
	partner := sender(3 * second)
	partner(3500*ms, ms)
	later := partner(4515*ms, ms)
	earlier := far(4500*ms, 190*ms)
	near(4695*ms, ms)
	if earlier.Lo > later.Hi {
		t.Errorf("an event is put %d ms after one that followed it", (earlier.Lo-later.Hi)/ms)
	}
}

// The far sender's trip slows by just the pause's length. The near one shows the pause 6 ms after that frame arrives.
func TestALoneNodesPauseThatShowsLaterCountsForAFrameThatSeemedOnTime(t *testing.T) {
	sender := pausingNode()
	near, far := sender(second), sender(second)
	near(1500*ms, ms)
	far(1500*ms, 100*ms)
	partner := sender(3 * second)
	partner(3500*ms, ms)
	later := partner(4515*ms, ms)
	earlier := far(4500*ms, 160*ms)
	near(4665*ms, ms)
	if earlier.Lo > later.Hi {
		t.Errorf("an event is put %d ms after one that followed it", (earlier.Lo-later.Hi)/ms)
	}
}

// No other sender shows the pause.
func TestNoSlowerTripHidesALoneNodesPause(t *testing.T) {
	for _, usual := range []int64{ms, 20 * ms, 100 * ms} {
		for slower := 3 * ms; slower < 200*ms; slower += 10 * ms {
			if usual+slower < 60*ms {
				// The frame then shows the pause itself.
				continue
			}
			far := pausingNode()(second)
			far(1500*ms, usual)
			for at := 2500 * ms; at < 4500*ms; at += 400 * ms {
				if got := far(at, usual+slower); got.Lo > at-60*ms || got.Hi < at-60*ms {
					t.Errorf("with trips of %d ms and then %d more, %d ms is put at %d to %d", usual/ms, slower/ms, at/ms-60, got.Lo/ms, got.Hi/ms)
				}
			}
		}
	}
}

func TestALoneNodeBoundsAnEventByTheReplyBeforeItAndItsArrival(t *testing.T) {
	far := pausingNode()(3 * second)
	far(3200*ms, ms)
	// The node's clock is 60 ms behind since its pause.
	if got := far(4000*ms, 20*ms); abs(got.Lo-3141*ms) > ms || abs(got.Hi-3960*ms) > ms {
		t.Errorf("the event is put at %d to %d ms", got.Lo/ms, got.Hi/ms)
	}
}

// The sender's machine stands still for 200 ms, so its frames come later than before. The first may be held up too.
func TestALoneNodeShowsAStaleClockByItsNextFrame(t *testing.T) {
	for _, every := range []int64{second / 2, 5 * second} {
		for _, heldUp := range []int64{0, 300 * ms} {
			c := New(Config{})
			c.SetLimits(5*time.Millisecond, defaultDrift)
			ticket, received := new(Request).Ticket(c.View(), second), second
			for i, lost := range []int64{0, 0, 200 * ms, 200 * ms, 200 * ms} {
				now, trip := 2*second+int64(i)*every, ms
				if i == 2 {
					trip += heldUp
				}
				read := now - lost
				r := NewRequest(ticket, received, read+us, c.View().Drift())
				run := r.Add(nil, Glance{read, c.source.base + read, read}, "p", 0)
				r.Arrive(c.View(), now+trip)
				if hi := r.Measure(c.View(), run).Bounds[0].Hi; i > 2 && hi > -190*ms {
					t.Errorf("with frames every %d ms and one %d ms late, a clock that is 200 ms slow may be %d ms fast", every/ms, heldUp/ms, hi/ms)
				}
				ticket, received = r.Ticket(c.View(), now+trip), read+trip+ms
			}
		}
	}
}

// The sender seems to have run fast, so only ranges as wide as the time between its requests may prove anything.
func TestALoneNodesShortPauseLeavesEventsWellDated(t *testing.T) {
	for _, pause := range []int64{5 * ms, 20 * ms, 80 * ms} {
		c := New(Config{})
		c.SetLimits(100*time.Millisecond, defaultDrift)
		node := machine{rate: 1, stopAt: 9 * second, stopOf: pause}
		ticket, received := new(Request).Ticket(c.View(), node.read(second)), second+50*us
		for at := 4 * second; at < 20*second; at += 3 * second {
			r, first := NewRequest(ticket, received, at+us, c.View().Drift()), at-2*second
			run := r.Add(nil, Glance{first, c.source.base + first, first}, "p", 0)
			run = r.Add(run, Glance{at, c.source.base + at, at}, "p", 0)
			r.Arrive(c.View(), node.read(at+ms))
			m := r.Measure(c.View(), run)
			if width := m.Bounds[0].Width(); width > pause+20*ms {
				t.Errorf("after a pause of %d ms, the frame at %d s is dated to within %d ms", pause/ms, at/second, width/ms)
			}
			if b := m.Proper()[0]; first-b.Hi > node.read(first) || at-b.Lo < node.read(at) {
				t.Errorf("after a pause of %d ms, the bounds at %d s are wrong", pause/ms, at/second)
			}
			ticket, received = r.Ticket(c.View(), node.read(at+ms)), at+ms+50*us
		}
	}
}
