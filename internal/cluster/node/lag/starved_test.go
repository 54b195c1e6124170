package lag

import (
	"testing"
	"time"
)

func TestAStarvedReplicaStaysSparedWhileItsEntriesCostMore(t *testing.T) {
	t.Parallel()
	const look, entries = 40 * time.Millisecond, 10
	var d Delay
	work := Work{At: time.Unix(0, 0)}
	others := []Standing{{Cost: time.Millisecond}, {Cost: 1200 * time.Microsecond}}
	// run returns whether the replica was always slow, and whether it ever was.
	run := func(length, cost, late time.Duration) (always, ever bool) {
		always = true
		for range length / look {
			work.Entries, work.Busy, work.At = work.Entries+entries, work.Busy+entries*cost, work.At.Add(look)
			d.Worked(work)
			d.Look(late, others, work.At)
			always, ever = always && d.Slow, ever || d.Slow
		}
		return always, ever
	}
	if _, ever := run(time.Minute, 3*time.Millisecond, 0); ever {
		t.Error("it was spared though it was never late")
	}
	run(look, 3*time.Millisecond, look)
	if always, _ := run(time.Minute, 3*time.Millisecond, 0); !always {
		t.Error("it took its senders back as soon as it was on time without them")
	}
	others[1].Mean = 2 * slowFrom
	if always, _ := run(time.Second, 3*time.Millisecond, 0); !always {
		t.Error("it took its senders back when a far quicker one was a little late")
	}
	others[1].Mean = 0
	if run(slowFor+3*time.Second, 1300*time.Microsecond, 0); d.Slow {
		t.Error("it is still spared, with its cores back")
	}
	others[0].Cost = 0
	run(time.Minute, 3*time.Millisecond, 0)
	if _, ever := run(look, 3*time.Millisecond, look); ever {
		t.Error("it was weighed against a release that gives no cost")
	}
}

func TestABusyReplicaIsNotSparedForItsQueueAlone(t *testing.T) {
	t.Parallel()
	const look = 40 * time.Millisecond
	for name, c := range map[string]struct {
		cost, queued  time.Duration
		backlog, want bool
	}{
		"a little slower":               {cost: 39 * time.Millisecond, queued: 100 * time.Millisecond},
		"the same, in a backlog":        {cost: 39 * time.Millisecond, queued: 100 * time.Millisecond, backlog: true, want: true},
		"hardly slower, in a backlog":   {cost: 33 * time.Millisecond, queued: 100 * time.Millisecond, backlog: true},
		"late for its disk or its link": {cost: 30 * time.Millisecond, want: true},
	} {
		var d Delay
		work, other := Work{At: time.Unix(0, 0), Backlog: c.backlog}, Standing{Cost: 30 * time.Millisecond}
		for i := range 4 * lookMemory {
			var late time.Duration
			if i > lookMemory {
				late, work.Queued = 80*time.Millisecond, c.queued
			}
			work.Entries, work.Busy, work.At = work.Entries+1, work.Busy+c.cost, work.At.Add(look)
			d.Worked(work)
			d.Look(late, []Standing{other, other}, work.At)
		}
		if d.Slow != c.want {
			t.Errorf("%s: slow is %v", name, d.Slow)
		}
	}
}
