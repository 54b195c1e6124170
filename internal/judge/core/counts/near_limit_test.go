package counts_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// Each of 48 measured members tosses a coin 1,000 times a second, for 2.1 s.
func BenchmarkACountNearItsLimit(b *testing.B) {
	const members, frame = 48, 10 * coretest.Ms
	for _, form := range []string{"at_least: 24", "at_least: 18, for: 20ms", "at_least: 24, for: 20ms", "at_least: 30, for: 20ms"} {
		b.Run(form, func(b *testing.B) {
			events := 0
			for b.Loop() {
				r := coretest.NewRig(b, fmt.Sprintf("epsilon: 5ms\nrules: [{name: r, over: all, %s, %s, when: p.ch > 0}]", listed(numbered(members)), form), core.Config{})
				random, next := rand.New(rand.NewPCG(1, 2)), make([]event.Event, members)
				for end := coretest.T0 + frame; end <= coretest.T0+210*frame; end += frame {
					for i := range next {
						ev, e := &next[i], event.Encoder{}
						ev.Process, ev.Incarnation, ev.Time, ev.HasState = fmt.Sprint("w", i+1), 1, max(ev.Time, coretest.T0), true
						for ; ev.Time < end; ev.Time += 1 + int64(random.ExpFloat64()*1e6)%5e6 {
							ev.Seq, ev.HLC.L, events = ev.Seq+1, ev.Time, events+1
							ev.State, _ = event.NewState(event.Field{Name: "ch", Value: event.Value{Kind: event.Int, Bits: random.Uint64N(2)}})
							e.Add(ev)
						}
						f := e.Cut(nil)
						f.Measured = event.Measurement{N: 1, Arrived: end + 6*coretest.Ms}
						f.Measured.Bounds[0] = event.Bound{Ref: 1, Range: event.Range{Lo: -50_000, Hi: 50_000}}
						r.Put(f)
					}
					r.Tick(time.Duration(frame))
					r.Settle()
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(events), "ns/event")
		})
	}
}
