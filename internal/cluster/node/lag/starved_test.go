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
			work = Work{work.Entries + entries, work.Busy + entries*cost, work.At.Add(look)}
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
	if run(slowFor+3*time.Second, 1300*time.Microsecond, 0); d.Slow {
		t.Error("it is still spared, with its cores back")
	}
	others[0].Cost = 0
	run(time.Minute, 3*time.Millisecond, 0)
	if _, ever := run(look, 3*time.Millisecond, look); ever {
		t.Error("it was weighed against a release that gives no cost")
	}
}
