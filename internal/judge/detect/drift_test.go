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
		"both gain":                     {nodes: 1, reference: 1, want: verdict.Clear},
		"both lose":                     {nodes: -1, reference: -1, want: verdict.Clear},
		"both gain on it":               {nodes: 1, reference: 1, fast: 8000, want: verdict.Uncertain},
		"both lose on it":               {nodes: -1, reference: -1, fast: 8000, want: verdict.Uncertain},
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

// a is 8 ms fast. From 1 s on its path is slow, and changes so that the range often looks like a right clock's.
func TestAChangingPathPassesForNoDrift(t *testing.T) {
	t.Parallel()
	jitter := func(seed uint64) func(int64) int64 {
		return func(at int64) int64 { return from(1000, rand.New(rand.NewPCG(seed, uint64(at))).Int64N(25_000))(at) }
	}
	for name, trips := range map[string][2]func(int64) int64{
		"it becomes lopsided at once": {from(2000, 8000), from(2000, -8000)},
		"one way grows slower":        {func(at int64) int64 { return max(at-2000, 0) * 2 }, never},
		"it jitters":                  {jitter(1), jitter(2)},
	} {
		slowed := until(1000, 100, 10_000)
		a := voice{fast: always(8000), out: sum(slowed, trips[0]), back: sum(slowed, trips[1])}
		t.Run(name, duet{a: a, b: voice{back: always(100)}, handover: 6000, overlap: 5, want: "uncertain"}.play)
	}
}

// a is 7 ms fast. From 1 s on, its trips take 5 ms longer each second.
func TestAPathThatSlowsGraduallyEndsNoDoubt(t *testing.T) {
	t.Parallel()
	slowing := func(at int64) int64 { return 100 + min(max(at-1000, 0)*5, 15_000) }
	for name, back := range map[string]func(int64) int64{"both ways": slowing, "one way": always(100)} {
		a := voice{fast: always(7000), out: slowing, back: back}
		t.Run(name, duet{a: a, b: voice{back: always(100)}, handover: 5000, overlap: 1, reversed: true, want: "uncertain"}.play)
	}
}

// On a slowed path, a is slewed ahead by 8 ms in 2 s, and then drifts back at 500 ppm.
func TestAQuickMoveThatIsSlowlyUndoneLeavesAClockWhereItWas(t *testing.T) {
	t.Parallel()
	for fast, want := range map[int64]verdict.Status{0: verdict.Clear, 8000: verdict.Uncertain} {
		r := newRig(t, clash)
		for at := int64(0); at <= 24_000; at += 50 {
			ahead, trip := fast+max(min((at-2000)*4, 8000-(at-4000)/2), 0), until(1000, 100, 15_000)(at)
			r.offer(frameOf(r.draft("a", at, ch(1), measured(ahead-trip, ahead+trip), func(ev *event.Event) { ev.Time += ahead * us })))
			if b := r.draft("b", at, ch(2), measured(-100, 100)); at%1000 == 0 {
				r.save(b)
			} else {
				r.offer(frameOf(b))
			}
		}
		r.finish()
		r.expectAt(23_000, want)
	}
}
