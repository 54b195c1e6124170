package refclock

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// fastRate is what has been seen of CLOCK_MONOTONIC_RAW under a right wall clock.
const fastRate = 1.04

// expectNear fails if a measurement's first bound is far from the clock's true offset from the cluster's time.
func expectNear(t *testing.T, m *event.Measurement, at, offset int64) {
	t.Helper()
	b := m.Bounds[0]
	if m.N > 0 && (offset < b.Lo-m.Wall-ms || offset > b.Hi-m.Wall+ms) {
		t.Fatalf("the event at %d ms is measured as %d to %d µs out, and is %d", at/ms, (b.Lo-m.Wall)/us, (b.Hi-m.Wall)/us, offset/us)
	}
}

// postEverySecond has an HTTP sender with a right wall clock post five events a second, to a node whose
// wall clock is right too. Their steady clocks run at the given rates.
func postEverySecond(t *testing.T, senderRate, nodeRate float64) {
	t.Helper()
	sender, node := machine{rate: senderRate}, machine{rate: nodeRate}
	c := New(Config{Self: "a"})
	c.SetReferences([]string{"a"})
	c.SetLimits(5*time.Millisecond, defaultDrift)
	origin, now := c.source.base, int64(0)
	pass := func(d int64) {
		for until := now + d; now < until; {
			now += int64(probeEvery)
			reads := c.source.monotonic(node.read(now))
			c.update(func() { c.readEpoch(origin+now-reads, reads) })
		}
	}
	pass(second)
	ticket, received := new(Request).Ticket(c.View(), node.read(now)), sender.read(now+50*us)
	for round, measured := 0, 0; round < 5; round++ {
		r := NewRequest(ticket, received, sender.read(now+second-50*us), c.View().Drift())
		runs := map[int64]*Run{}
		// The first event is older than any answer.
		for at := now - 100*ms; at < now+second; at += 200 * ms {
			if at > now || round == 0 {
				runs[at] = r.Add(nil, Glance{sender.read(at), origin + at, sender.read(at)}, "p", 0)
			}
		}
		pass(second)
		if !r.Arrive(c.View(), node.read(now)) {
			t.Fatal("the ticket is not taken")
		}
		for at, run := range runs {
			m := r.Measure(c.View(), run)
			measured += min(m.N, 1)
			if expectNear(t, &m, at, 0); m.Estimated && senderRate > nodeRate {
				t.Fatal("a clock that breaks max_drift is estimated")
			}
		}
		if measured < 5*(round+1) {
			t.Fatalf("only %d events are measured", measured)
		}
		ticket, received = r.Ticket(c.View(), node.read(now)), sender.read(now+50*us)
	}
}

func TestAFastSteadyClockIsNotMeasuredWronglyOverHTTP(t *testing.T) {
	for name, rates := range map[string][2]float64{"the sender's": {fastRate, 1}, "the node's": {1, fastRate}, "both": {fastRate, fastRate}} {
		t.Run(name, func(t *testing.T) { postEverySecond(t, rates[0], rates[1]) })
	}
}

func TestAFastSteadyClockCarriesNothingBackOverAnOutage(t *testing.T) {
	t.Parallel()
	w := newWorld(1)
	p := w.processes[0]
	p.rate = fastRate
	w.cutOff(300*ms, 1300*ms)
	w.run(1500 * ms)
	for _, s := range after(w.seen, 100*ms) {
		if s.process == p {
			expectNear(t, &s.Measurement, s.at, s.wall-w.nodes[0].source.monotonic(w.nodes[0].read(s.at))-w.nodes[0].View().wall)
		}
	}
}

// The sender is 12 ms slow, and makes no event near either end of the time between two requests.
func TestAFastSteadyClockHidesNoSkew(t *testing.T) {
	sender, c := machine{rate: fastRate}, New(Config{Self: "a"})
	c.SetReferences([]string{"a"})
	c.SetLimits(5*time.Millisecond, defaultDrift)
	ticket := new(Request).Ticket(c.View(), second)
	for now := second; now < 3*second; now += 400 * ms {
		r := NewRequest(ticket, sender.read(now+50*us), sender.read(now+400*ms-50*us), c.View().Drift())
		var runs []*Run
		for at := now + 50*ms; at < now+90*ms; at += 10 * ms {
			runs = append(runs, r.Add(nil, Glance{sender.read(at), c.View().Wall(at) - 12*ms, sender.read(at)}, "p", 0))
		}
		r.Arrive(c.View(), now+400*ms)
		for _, run := range runs {
			m := r.Measure(c.View(), run)
			if expectNear(t, &m, now, -12*ms); now > second && m.Bounds[0].Hi-m.Wall > -5*ms {
				t.Fatalf("at %d ms the clock may be %d µs out, which is no skew", now/ms, (m.Bounds[0].Hi-m.Wall)/us)
			}
		}
		ticket = r.Ticket(c.View(), now+400*ms)
	}
}
