package detect_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// These tests hold up the frames of two senders that nothing measures. Times are in milliseconds.

// stall holds up what is sent from one time until another.
type stall struct {
	from, to int64
	// shared says that the node stalls, and so holds up the partner too. pauses says that
	// the sender makes no events meanwhile.
	shared, pauses bool
	// drain is the hundredths of a period that each frame of the backlog then takes.
	drain int64
}

// stalledRun is a sender, whose partner's clock is good.
type stalledRun struct {
	sender
	stalls []stall
	// A frame has batch events, which are period apart. The run lasts until end.
	period, batch, end int64
	// slow is the error of the cluster's time.
	slow int64
	// measuredUntil is when the sender stops having its clock measured.
	measuredUntil int64
}

// arrival returns when a frame arrives, given when the one before did.
func (s *stalledRun) arrival(process string, sent, last int64) int64 {
	at := max((sent+1)*ms, last)
	for _, x := range s.stalls {
		if (x.shared || process == "a") && x.from <= sent && last >= sent*ms {
			at = max(at, last+x.drain*s.period*s.batch*ms/100)
		}
	}
	for _, x := range s.stalls {
		if (x.shared || process == "a") && x.from*ms <= at && at < x.to*ms {
			at = x.to * ms
		}
	}
	return at
}

func (s *stalledRun) paused(at int64) bool {
	return slices.ContainsFunc(s.stalls, func(x stall) bool { return x.pauses && x.from < at && at < x.to })
}

func (s *stalledRun) frames(r *rig, process string, clock sender) (frames []event.Frame) {
	var open event.Encoder
	var last, before int64
	for at := int64(0); at <= s.end; at += s.period {
		if process == "a" && s.paused(at) {
			continue
		}
		parts := []func(*event.Event){clock.claim(at)}
		if move := clock.fast(at) - clock.fast(before); clock.reports && max(move, -move) > 1 {
			parts = append(parts, stepped(move))
		}
		if at == 0 {
			parts = append(parts, ch(int64(process[0])))
		}
		ev := r.draft(process, at+clock.fast(at), parts...)
		if open.Add(ev); int64(open.Len()) == s.batch || at == 0 {
			f := open.Cut(nil)
			if process == "a" && at < s.measuredUntil {
				around(clock.fast(at)+s.slow, 200)(ev)
			}
			last = s.arrival(process, at, last)
			f.Measured = ev.Measured
			f.Measured.Arrived = t0 + last - s.slow*ms
			frames = append(frames, f)
		}
		before = at
	}
	return frames
}

func (s *stalledRun) play(r *rig) {
	frames := slices.Concat(s.frames(r, "a", s.sender), s.frames(r, "b", sender{fast: never}))
	slices.SortStableFunc(frames, func(x, y event.Frame) int { return int(x.Measured.Arrived - y.Measured.Arrived) })
	for i, f := range frames {
		if result := r.offer(f); result.Status != track.Saved {
			r.Fatal(result)
		}
		if i%200 == 199 {
			r.settle()
			r.restore()
		}
	}
	r.finish()
}

func (s *stalledRun) String() string {
	return fmt.Sprintf("%d events a frame, %d ms apart, at a cluster %d ms slow, measured until %d, offsets %t, stalls %v",
		s.batch, s.period, s.slow, s.measuredUntil, s.claims != nil, s.stalls)
}

// staysInDoubt requires that nothing is decided once a clock that is never right again has been doubted.
func (s *stalledRun) staysInDoubt(t *testing.T, source string) {
	t.Helper()
	r := newRig(t, source)
	s.play(r)
	doubt := slices.IndexFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Reason == verdict.Skew })
	if doubt < 0 || slices.ContainsFunc(r.verdicts[doubt:], func(v *verdict.Verdict) bool { return v.Status != verdict.Uncertain }) {
		t.Fatalf("%v:\n%s", s, r.transcript())
	}
}

// ramp moves evenly by size between two times.
func ramp(start, end, size int64) func(int64) int64 {
	return func(at int64) int64 { return size * min(max(at-start, 0), end-start) / (end - start) }
}

func sum(parts ...func(int64) int64) func(int64) int64 {
	return func(at int64) (total int64) {
		for _, part := range parts {
			total += part(at)
		}
		return total
	}
}

func always(size int64) func(int64) int64 { return func(int64) int64 { return size } }

// lastingFaults come near each way in which doubt ends, and leave the clock wrong. Each has
// shown by its time of settling. A stall before that can hide it, as any delay can.
var lastingFaults = map[string]sender{
	"creeps far ahead":        {fast: ramp(500, 2500, 4000), settled: 900},
	"creeps ahead":            {fast: ramp(500, 1500, 300), settled: 1700},
	"begins ahead":            {fast: always(200), settled: 10},
	"begins far ahead":        {fast: always(1500), settled: 10},
	"jumps ahead":             {fast: from(500, 400), settled: 900},
	"steps ahead":             {fast: from(500, 400), reports: true, settled: 100},
	"steps a little ahead":    {fast: from(500, 20), reports: true, settled: 100},
	"leaps":                   {fast: from(500, 1500), settled: 900},
	"steps far ahead":         {fast: from(500, 1500), reports: true, settled: 100},
	"leaps and half returns":  {fast: sum(from(500, 1500), from(2000, -1100)), settled: 900},
	"steps and half returns":  {fast: sum(from(500, 1500), from(2000, -1100)), reports: true, settled: 100},
	"creeps and half returns": {fast: sum(ramp(500, 1500, 900), from(2000, -500)), settled: 1700},
	"creeps and overshoots":   {fast: sum(ramp(500, 1500, 900), from(2000, -1100)), settled: 1700},
	"leaps and overshoots":    {fast: sum(from(500, 1500), from(2000, -1900)), settled: 900},
	"goes back and past":      {fast: sum(from(500, -600), from(2000, 1000)), settled: 2100},
	"steps back":              {fast: from(500, -400), reports: true, settled: 100},
	"steps a little back":     {fast: from(500, -20), reports: true, settled: 100},
	"jumps back":              {fast: from(500, -400), settled: 600},
}

// A stall makes a sender post many events at once. The last of one frame was then too far
// ahead to count as a small lead, and its first not far enough to count as a leap.
func TestNoStallAcquitsAClockThatCreepsAhead(t *testing.T) {
	t.Parallel()
	for start := int64(700); start < 2500; start += 200 {
		for length := int64(100); length < 5000; length += 600 {
			run := stalledRun{sender: lastingFaults["creeps far ahead"], period: 50, batch: 3, end: 9000}
			run.claims, run.stalls = never, []stall{{from: start, to: start + length, shared: start%400 == 100}}
			run.staysInDoubt(t, clash)
		}
	}
}

// drawStalls makes some that end by the given time, and often follow each other closely.
func drawStalls(rng *rand.Rand, at, end int64) (stalls []stall) {
	for range 1 + rng.IntN(12) {
		at += rng.Int64N([]int64{5, 100, 1500}[rng.IntN(3)])
		x := stall{from: at, shared: rng.IntN(2) == 0, pauses: rng.IntN(4) == 0, drain: []int64{0, 10, 50}[rng.IntN(3)]}
		if at += 1 + rng.Int64N([]int64{100, 600, 4500}[rng.IntN(3)]); at > end {
			break
		}
		x.to = at
		stalls = append(stalls, x)
	}
	return stalls
}

func drawRun(seed uint64, clock sender) *stalledRun {
	rng := rand.New(rand.NewPCG(seed, 21))
	run := &stalledRun{sender: clock, stalls: drawStalls(rng, clock.settled, 7000), end: 16_000}
	run.period, run.batch = []int64{10, 20, 100}[rng.IntN(3)], []int64{1, 1, 4}[rng.IntN(3)]
	if rng.IntN(2) == 0 {
		run.claims = never
	}
	switch rng.IntN(6) {
	case 0:
		run.slow = 50
	case 1:
		run.measuredUntil = 300
	}
	return run
}

func TestStallsAcquitNoClock(t *testing.T) {
	skipIfShort(t)
	for name, clock := range lastingFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range 20 * *groupSeeds {
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					drawRun(seed, clock).staysInDoubt(t, []string{clash, everyone}[seed%2])
				})
			}
		})
	}
}

// passingFaults are over by 3 s.
var passingFaults = map[string]sender{
	"none":                      {fast: never},
	"creeps and is slewed back": {fast: sum(ramp(500, 1500, 300), ramp(2000, 3000, -300))},
	"creeps far and returns":    {fast: sum(ramp(500, 1000, 1200), ramp(1500, 3000, -1200))},
	"creeps and is set right":   {fast: sum(ramp(500, 1500, 900), from(2000, -900))},
	"begins ahead":              {fast: sum(always(600), from(2000, -600))},
	"begins far ahead":          {fast: sum(always(4000), from(2000, -4000))},
	"leaps and returns":         {fast: between(500, 2000, 4000)},
	"steps and steps back":      {fast: between(500, 2000, 400), reports: true},
	"goes back and returns":     {fast: between(500, 2000, -400)},
	"one late report":           {fast: between(2000, 2010, -400)},
}

func TestStallsKeepNoGoodClockInDoubt(t *testing.T) {
	skipIfShort(t)
	for name, clock := range passingFaults {
		clock.settled = 450
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range 10 * *groupSeeds {
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					run, r := drawRun(seed, clock), newRig(t, []string{clash, everyone}[seed%2])
					if run.end = 20_000; clock.fast(0) != 0 {
						// What was measured stands until it is measured again.
						run.measuredUntil = 0
					}
					run.play(r)
					if last := r.verdicts[len(r.verdicts)-1]; last.Status != verdict.Clear || last.To < t0+(run.end-500)*ms || name == "none" && strings.Contains(r.transcript(), "skew") {
						t.Fatalf("%v:\n%s", run, r.transcript())
					}
				})
			}
		})
	}
}

// The nodes' clocks stop for 2 s, and are set right later. Until then, all is as if both senders' clocks had raced ahead.
func TestDoubtEndsOnceNodesThatFrozeAreSetRight(t *testing.T) {
	t.Parallel()
	forBoth(t, func(r *rig) {
		for at := int64(0); at <= 8000; at += 100 {
			node := at + 1 - ramp(1000, 3000, 2000)(at) + from(5000, 2000)(at)
			r.send("a", at, ch(1), arrived(node))
			r.send("b", at, ch(2), arrived(node))
		}
		r.finish()
		if got := r.transcript(); !strings.HasSuffix(got, "clash uncertain skew 2000-6100\nclash clear 6100-8000") {
			r.Fatalf("verdicts:\n%s", got)
		}
	})
}
