package detect_test

import (
	"math/rand/v2"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// From 1 s on, a's frames take 40 ms and more. In 20 s the nodes' clocks, or the reference, drift by 10 ms.
func TestWhatWasKnownOfAClockFollowsTheNodesDriftAndNotTheReferences(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		// The drifts are in microseconds for each 2 ms, and fast is a's error.
		nodes, reference, fast int64
		want                   verdict.Status
	}{
		"the nodes gain":                {nodes: 1, want: verdict.Clear},
		"the nodes lose":                {nodes: -1, want: verdict.Clear},
		"the reference gains":           {reference: 1, want: verdict.Clear},
		"the reference loses":           {reference: -1, want: verdict.Clear},
		"the nodes lose, and a is fast": {nodes: -1, fast: 8000, want: verdict.Uncertain},
		"the nodes gain, and a is fast": {nodes: 1, fast: 8000, want: verdict.Uncertain},
		"the reference gains on it":     {reference: 1, fast: 8000, want: verdict.Uncertain},
		"the reference loses on it":     {reference: -1, fast: 8000, want: verdict.Uncertain},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			forBoth(t, func(r *rig) {
				rng := rand.New(rand.NewPCG(1, 2))
				for at := int64(0); at <= 20_000; at += 100 {
					clock := func(fast, out int64) func(*event.Event) {
						return func(ev *event.Event) {
							ahead := fast - c.reference*at/2
							measured(ahead-out, ahead+100+rng.Int64N(200))(ev)
							ev.Time, ev.Measured.Wall = ev.Time+fast*us, (c.nodes-c.reference)*at/2*us
						}
					}
					r.offer(frameOf(r.draft("a", at, ch(1), clock(c.fast, 100+from(1000, 40_000+rng.Int64N(2000))(at)))))
					// Restoring after every event would take seconds.
					if b := r.draft("b", at, ch(2), clock(0, 100)); at%1000 == 0 {
						r.save(b)
					} else {
						r.offer(frameOf(b))
					}
				}
				r.finish()
				for at := int64(2000); at < 20_000; at += 1000 {
					r.expectAt(at, c.want)
				}
			})
		})
	}
}
