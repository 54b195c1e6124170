package shard

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// The cluster's time runs slow from 2 to 6 s. Two right clocks clash before, amid, across the end of and after that.
func TestAViolationsBoundsHoldItsLengthWhileTheClustersTimeRunsSlow(t *testing.T) {
	t.Parallel()
	const ms, origin = int64(time.Millisecond), int64(1_800_000_000 * time.Second)
	for _, clash := range [][2]int64{{500, 1500}, {3000, 3240}, {4000, 7000}, {7000, 8000}} {
		m := newMember(t)
		n := newNetwork(topology.FromEdges([][2]string{{"a", "b"}}), 8, m)
		for at := int64(0); at <= 10_000; at += 20 {
			m.propose(func(b *entry.Builder) {
				for i, name := range []string{"a", "b"} {
					ev := event.Event{Stream: event.Stream{Process: name, Incarnation: 1}, Seq: uint64(at/20 + 1), Time: origin + at*ms}
					if ev.HasState = at == 0 || at == clash[0] || at == clash[1]; at == clash[0] {
						ev.State = n.states[7]
					} else if ev.HasState {
						ev.State = n.states[i]
					}
					var e event.Encoder
					e.Add(&ev)
					f, lost := e.Cut(nil), min(max(at-2000, 0), 4000)*ms/event.SlewParts
					f.Measured = event.Measurement{N: 1, Acked: ev.Seq - 1, Wall: -lost, Arrived: ev.Time - lost + ms, Slewing: 2000 < at && at <= 6000}
					f.Measured.Bounds[0] = event.Bound{Ref: 7, Range: event.Range{Lo: -ms / 10, Hi: ms / 10}}
					b.Frame(&f, 0, nil)
				}
			})
		}
		m.checkpoint()
		m.restart()
		got, _ := m.totals(past.Always)
		lasted, least, most := (clash[1]-clash[0])*ms, got[past.ViolatedLeast], got[past.ViolatedMost]
		if least > lasted || most < lasted || most > lasted+10*ms {
			t.Errorf("the clash from %d to %d ms lasted from %v to %v", clash[0], clash[1], time.Duration(least), time.Duration(most))
		}
	}
}
