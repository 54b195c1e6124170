package ingest

import (
	"testing"
	"time"
)

func TestPacerLetsNoBacklogBuildUpAsAHeavyLoadBegins(t *testing.T) {
	// The load begins at each place in a window.
	for quiet := time.Second; quiet < time.Second+100*ms; quiet += pollEvery {
		p := newPaced()
		p.run(cluster{clients: 200}, quiet)
		var backlog, longest time.Duration
		heavy := working(8*ms, 0.6, &backlog)
		for range 300 {
			p.run(heavy, pollEvery)
			longest = max(longest, backlog)
		}
		if longest > 40*ms {
			t.Errorf("after %v of heartbeats, a backlog of %v built up", quiet, longest)
		}
	}
}

func TestPacerTakesNeitherALullsEndNorOneSendersBurstForASurge(t *testing.T) {
	p, load := newPaced(), working(ms, 0.2, new(time.Duration))
	p.run(load, 20*time.Second)
	settled := p.interval()
	p.run(cluster{clients: 200}, 500*ms)
	if spent := p.run(load, time.Second); spent[fullFlush] > 0 || p.interval() > 2*settled {
		t.Errorf("from %v, the time after a lull was spent at %v", settled, spent)
	}

	p = newPaced()
	p.run(cluster{clients: 3}, time.Second)
	if spent := p.run(cluster{clients: 3, rate: 1e6}, time.Second); len(spent) != 1 {
		t.Errorf("with three busy senders, the time was spent at %v", spent)
	}
}
