package ingest

import (
	"math/rand/v2"
	"testing"
	"time"
)

const ms = time.Millisecond

// cluster is a model of what a pacer's node and its clients do at some interval.
type cluster struct {
	clients float64
	// rate is each client's events a second.
	rate   float64
	others time.Duration
	// queued gives the wait at an interval and a time, and busy the detectors' share of the time.
	queued func(interval, at time.Duration) time.Duration
	busy   func(interval time.Duration) float64
	stuck  bool
}

// paced is a pacer on two cores, on a clock of its own.
type paced struct {
	*pacer
	now    time.Duration
	frames float64
	sum    totals
}

func newPaced() *paced { return &paced{pacer: newPacer(2, 0)} }

// run returns the share of the time that was spent at each interval.
func (p *paced) run(c cluster, length time.Duration) map[time.Duration]float64 {
	spent := map[time.Duration]float64{}
	p.others = c.others
	for at := time.Duration(0); at < length; at += pollEvery {
		interval, queued := p.interval(), time.Duration(0)
		p.now, p.frames = p.now+pollEvery, p.frames+c.clients*float64(pollEvery)/float64(interval)
		p.sum.batches, p.sum.frames = uint64(p.frames), uint64(p.frames)
		p.sum.events += uint64(c.clients * c.rate * pollEvery.Seconds())
		if !c.stuck {
			p.sum.settled = p.sum.frames
		}
		if c.queued != nil {
			queued = c.queued(interval, at)
		}
		if c.busy != nil {
			p.sum.busy += time.Duration(c.busy(interval) * float64(pollEvery))
		}
		p.observe(p.sum, queued, int64(p.now))
		spent[interval] += float64(pollEvery) / float64(length)
	}
	return spent
}

func always(wait time.Duration) func(_, _ time.Duration) time.Duration {
	return func(_, _ time.Duration) time.Duration { return wait }
}

func TestPacerSettlesOnTheShortestIntervalWithoutStrain(t *testing.T) {
	saturated := func(interval time.Duration) float64 { return min(1, 0.4+float64(3*ms)/float64(interval)) }
	for name, test := range map[string]struct {
		cluster
		want time.Duration
	}{
		"nearly idle":             {cluster{clients: 3}, 5 * ms},
		"quick":                   {cluster{clients: 200, queued: always(ms)}, 3 * ms},
		"some queueing":           {cluster{clients: 200, queued: always(12 * ms)}, 7 * ms},
		"more queueing":           {cluster{clients: 200, queued: always(15 * ms)}, 10 * ms},
		"a slower replica":        {cluster{clients: 200, others: 7 * ms}, 7 * ms},
		"a crowded replica":       {cluster{clients: 200, others: time.Second}, 40 * ms},
		"a busy detector":         {cluster{clients: 200, busy: saturated}, 10 * ms},
		"always busy":             {cluster{clients: 2500, busy: func(time.Duration) float64 { return 1 }}, 40 * ms},
		"too many frames":         {cluster{clients: 17_000}, 500 * ms},
		"a wait that never ends":  {cluster{clients: 200, queued: always(time.Second)}, 40 * ms},
		"the same, with a crowd":  {cluster{clients: 2000, queued: always(time.Second)}, 100 * ms},
		"a sink that never saves": {cluster{clients: 3, stuck: true}, 40 * ms},
	} {
		p := newPaced()
		p.run(test.cluster, 8*time.Second)
		if spent := p.run(test.cluster, time.Minute); len(spent) != 1 || spent[test.want] == 0 || p.behind != test.stuck || p.idle != (name == "nearly idle") {
			t.Errorf("%s: the time was spent at %v, want %v; behind is %v, and idle %v", name, spent, test.want, p.behind, p.idle)
		}
		if p.run(cluster{clients: 3}, 8*time.Second); p.interval() != idleFlush || !p.idle || p.behind || p.shared() != 0 {
			t.Errorf("%s: once the load had gone, the interval was still %v", name, p.interval())
		}
	}
}

func TestPacerMeetsASuddenLoadAtOnce(t *testing.T) {
	p := newPaced()
	if p.run(cluster{clients: 3000}, 100*ms); p.interval() != 40*ms {
		t.Errorf("3,000 new clients were paced at %v", p.interval())
	}
	p = newPaced()
	if p.run(cluster{clients: 200, stuck: true}, 900*ms); p.interval() != 40*ms {
		t.Errorf("a sink that had saved nothing for 0.9 s was paced at %v", p.interval())
	}
}

func TestPacerSeldomRetriesAnIntervalThatOverloadsTheCluster(t *testing.T) {
	spent := newPaced().run(cluster{clients: 200, queued: func(interval, _ time.Duration) time.Duration {
		if interval < 4*ms {
			return 10 * ms
		}
		return ms
	}}, 5*time.Minute)
	if spent[4*ms] < 0.93 {
		t.Errorf("the time was spent at %v", spent)
	}
}

func TestPacerPassesOverStallsAndComesBackAfterAHiccup(t *testing.T) {
	for length, least := range map[time.Duration]float64{40 * ms: 0.999, 400 * ms: 0.85} {
		p := newPaced()
		p.run(cluster{clients: 200}, 2*time.Second)
		spent := p.run(cluster{clients: 200, queued: func(_, at time.Duration) time.Duration {
			if at%(20*time.Second) < length {
				return 30 * ms
			}
			return ms
		}}, time.Minute)
		if spent[3*ms] < least {
			t.Errorf("with hiccups of %v, the time was spent at %v", length, spent)
		}
	}
}

// p99 follows the longest interval in use, so a pacer that hunts is worse than one that is a step too long.
func TestPacerHoldsStillOnANoisyMachine(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	slowness := 1.0
	noisy := cluster{
		clients: 200,
		queued: func(_, at time.Duration) time.Duration {
			if at%(200*ms) == 0 {
				slowness = 0.75 + random.Float64()/2
			}
			return time.Duration(slowness * float64(6*ms))
		},
		busy: func(interval time.Duration) float64 { return slowness * (0.35 + float64(3*ms)/float64(interval)) },
	}
	p := newPaced()
	p.run(noisy, 10*time.Second)
	if spent := p.run(noisy, 5*time.Minute); max(spent[10*ms], spent[15*ms]) < 0.99 {
		t.Errorf("the time was spent at %v", spent)
	}
}

// working models a node whose flush costs so much, beside a share of its time for the events. What it cannot do queues.
func working(flush time.Duration, events float64, backlog *time.Duration) cluster {
	demand := func(interval time.Duration) float64 { return events + float64(flush)/float64(interval) }
	return cluster{
		clients: 200, rate: 2000,
		queued: func(interval, _ time.Duration) time.Duration {
			*backlog = max(*backlog+time.Duration((demand(interval)-1)*float64(pollEvery)), 0)
			return ms + *backlog
		},
		busy: func(interval time.Duration) float64 {
			if *backlog > 0 {
				return 1
			}
			return demand(interval)
		},
	}
}

func TestPacerFindsTheIntervalOfAHeavyLoadWithinHalfASecond(t *testing.T) {
	p := newPaced()
	p.run(cluster{clients: 3}, 3*time.Second)
	// The clients connect a moment before they have much to say.
	p.run(cluster{clients: 200}, 100*ms)
	heavy := working(4*ms, 0.4, new(time.Duration))
	if spent := p.run(heavy, 500*ms); spent[3*ms]+spent[4*ms] > 0 || p.interval() < 10*ms {
		t.Errorf("the start was spent at %v, and ended at %v", spent, p.interval())
	}
	if spent := p.run(heavy, time.Minute); spent[15*ms] < 0.99 {
		t.Errorf("the time was spent at %v", spent)
	}
}

func TestPacerComesBackSoonAfterABacklog(t *testing.T) {
	var backlog time.Duration
	p, load := newPaced(), working(2*ms, 0.25, &backlog)
	p.run(load, 20*time.Second)
	backlog = 500 * ms
	if spent := p.run(load, 3*time.Second); spent[40*ms] == 0 || p.interval() > 10*ms {
		t.Errorf("the time was spent at %v, and ended at %v", spent, p.interval())
	}
}

func TestPacerShortensAnIntervalWhoseWorkIsMostlyEvents(t *testing.T) {
	p, load := newPaced(), working(1500*time.Microsecond, 0.5, new(300*ms))
	if spent := p.run(load, 3*time.Second); spent[40*ms] == 0 || p.interval() > 15*ms {
		t.Errorf("the time was spent at %v, and ended at %v", spent, p.interval())
	}
}

func TestPacerLeavesRoomOnTheCoresBesideAnIdleDetector(t *testing.T) {
	p := newPaced()
	for range 2000 {
		p.sum.used += time.Duration(float64(4*ms) * float64(pollEvery) / float64(p.interval()))
		p.run(cluster{clients: 200}, pollEvery)
	}
	if p.interval() != 7*ms {
		t.Errorf("flushes that take each core 4 ms come every %v", p.interval())
	}
}

func TestPacerSitsOutABusySecondInWhichLittleQueues(t *testing.T) {
	p, load := newPaced(), working(1500*time.Microsecond, 0.5, new(time.Duration))
	p.run(load, 20*time.Second)
	settled := p.interval()
	if spent := p.run(working(1500*time.Microsecond, 0.75, new(time.Duration)), time.Second); len(spent) != 1 || p.interval() != settled {
		t.Errorf("from %v, the time was spent at %v", settled, spent)
	}
}

func TestPacerMeetsAShortQueueWithOneStep(t *testing.T) {
	var backlog time.Duration
	p, load := newPaced(), working(4*ms, 0.4, &backlog)
	p.run(load, 20*time.Second)
	slowed := p.run(working(4*ms, 0.8, &backlog), 700*ms)
	if after := p.run(load, 5*time.Second); slowed[20*ms] == 0 || len(slowed) != 2 || len(after) != 2 || p.interval() != 15*ms {
		t.Errorf("the slow spell was spent at %v, and the time after it at %v", slowed, after)
	}
}

func TestPacerComesBackSoonAfterSeveralIntervalsHaveFailedOnce(t *testing.T) {
	var backlog time.Duration
	p := newPaced()
	for _, flush := range []time.Duration{2 * ms, 4 * ms, 8 * ms} {
		// The load grows, and a stall follows each time that the pacer has found its interval.
		p.run(working(flush, 0.3, &backlog), 8*time.Second)
		backlog = 300 * ms
	}
	load := working(8*ms, 0.3, &backlog)
	settled := p.interval()
	if spent := p.run(load, 9*time.Second); settled > 20*ms || p.interval() > settled {
		t.Errorf("from %v, the time was spent at %v", settled, spent)
	}
}

// A checkpoint or a collection fills a window now and then, at any interval.
func TestPacerShortensAnIntervalDespiteRegularBusyMoments(t *testing.T) {
	p, load := newPaced(), working(3*ms, 0.55, new(time.Duration))
	p.run(cluster{clients: 200, rate: 2000, queued: always(time.Second), busy: load.busy}, 6*time.Second)
	spent := map[time.Duration]float64{}
	for range 20 {
		p.run(working(3*ms, 0.8, new(time.Duration)), 200*ms)
		spent = p.run(load, 800*ms)
	}
	if spent[20*ms] < 0.999 {
		t.Errorf("the last second was spent at %v", spent)
	}
}

// The other two replicas hide one's stall, but a longer interval would delay every verdict.
func TestPacerLetsTheQueueOfAStallDrain(t *testing.T) {
	var backlog time.Duration
	p, load := newPaced(), working(4*ms, 0.4, &backlog)
	p.run(load, 20*time.Second)
	backlog = 120 * ms
	if spent := p.run(load, 5*time.Second); len(spent) != 1 || p.interval() != 15*ms || backlog > 0 {
		t.Errorf("the time was spent at %v, and %v is left", spent, backlog)
	}
}
