package core_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// burstUnderFor has both of a pair change so often within 4 ms, on clocks that order none of that. It returns the counted work.
func burstUnderFor(t *testing.T, changes int64, channel func(n int64) int64) time.Duration {
	r := coretest.NewRig(t, ruleOf("topology: [[a, b]]", sameChannel+", for: 1s"), core.Config{})
	r.Alone()
	var a, b uint64
	for i, seq := range []*uint64{&a, &b} {
		f := burst("ab"[i:i+1], seq, 0, 4000/changes, changes, channel)
		f.Measured.Bounds[0].Range = event.Range{Lo: -2500_000, Hi: 2500_000}
		r.Put(f)
	}
	r.Put(burst("a", &a, 5000, 2_000_000, 2, func(int64) int64 { return 3 }), burst("b", &b, 5000, 2_000_000, 2, func(int64) int64 { return 4 }))
	r.Finish()
	return r.Spent()
}

// Twice the changes make four times the witnesses.
func TestABurstUnderForCostsNoMoreThanItsWitnesses(t *testing.T) {
	t.Parallel()
	for name, channel := range map[string]func(int64) int64{
		"in turn":   func(n int64) int64 { return 1 + n%2 },
		"the same":  func(int64) int64 { return 1 },
		"in runs":   func(n int64) int64 { return 1 + n/5%2 },
		"at random": func(n int64) int64 { return 1 + int64(rand.NewPCG(uint64(n), 3).Uint64()%2) },
	} {
		if short, long := burstUnderFor(t, 25, channel), burstUnderFor(t, 50, channel); long > 8*short {
			t.Errorf("%s, twice the changes take %v, against %v", name, long, short)
		}
	}
}

// dense is a process that sets its channel every few tens of microseconds, and mostly keeps it. The times are true ones.
type dense struct {
	times, channels []int64
	frames          []event.Frame
}

const denseLength, denseBounds = 60 * coretest.Ms, 300_000

func drawDense(random *rand.Rand, name string, keeps int64) (d dense) {
	var e event.Encoder
	offset, channel := random.Int64N(400_000)-200_000, int64(1)
	for at := random.Int64N(1000); at < denseLength; at += 1 + random.Int64N(150_000) {
		if random.Int64N(keeps) == 0 {
			channel = 3 - channel
		}
		d.times, d.channels = append(d.times, at), append(d.channels, channel)
		ev := event.Event{Stream: event.Stream{Process: name, Incarnation: 1}, Seq: uint64(len(d.times)), Time: coretest.T0 + at + offset, HasState: true}
		ev.State, _ = event.NewState(event.Field{Name: "ch", Value: event.Value{Kind: event.Int, Bits: uint64(channel)}},
			event.Field{Name: "unread", Value: event.Value{Kind: event.Int, Bits: ev.Seq}})
		if e.Add(&ev); random.IntN(40) == 0 || at > denseLength-150_000 {
			f := e.Cut(nil)
			f.Measured = event.Measurement{N: 1, Arrived: coretest.T0 + at}
			f.Measured.Bounds[0] = event.Bound{Ref: 1, Range: event.Range{Lo: -denseBounds, Hi: denseBounds}}
			d.frames = append(d.frames, f)
		}
	}
	return d
}

// trueStretches returns the times in which two have one channel.
func trueStretches(a, b dense) (stretches []event.Range) {
	channel := func(d dense, at int64) int64 {
		n, found := slices.BinarySearch(d.times, at)
		if found {
			n++
		}
		return d.channels[n-1]
	}
	times := slices.Concat(a.times, b.times)
	slices.Sort(times)
	times = slices.DeleteFunc(times, func(at int64) bool {
		return at < max(a.times[0], b.times[0]) || at > min(slices.Max(a.times), slices.Max(b.times))
	})
	for i, at := range times[:len(times)-1] {
		switch last := len(stretches) - 1; {
		case channel(a, at) != channel(b, at):
		case last >= 0 && stretches[last].Hi == coretest.T0+at:
			stretches[last].Hi = coretest.T0 + times[i+1]
		default:
			stretches = append(stretches, event.Range{Lo: coretest.T0 + at, Hi: coretest.T0 + times[i+1]})
		}
	}
	return stretches
}

// judgeDense judges the frames one by one, with some restores between, or else all at once.
func judgeDense(t *testing.T, a, b dense, length int64, stepwise bool) []verdict.Verdict {
	r := coretest.NewRig(t, ruleOf("topology: [[a, b]]", fmt.Sprint(sameChannel, ", for: ", time.Duration(length))), core.Config{})
	frames := slices.Concat(a.frames, b.frames)
	slices.SortStableFunc(frames, func(x, y event.Frame) int { return cmp.Compare(x.Measured.Arrived, y.Measured.Arrived) })
	for i, f := range frames {
		if r.Put(f); stepwise {
			r.Settle()
		}
		if stepwise && i%5 == 0 {
			r.Restore()
		}
	}
	return r.Finish()
}

func TestStretchesOfDenseChangesAgreeWithTrueTime(t *testing.T) {
	const margin = 4 * denseBounds
	coretest.ForSeeds(t, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 7))
		keeps, length := []int64{4, 20, 100, 400}[seed%4], (1+random.Int64N(5))*coretest.Ms
		a, b := drawDense(random, "a", keeps), drawDense(random, "b", keeps)
		verdicts, truth := judgeDense(t, a, b, length, true), trueStretches(a, b)
		for _, s := range truth {
			hides := func(v verdict.Verdict) bool {
				return v.Status == verdict.Clear && v.From < s.Hi-denseBounds && s.Lo+denseBounds < v.To
			}
			if i := slices.IndexFunc(verdicts, hides); s.Width() >= length && i >= 0 {
				t.Errorf("the stretch %v meets %s", s, coretest.Spell(verdicts[i]))
			}
		}
		proven := 0
		for _, v := range verdicts {
			if v.Proven {
				proven++
			}
			if v.Proven && !slices.ContainsFunc(truth, func(s event.Range) bool { return s.Width() >= length && s.Hi > v.From }) {
				t.Errorf("no stretch bears out %s", coretest.Spell(v))
			}
		}
		if proven == 0 && slices.ContainsFunc(truth, func(s event.Range) bool { return s.Width() > length+margin }) {
			t.Error("a long stretch has no proof")
		}
		if stepwise, whole := coretest.PairViolations(verdicts), coretest.PairViolations(judgeDense(t, a, b, length, false)); !slices.Equal(stepwise, whole) {
			t.Errorf("frame by frame: %q; at once: %q", stepwise, whole)
		}
	})
}
