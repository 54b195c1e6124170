package sim

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/testload"
	"github.com/skewmon/skewmon/internal/lab/labtest"
	"github.com/skewmon/skewmon/internal/lab/measure"
	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/schedule"
	"github.com/skewmon/skewmon/internal/lab/world"
)

func pick(r *rand.Rand, choices ...string) string { return choices[r.IntN(len(choices))] }

func randomFault(r *rand.Rand, kind scenario.Kind, when string) string {
	lasts := ", for: " + pick(r, "100us", "1ms", "10ms", "60ms", "400ms")
	needs := [scenario.Kinds]string{
		scenario.StaleRead: ", age: 10ms", scenario.ClockStep: ", by: " + pick(r, "-20ms", "-2ms", "1ms", "8ms") + lasts,
		scenario.Crash: lasts, scenario.Pause: lasts, scenario.Delay: ", by: 5ms" + lasts,
		scenario.Loss: ", share: " + pick(r, "0.01", "0.5", "1") + lasts, scenario.Partition: ", share: " + pick(r, "0.4", "1") + lasts,
	}
	return fmt.Sprintf("  - {kind: %v, %s%s}\n", kind, when, needs[kind])
}

// randomScenario ends in its list of faults, so that more can be added.
func randomScenario(r *rand.Rand) string {
	text := fmt.Sprintf("topology: {kind: %s, towers: %s}\n", pick(r, "ring", "hexagonal"), pick(r, "2", "3", "5", "12", "20")) +
		"trials: 6\nduration: 150ms\nhold: " + pick(r, "5ms", "50ms", "50ms", "120ms") + "\ntowers_per_process: " + pick(r, "1", "3", "50") + "\n" +
		pick(r, "", "hop_rate: 5\n", "hop_rate: 50\n", "hop_rate: 500\n", "program: matching\n", "program: token-ring\n", "program: spanning-tree\n", "program: independent-set\n") +
		pick(r, "", "", "network: {delay: 2ms}\n", "network: {delay: 50us}\nreaction: 50us\n", "network: {loss: 0.05}\n", "network: {slow_share: 0.05, slow_delay: 5ms}\n") +
		pick(r, "", "", "", "clocks: {bounds: 0s}\n", "clocks: {bounds: 400us}\n", "clocks: {spread: 8ms}\n") + "faults:\n"
	for range 1 + r.IntN(4) {
		when := pick(r, "rate: 5", "rate: 30", "rate: 100", "at: [0s]", "at: [500us]", "at: [1ms, 20ms]", "at: [20ms]", "at: [95ms]", "at: [140ms]")
		text += randomFault(r, scenario.Kind(r.IntN(int(scenario.Kinds))), when)
	}
	return text
}

func eachRandomScenario(t *testing.T, check func(t *testing.T, r *rand.Rand, text string)) {
	t.Helper()
	seeds := []uint64{70, 985} // each once had the truth outside its range
	for seed := range testload.Seeds(300) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r := schedule.Random(seed, 0)
			text := randomScenario(r)
			if check(t, r, text); t.Failed() {
				t.Log(text)
			}
		})
	}
}

func play(t *testing.T, s *scenario.Scenario, trial int, mode world.Mode) (*schedule.Trial, measure.Result) {
	t.Helper()
	run := schedule.New(s, 1, trial).At(s.OwnRate())
	result, err := Run(run, mode)
	if err != nil {
		t.Fatal(err)
	}
	return run, result
}

func TestFiguresAndWinnersAgreeWithTheTrueTrace(t *testing.T) {
	eachRandomScenario(t, func(t *testing.T, r *rand.Rand, text string) {
		s := labtest.Scenario(t, text)
		figures := map[string]measure.Figure{"convergence": measure.Convergence, "violation": measure.ViolatedShare(s.Duration)}
		for kind := range scenario.Kinds {
			figures[kind.String()] = measure.RecoveryFrom(kind)
		}
		var level measure.Level
		lockingCosts := map[string]float64{}
		for range s.Trials {
			var results [len(world.Modes)]measure.Result
			var truths [len(world.Modes)]map[string]measure.Value
			trial := r.IntN(1000)
			for _, mode := range world.Modes {
				run, result := play(t, s, trial, mode)
				results[mode], truths[mode], level.Runs[mode] = result, recompute(t, run, mode), append(level.Runs[mode], result)
			}
			for name, figure := range figures {
				paired := true
				for mode, truth := range truths {
					got, has := figure(&results[mode])
					if paired = paired && has; !agrees(got, truth[name]) {
						t.Errorf("trial %d, %v, %s: got %v, and the trace gives %v", trial, world.Modes[mode], name, got, truth[name])
					}
				}
				if paired {
					lockingCosts[name] += truths[world.Locking][name].X - truths[world.LockFree][name].X
				}
			}
		}
		for name, figure := range figures {
			if c := level.Compare(figure); c.Settled() && (c.Leader == world.LockFree) != (lockingCosts[name] > 0) {
				t.Errorf("%v wins on %s, though locking truly costs %v more", c.Leader, name, lockingCosts[name])
			}
		}
	})
}

func recompute(t *testing.T, run *schedule.Trial, mode world.Mode) map[string]measure.Value {
	t.Helper()
	record := Record(run, mode).Record
	return newTrace(t, run, mode, record).figures(record)
}

// agrees reports whether a reading's true value is the one wanted, and lies in its range, as its estimate does.
func agrees(got measure.Reading, want measure.Value) bool {
	const rounding = 1e-9
	atMost := func(a, b measure.Value) bool { return a.X <= b.X+rounding && (b.Censored || !a.Censored) }
	return atMost(got[measure.True], want) && atMost(want, got[measure.True]) && atMost(got[measure.Proven], want) && atMost(want, got[measure.All]) &&
		atMost(got[measure.Proven], got[measure.Likely]) && atMost(got[measure.Likely], got[measure.All])
}

func TestAFaultThatChangesNothingChangesNoResult(t *testing.T) {
	eachRandomScenario(t, func(t *testing.T, r *rand.Rand, text string) {
		s, trial := labtest.Scenario(t, text), r.IntN(1000)
		more := labtest.Scenario(t, text+fmt.Sprintf("  - {kind: %s, rate: 100, for: %s}",
			pick(r, "delay, by: 0s", "loss, share: 0", "loss, share: 0.000000000001", "partition, share: 0"), pick(r, "1ms", "10s")))
		for _, mode := range world.Modes {
			_, want := play(t, s, trial, mode)
			_, got := play(t, more, trial, mode)
			kind := more.Faults[len(s.Faults)].Kind
			if got.Delivered[kind], got.Recovery[kind] = want.Delivered[kind], want.Recovery[kind]; !reflect.DeepEqual(got, want) {
				t.Errorf("%v: an idle %v changed the results. Convergence was %v, and is %v", mode, kind, want.Convergence, got.Convergence)
			}
		}
	})
}

// These do stop a process or hit a message, and yet often leave every state as it would have been.
func TestAFaultThatChangesNoStateChangesNoFigure(t *testing.T) {
	eachRandomScenario(t, func(t *testing.T, r *rand.Rand, text string) {
		s, trial := labtest.Scenario(t, text), r.IntN(1000)
		for _, mode := range world.Modes {
			plain, want := play(t, s, trial, mode)
			changes := Record(plain, mode).Changes
			for _, fault := range []string{"pause, for: 1us", "pause, for: 1ms", "delay, by: 1ns, for: 5ms", "loss, share: 0.05, for: 2ms", "partition, share: 0.4, for: 200us"} {
				more := labtest.Scenario(t, text+"  - {at: [2ms, 4ms, 70ms, 149.999ms], kind: "+fault+"}")
				run, got := play(t, more, trial, mode)
				if !slices.Equal(Record(run, mode).Changes, changes) {
					continue
				}
				if got.Convergence[measure.True] != want.Convergence[measure.True] {
					t.Errorf("%v, %s: convergence was %v, and is %v", mode, fault, want.Convergence, got.Convergence)
				}
				for kind := range scenario.Kinds {
					if was, is := want.Recovery[kind].Mean, got.Recovery[kind].Mean; kind != more.Faults[len(s.Faults)].Kind && was[measure.True] != is[measure.True] && !differIfSpared(plain, run, mode) {
						t.Errorf("%v, %s: recovery from %v was %v, and is %v", mode, fault, kind, was, is)
					}
				}
			}
		}
	})
}

// differIfSpared reports whether two runs would have had different states, but for the faults after some time.
func differIfSpared(a, b *schedule.Trial, mode world.Mode) bool {
	return slices.ContainsFunc(a.Faults, func(next schedule.Fault) bool {
		sparedA, _ := spare(a, next.Start-1)
		sparedB, _ := spare(b, next.Start-1)
		return !slices.Equal(Record(&sparedA, mode).Changes, Record(&sparedB, mode).Changes)
	})
}

// The live engine has no replay.
func TestWithoutAReplayTheRangeHoldsWhatOneWouldShow(t *testing.T) {
	eachRandomScenario(t, func(t *testing.T, r *rand.Rand, text string) {
		run, want := play(t, labtest.Scenario(t, text), r.IntN(1000), world.LockFree)
		recording := Record(run, world.LockFree)
		recording.Replay = nil
		got, err := recording.Judge(run.Scenario)
		if seen := newTrace(t, run, world.LockFree, recording.Record).figures(recording.Record)["convergence"]; !agrees(got.Convergence, seen) {
			t.Errorf("got %v, and the trace alone gives %v", got.Convergence, seen)
		}
		truth := want.Convergence[measure.True]
		if got.Convergence[measure.True] = truth; err != nil || !agrees(got.Convergence, truth) {
			t.Errorf("got %v, %v", got.Convergence, err)
		}
		for kind := range scenario.Kinds {
			mean, truth := got.Recovery[kind].Mean, want.Recovery[kind].Mean[measure.True]
			if mean[measure.True] = truth; !want.Convergence[measure.True].Censored && !agrees(mean, truth) {
				t.Errorf("recovery from %v: got %v", kind, mean)
			}
		}
	})
}

// It takes two faults in one lull for either to hide the other, and hops to make such a lull a close call.
func TestNoLaterFaultsChangeATrueConvergence(t *testing.T) {
	eachRandomScenario(t, func(t *testing.T, r *rand.Rand, text string) {
		if r.IntN(3) > 0 {
			text = "topology: {kind: hexagonal, towers: 12}\ntowers_per_process: 3\nduration: 150ms\nhold: 50ms\nhop_rate: " + pick(r, "50", "100") + "\nfaults:\n"
		}
		text += "  - {rate: 100, kind: " + pick(r, "pause, for: 3ms", "delay, by: 5ms, for: 5ms", "loss, share: 0.5, for: 5ms") + "}\n" +
			"  - {rate: 10, kind: " + pick(r, "perturb", "crash, for: 5ms", "stale-read, age: 10ms") + "}\n"
		s, trial := labtest.Scenario(t, text), r.IntN(1000)
		mode := []world.Mode{world.LockFree, world.LockFree, world.Locking}[r.IntN(3)]
		_, before := play(t, s, trial, mode)
		want := before.Convergence[measure.True]
		for kind := scenario.Kind(0); kind < scenario.Kinds && !want.Censored && want.X < 149; kind++ {
			soon, later := want.X+0.001+r.Float64()/2, min(want.X+0.001+10*r.Float64(), 150)
			fault := randomFault(r, kind, pick(r, fmt.Sprintf("at: [%.3fms]", later), fmt.Sprintf("at: [%.3fms, %.3fms]", soon, later), fmt.Sprintf("rate: 100, from: %.3fms", soon+0.001)))
			if _, after := play(t, labtest.Scenario(t, text+fault), trial, mode); !agrees(after.Convergence, want) {
				t.Errorf("trial %d, %v: %v became %v, by %s", trial, mode, before.Convergence, after.Convergence, fault)
			}
		}
	})
}

func TestNoLaterFaultChangesAConvergence(t *testing.T) {
	eachRandomScenario(t, func(t *testing.T, r *rand.Rand, text string) {
		s, trial, mode := labtest.Scenario(t, text), r.IntN(1000), world.Modes[r.IntN(2)]
		_, before := play(t, s, trial, mode)
		want := before.Convergence
		if slices.ContainsFunc(want[:], func(v measure.Value) bool { return v.Censored }) {
			return
		}
		for kind := range scenario.Kinds {
			fault := randomFault(r, kind, fmt.Sprintf("at: [%.3fms]", min(want[measure.All].X+1+20*r.Float64(), 150)))
			_, after := play(t, labtest.Scenario(t, text+fault), trial, mode)
			// The monitor's estimate may move within its range: a clock step casts doubt back to the clock's last reading.
			got := after.Convergence
			if likely := got[measure.Likely]; got[measure.True] != want[measure.True] || likely.Censored || likely.X < want[measure.Proven].X || likely.X > want[measure.All].X {
				t.Errorf("trial %d, %v: %v became %v, by %s", trial, mode, want, got, fault)
			}
		}
	})
}
