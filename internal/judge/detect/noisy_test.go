package detect_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// These tests measure clocks as a network between busy machines does: bounds are about as wide as
// epsilon, and at times far wider. Times are in milliseconds.

const faultFrom, faultTo, noisyEnd = 2000, 4000, 12_000

// noisyPath draws the trips of one process's frames.
type noisyPath struct {
	*rand.Rand
	stalledUntil int64
}

func (p *noisyPath) bounds(at, fast int64) event.Range {
	if p.IntN(100) == 0 && at > faultTo+500 {
		p.stalledUntil = at + p.Int64N(1500)
	}
	up, down := ms+int64(p.ExpFloat64()*float64(ms)/2), ms+p.Int64N(ms/2)
	if at < p.stalledUntil {
		up, down = up+p.Int64N(20*ms), down+p.Int64N(3*ms)
	}
	return event.Range{Lo: fast - up, Hi: fast + down}
}

// clockFault gives a clock's error during the fault, and whether it came by a step. A step ends it.
type clockFault struct {
	fast    func(since int64) int64
	stepped bool
}

var clockFaults = map[string]clockFault{
	"none":         {fast: func(int64) int64 { return 0 }},
	"drifts ahead": {fast: func(since int64) int64 { return since / 100 }},
	"drifts back":  {fast: func(since int64) int64 { return -since / 50 }},
	"freezes":      {fast: func(since int64) int64 { return -since }},
	"steps":        {fast: func(int64) int64 { return 30 }, stepped: true},
}

// playNoisily has a's clock go wrong and be set right. clusterFast is the error of the cluster's time.
func playNoisily(r *rig, seed uint64, fault clockFault, clusterFast func(at int64) int64) {
	rng := rand.New(rand.NewPCG(seed, 13))
	paths, fast := []noisyPath{{Rand: rng}, {Rand: rng}}, []int64{0, 0}
	for at := int64(0); at <= noisyEnd; at += 20 {
		for i, process := range []string{"a", "b"} {
			before := fast[i]
			if fast[i] = 0; i == 0 && faultFrom <= at && at < faultTo {
				fast[i] = fault.fast(at - faultFrom)
			}
			// The two differ by 2 ms at the best of times.
			ev := r.draft(process, at+fast[i]+int64(2*i-1))
			ev.Measured = event.Measurement{N: 1, Acked: ev.Seq - 1, Wall: clusterFast(at) * ms}
			ev.Measured.Bounds[0] = event.Bound{Ref: 7, Range: paths[i].bounds(at, ev.Time-t0-at*ms)}
			if at == 0 {
				ch(int64(i))(ev)
			}
			if fault.stepped || at == faultTo {
				ev.Step = (fast[i] - before) * ms
			}
			if at%3000 == 0 {
				r.save(ev)
			} else if result := r.offer(frameOf(ev)); result.Status != track.Saved {
				r.Fatal(result)
			}
		}
	}
	r.finish()
}

func TestDoubtEndsWithTheFaultWhateverTheClustersTime(t *testing.T) {
	skipIfShort(t)
	for world, clusterFast := range map[string]func(at int64) int64{
		"right":              never,
		"a little slow":      func(int64) int64 { return -3 },
		"slow":               func(int64) int64 { return -50 },
		"fast":               func(int64) int64 { return 50 },
		"moves in the fault": func(at int64) int64 { return 50 - from(3000, 12)(at) },
		"moves afterwards":   func(at int64) int64 { return 50 - at/2500%2*at/5000*6 },
	} {
		for name, fault := range clockFaults {
			t.Run(fmt.Sprint(world, "/", name), func(t *testing.T) {
				t.Parallel()
				for seed := range *groupSeeds {
					forBoth(t, func(r *rig) {
						playNoisily(r, seed+2, fault, clusterFast)
						checkDoubtIsTheFaults(r, fault, clusterFast(faultTo))
					})
				}
			})
		}
	}
}

// Nothing but its partner shows that the step set this clock right.
func TestAClockThatBeganWrongIsTrustedOnceItIsSetRightThoughTheClustersTimeIsOff(t *testing.T) {
	for name, c := range map[string]struct {
		partner func(*event.Event)
		want    []string
	}{
		"the step would show":      {around(50, 3000), []string{"clash uncertain skew -47-153", "clash clear 153-953"}},
		"the partner is too vague": {around(50, 200_000), []string{"clash uncertain skew 0-953"}},
	} {
		t.Run(name, func(t *testing.T) {
			forBoth(t, func(r *rig) {
				r.send("a", 300, ch(1), around(350, 3000))
				r.send("b", 0, ch(2), c.partner)
				for at := int64(200); at <= 1000; at += 50 {
					r.send("a", at, around(50, 3000), stepped(map[int64]int64{200: -300}[at]))
					r.send("b", at, c.partner)
				}
				r.finish()
				r.expect(c.want...)
			})
		})
	}
}

func checkDoubtIsTheFaults(r *rig, fault clockFault, clusterFast int64) {
	var doubted int64
	for _, v := range r.verdicts {
		start, end := (v.From-t0)/ms-clusterFast, (v.To-t0)/ms-clusterFast
		switch wrong := fault.fast(1000) != 0; {
		case v.Status == verdict.Clear && wrong && start < faultTo-50 && end > faultTo-200:
			r.Fatalf("clear while the clock is wrong:\n%s", r.transcript())
		case v.Reason == verdict.Skew:
			doubted += max(end-max(start, faultTo+200), 0) + max(min(end, faultFrom-100)-start, 0)
		}
	}
	if doubted > 100 {
		r.Fatalf("good clocks are doubted for %d ms:\n%s", doubted, r.transcript())
	}
}
