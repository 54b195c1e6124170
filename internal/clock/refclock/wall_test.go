package refclock

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// wallAt returns the cluster's time as a node has it now.
func (w *world) wallAt(n *simNode) int64 { return w.reads(n) + n.View().wall }

func TestNodesAgreeOnTheTimeWhileOneIsDeadAndAnotherDrifts(t *testing.T) {
	t.Parallel()
	for drifts := range 3 {
		w := newWorld(1)
		bad, good, dead := w.nodes[drifts], w.nodes[(drifts+1)%3], w.nodes[(drifts+2)%3]
		w.at(1500*ms, func() { dead.dead = true })
		for until := 10 * ms; until <= 4000*ms; until += 10 * ms {
			w.run(until)
			for n, gains := range map[*simNode]int64{bad: 9 * us, good: 0} {
				n.update(func() { n.readEpoch(n.epoch+gains, w.reads(n)) })
			}
		}
		right := w.reads(good) + good.epoch
		for _, n := range []*simNode{bad, good} {
			if off := w.wallAt(n) - right; abs(off) > ms {
				t.Errorf("with node %d drifting, the time at %s is out by %v", drifts, n.cfg.Self, time.Duration(off))
			}
		}
	}
}

func TestABadClockDoesNotStandInForTheClustersTime(t *testing.T) {
	const minute = int64(time.Minute)
	// Each node has heard one reference that is an hour fast, and one that is right.
	for name, self := range map[string]string{"at a reference": "b", "at another node": "d"} {
		for _, fast := range []int64{10 * minute, 50 * minute, 90 * minute} {
			c := New(Config{Self: self})
			c.SetReferences([]string{"a", "b", "c"})
			c.update(func() {
				for i, off := range []int64{60 * minute, 0} {
					c.peers[i].ref, c.peers[i].wall = newRef(), c.epoch+off
				}
			})
			v := c.View()
			m := event.Measurement{N: 1, Wall: v.wall}
			m.Bounds[0].Range = event.Range{Lo: c.epoch + fast, Hi: c.epoch + fast}
			if v.place(&m, 0, 0, 0); m.Wall != c.epoch {
				t.Errorf("%s, a clock that is %v fast moves the time by %v", name, time.Duration(fast), time.Duration(m.Wall-c.epoch))
			}
		}
	}
}
