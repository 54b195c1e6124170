package sdk

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/clock/refclock"
	"github.com/skewmon/skewmon/internal/ingest/wire"
)

const (
	asked = 5 * time.Millisecond
	// quickest is a round trip through empty queues.
	quickest = time.Millisecond
	// TCP repairs one loss along with the next flush. After two in a row it waits resendAfter.
	resendAfter = 200 * time.Millisecond
)

// crowd simulates clients that flush through one queue, on a clock of its own.
type crowd struct {
	random  *rand.Rand
	clients []*member
	// Each flush takes cost to pass. It is lost if it would wait longer than room.
	cost, room time.Duration
	now, idle  int64
}

type member struct {
	pace   pace
	queues queueGauge
	next   int64
	// lostAt is when the first flush of the present silence left, or 0.
	lostAt int64
}

func (c *crowd) add(n int) {
	for range n {
		c.clients = slices.Insert(c.clients, 0, &member{next: c.now})
	}
}

// run returns the flushes a second that passed, the share that was lost, and the median wait.
func (c *crowd) run(length time.Duration) (passed, lost float64, median time.Duration) {
	var waits []time.Duration
	for end := c.now + int64(length); c.clients[0].next < end; {
		m := c.clients[0]
		c.now = m.next
		if wait := time.Duration(max(c.idle-c.now, 0)); wait > c.room {
			if m.lostAt != 0 {
				m.next += int64(resendAfter)
			}
			lost, m.lostAt = lost+1, cmp.Or(m.lostAt, c.now)
		} else {
			c.idle, waits = c.now+int64(wait+c.cost), append(waits, wait)
			m.answered(quickest+wait, c.now, len(c.clients))
		}
		every := max(m.pace.inForce(asked), asked)
		m.next += int64(every*7/8) + c.random.Int64N(int64(every/4))
		i, _ := slices.BinarySearchFunc(c.clients[1:], m.next, func(o *member, at int64) int { return cmp.Compare(o.next, at) })
		copy(c.clients, c.clients[1:i+1])
		c.clients[i] = m
	}
	slices.Sort(waits)
	return float64(len(waits)) / length.Seconds(), lost / (lost + float64(len(waits))), waits[len(waits)/2]
}

func (m *member) answered(trip time.Duration, now int64, clients int) {
	m.pace.ease(now)
	share := share{asked: asked, processes: 1, clients: clients}
	if silence := time.Duration(now - m.lostAt); m.lostAt != 0 && silence > doubtAfter {
		m.pace.unanswered(silence, share)
	}
	m.lostAt = 0
	m.pace.queued(m.queues.wait(trip, now), share)
}

func TestACrowdSettlesAtWhatTheNetworkCarries(t *testing.T) {
	const carried = 8000
	c := &crowd{random: rand.New(rand.NewPCG(1, 2)), cost: time.Second / carried, room: 20 * time.Millisecond, now: int64(time.Hour)}
	for _, joining := range []int{333, 167} {
		c.add(joining)
		c.run(3 * time.Second)
		passed, lost, median := c.run(20 * time.Second)
		if t.Log(passed, lost, median); passed < carried/2 || lost > 0.001 || median > 5*time.Millisecond {
			t.Errorf("%d clients passed %.0f flushes a second, lost %.2f%%, and waited %v", len(c.clients), passed, 100*lost, median)
		}
	}
	c.cost = time.Microsecond
	c.run(15 * time.Second)
	for _, m := range c.clients {
		if m.pace.stretch > asked {
			t.Fatalf("with room again, a client still waits %v", m.pace.stretch)
		}
	}
}

// stretchAfter gives the longest and the last stretch of a client whose round trips it does not affect.
func stretchAfter(length time.Duration, clients int, trip func(i int, since time.Duration) time.Duration) (longest, last time.Duration) {
	var m member
	for i, since := 0, time.Duration(0); since < length; i, since = i+1, since+max(m.pace.stretch, asked) {
		m.answered(trip(i, since), int64(time.Hour+since), clients)
		longest = max(longest, m.pace.stretch)
	}
	return longest, m.pace.stretch
}

func TestSingleSlowTripsDoNotStretchTheInterval(t *testing.T) {
	if longest, _ := stretchAfter(time.Minute, 1000, func(i int, _ time.Duration) time.Duration {
		return quickest + time.Duration(i%2)*40*time.Millisecond
	}); longest != 0 {
		t.Errorf("the stretch reached %v", longest)
	}
}

func TestFewClientsDoNotTakeJitterForTheirOwnQueue(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	if longest, _ := stretchAfter(time.Minute, 5, func(int, time.Duration) time.Duration {
		return quickest + time.Duration(random.Int64N(int64(30*time.Millisecond)))
	}); longest != 0 {
		t.Errorf("the stretch reached %v", longest)
	}
}

func TestALongerRouteBecomesTheUsualOne(t *testing.T) {
	longest, last := stretchAfter(30*time.Second, 1000, func(_ int, since time.Duration) time.Duration {
		if since > time.Second {
			return quickest + 20*time.Millisecond
		}
		return quickest
	})
	if longest <= asked || last > asked {
		t.Errorf("the stretch reached %v, and ended at %v", longest, last)
	}
}

func TestSilencesDoubleTheIntervalUnlessTheConnectionIsShared(t *testing.T) {
	var alone, shared pace
	for _, want := range []int64{10, 20, 40, 80, 160, 200, 200} {
		alone.unanswered(200*time.Millisecond, share{asked: asked, processes: 1})
		shared.unanswered(200*time.Millisecond, share{asked: asked, processes: 50})
		if alone.stretch.Milliseconds() != want || shared.stretch != 0 {
			t.Fatalf("the stretches are %v and %v, want %d ms and 0", alone.stretch, shared.stretch, want)
		}
	}
}

func TestASlowNodeIsNotASlowNetwork(t *testing.T) {
	// The batch left at 1000. By its own clock, the node had it from 70 to 570.
	m := &wire.Reply{Echo: 1000, Readings: []refclock.Reading{{At: 9560, Ceiling: 9080}, {At: 570, Ceiling: 70}}}
	if got := networkTime(m, 1530); got != 30 {
		t.Errorf("the network took %d ns", got)
	}
}

func TestOnlyACrowdedNetworkSlowsTheSearchForANode(t *testing.T) {
	good := &contact{Settings: wire.Settings{FlushEvery: asked}, stretch: asked}
	wait, _ := good.nextFlush(int64(time.Hour + time.Millisecond))
	if good.caution() != 0 || good.longestRedial() != maxRedial || wait != asked-time.Millisecond {
		t.Errorf("a good network has a caution of %v, redials every %v, or flushes out of step", good.caution(), good.longestRedial())
	}
	crowded := &contact{Settings: good.Settings, stretch: 55 * time.Millisecond}
	if crowded.caution() != 200*time.Millisecond || crowded.longestRedial() != 1800*time.Millisecond {
		t.Errorf("a crowded network has a caution of %v, and redials every %v", crowded.caution(), crowded.longestRedial())
	}
}

func TestOneHiccupLeavesALinkInStep(t *testing.T) {
	var m member
	for i, trip := range []time.Duration{quickest, quickest, 30 * time.Millisecond, 20 * time.Millisecond, quickest} {
		m.answered(trip, int64(time.Hour+time.Duration(i)*20*time.Millisecond), 200)
		if stretch := m.pace.inForce(asked); stretch != 0 {
			t.Fatalf("after reply %d the link flushes every %v", i, stretch)
		}
	}
}

func TestOneSilenceLeavesALinkInStepWhenTheNodeSpeedsUpAgain(t *testing.T) {
	var p pace
	p.unanswered(200*time.Millisecond, share{asked: 40 * time.Millisecond, processes: 1, clients: 200})
	if stretch := p.inForce(asked); stretch != 0 {
		t.Errorf("the link flushes every %v", stretch)
	}
}

func TestWrongClocksFlushAtTheSameInstants(t *testing.T) {
	const every, trip = 10 * time.Millisecond, int64(quickest)
	for _, ahead := range []time.Duration{0, 3 * time.Millisecond, -4 * time.Millisecond, 8*time.Hour + 7*time.Millisecond} {
		c, now := noContact, int64(1000*time.Hour)
		for _, queued := range []int64{5e6, 0, 9e6} {
			// The node answers at once, and its reply then waits in a queue.
			now += int64(2 * every)
			m := &wire.Reply{Echo: now - trip/2, Wall: now, Readings: []refclock.Reading{{}}}
			m.FlushEvery = every
			at := now + trip/2 + queued
			c = c.after(m, at, at+int64(ahead), 0)
		}
		now += int64(every / 2)
		wait, flush := c.nextFlush(now + int64(ahead))
		if miss := (wait - every/2).Abs(); miss > quickest/2 || flush != uint32(now/int64(every)+1) {
			t.Errorf("a clock %v ahead makes flush %d, %v out of step", ahead, flush, miss)
		}
	}
}
