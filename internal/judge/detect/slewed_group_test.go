package detect_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

var slewedSeeds = flag.Uint64("slewed-seeds", 120, "the number of stories in TestASlewHidesNoViolationOrSkewOfAGroup")

// Three finely measured members all hold channel 1 for a while, and the cluster's time runs slow throughout.
// A frame has one date, so the labels of a long one are out by a twelfth of its length.
func TestASlewHidesNoViolationOrSkewOfAGroup(t *testing.T) {
	t.Parallel()
	for seed := range fewerIfShort(*slewedSeeds) {
		rng := rand.New(rand.NewPCG(seed, 51))
		form, lasts, skewed := dueForms[seed%5], 2+rng.Int64N(40), rng.IntN(4) == 0
		if lasts > 20 && rng.IntN(2) == 0 {
			form += ", for: 10ms"
		}
		r, began := newRig(t, "epsilon: 5ms\nrules: [{name: r, processes: [w0, w1, w2], "+form+"}]"), 1500+rng.Int64N(1000)
		frame := playInASlew(r, rng, began, lasts, skewed)
		label := t0 + began*ms + slewedWall(began)
		doubted := slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool {
			return v.Status == verdict.Uncertain && v.From <= label+100*ms && label-100*ms < v.To
		})
		proven, long := slices.Contains(r.certainties(), true), slices.Max(frame[:]) > 20
		if skewed && (proven || !doubted) || !skewed && !long && (!proven || doubted) || len(r.certainties()) == 0 && !doubted {
			t.Errorf("seed %d: %s, with frames of %v ms and skew %v, and a clash of %d ms at %d:\n%s", seed, form, frame, skewed, lasts, (label-t0)/ms, r.transcript())
		}
	}
}

func slewedWall(at int64) int64 { return 10_000*ms - at*ms/event.SlewParts }

// playInASlew returns the lengths of the members' frames.
func playInASlew(r *rig, rng *rand.Rand, began, lasts int64, skewed bool) (frame [3]int64) {
	var every [3]int64
	for i := range every {
		every[i], frame[i] = 20+rng.Int64N(500), 1+rng.Int64N([]int64{6, 20, 1000}[rng.IntN(3)])
	}
	for at := range int64(4001) {
		for i := range every {
			changes := at == 0 || at == began || at == began+lasts
			if !changes && at%every[i] != 0 {
				continue
			}
			var fast int64
			if skewed {
				fast = 7 * int64(i)
			}
			ev := r.draft(fmt.Sprint("w", i), at+fast, around(fast, 100))
			ev.Measured.Wall, ev.Measured.Slewing = slewedWall(at/frame[i]*frame[i]+frame[i]/2), true
			if changes {
				ch(between(began, began+lasts, 1)(at))(ev)
			}
			r.offer(frameOf(ev))
		}
		if at%1000 == 0 {
			r.Tick(time.Second)
			r.settle()
		}
		if at == 2000 {
			r.restore()
		}
	}
	r.finish()
	return frame
}

// clashesInASlew has a and b hold channel 1 from 2 s to 2.1 s. a posts every 100 ms, and b every 20.
// measure gives an event its frame's bounds, and returns the time by which that is dated.
func clashesInASlew(t *testing.T, form string, measure func(ev *event.Event, at int64) int64) (r *rig, doubted bool) {
	t.Helper()
	r = newRig(t, "epsilon: 5ms\nrules: [{name: r, processes: [a, b], "+form+"}]")
	for at := int64(0); at <= 4000; at += 20 {
		for _, name := range []string{"a", "b"}[min(at%100, 1):] {
			ev := r.draft(name, at, around(0, 100))
			if at == 0 || at == 2000 || at == 2100 {
				ch(between(2000, 2100, 1)(at))(ev)
			}
			date := measure(ev, at)
			ev.Measured.Wall, ev.Measured.Slewing = slewedWall(date), true
			r.offer(frameOf(ev))
		}
	}
	r.finish()
	return r, slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Reason == verdict.Skew })
}

func TestALoneNodeInASlewDoubtsNoFrameForBeingOffTime(t *testing.T) {
	t.Parallel()
	for _, form := range dueForms {
		for _, fast := range []int64{0, 7, -7} {
			r, doubted := clashesInASlew(t, form, func(ev *event.Event, at int64) int64 {
				if ev.Process == "a" {
					ev.Time, ev.HLC = ev.Time+fast*ms, event.HLC{}
					around(fast, 100)(ev)
				}
				offTime(0)(ev)
				return at
			})
			if doubted != (fast != 0) || len(r.certainties()) != map[bool]int{false: 1}[doubted] {
				t.Errorf("%s, with %d ms of skew:\n%.400s", form, fast, r.transcript())
			}
		}
	}
}
