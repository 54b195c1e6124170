package oracle

import (
	"github.com/skewmon/skewmon/internal/clock/refclock"
	"github.com/skewmon/skewmon/internal/model/event"
)

const (
	cueEvery = 20 * ms
	// A batch takes up to cuedJitter longer than its path does. A machine that wakes gets no packets for up to wakesSlowly.
	cuedJitter, wakesSlowly = 4 * ms, 60 * ms
	// After an outage, the events of catchUpPace cues are sent at each.
	catchUpPace = 2
)

// streamer sends a process's events over the SDK's protocol, in a batch for each reply, which is its cue.
type streamer struct {
	sender
	node
	run    int
	floors refclock.Floors
	path   refclock.Path
	gauge  refclock.Gauge
	// unsent has the events of each cue that an outage has held up.
	unsent []cued
	// unacked are the events under way, and acked is the last before them.
	unacked []*Event
	acked   *Event
	// arrives is the true time at which the newest batch does.
	arrives int64
}

// cued is the events between two cues, and what their process had heard before them.
type cued struct {
	events []*Event
	floors refclock.Floors
	acked  *Event
}

func (d *Day) stream(who int, events []*Event) {
	s := streamer{sender: sender{Day: d, who: who, free: boot}, node: runs()[0], acked: &Event{}}
	for left := origin - 100*ms; len(events)+len(s.unsent) > 0; left += cueEvery {
		s.free = max(s.free+1, s.hears(left+s.delay(PathDown, left)))
		n := 0
		for n < len(events) && events[n].True < s.free {
			n++
		}
		if n > 0 {
			s.unsent, events = append(s.unsent, cued{events[:n], s.floors, s.acked}), events[n:]
		}
		if d.inOutage(left) {
			s.run = d.runAt(left)
			s.node, s.path, s.gauge = runs()[s.run], refclock.Path{}, refclock.Gauge{}
			continue
		}
		// A new connection sends nothing before its first reply.
		for i := 0; i < catchUpPace && len(s.unsent) > 0 && !d.inOutage(left-cueEvery); i++ {
			s.flush(&s.unsent[0], left)
			s.unsent = s.unsent[1:]
		}
		s.floors = s.floors.Heard(s.AppendReadings(nil, left-boot, left-boot), 0, s.steady(s.free), s.Drift())
		for len(s.unacked) > 0 && s.unacked[0].arrives+ms < left {
			s.acked, s.unacked = s.unacked[0], s.unacked[1:]
		}
	}
}

func (w *Weather) inOutage(t int64) bool {
	for m := range w.of(0, Outage) {
		if since := t - origin - m.At; 0 <= since && since < m.Size {
			return true
		}
	}
	return false
}

// hears returns when the process gets a reply that reaches its machine at a true time.
func (s *streamer) hears(t int64) int64 {
	if woke := s.awake(t); woke > t {
		return s.awake(woke + s.rng(int(woke), 6).Int64N(wakesSlowly))
	}
	return t
}

// flush sends a batch on hearing the cue that left at a true time.
func (s *streamer) flush(c *cued, left int64) {
	events, sent := c.events, s.steady(s.free)
	// Every second actor has none, so that its fine bounds can show a slight skew of the others.
	jitter := s.rng(int(left), 7).Int64N(cuedJitter) * int64(1-s.who%2)
	s.arrives = max(s.arrives+1, s.free+s.delay(PathUp, s.free)+jitter+s.stall(events))
	s.path.Note(s.View, sent, refclock.Lead(left-boot, sent), s.arrives-boot)
	for from, to := 0, 1; from < len(events); from, to = to, to+1 {
		for to < len(events) && events[to].Seq > 1 && events[to].Step == 0 && abs(s.epoch(events[to])-s.epoch(events[from])) < ms/2 {
			to++
		}
		s.sendFrame(c, events[from:to])
	}
	s.unacked = append(s.unacked, events...)
}

func (s *streamer) epoch(e *Event) int64 { return e.Time - s.steady(e.True) }

func (s *streamer) sendFrame(c *cued, events []*Event) {
	first, acked := events[0], uint64(0)
	if first.Seq == 1 {
		s.gauge, s.encoder = refclock.Gauge{}, event.Encoder{}
	} else if c.acked.Stream == first.Stream {
		acked = c.acked.Seq
	}
	evidence := c.floors.Begin(s.glance(first, s.node), acked)
	for _, e := range events {
		evidence.Add(s.glance(e, s.node))
	}
	m := s.gauge.Measure(s.View, &evidence, &s.path)
	s.save(events, s.dated(m, s.run, first.True, events[len(events)-1].True, s.arrives), s.arrives)
}
