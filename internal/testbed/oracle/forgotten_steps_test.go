package oracle_test

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

func TestAClocksStepsAreNotForgotten(t *testing.T) {
	t.Parallel()
	const ms, hour = int64(time.Millisecond), int64(time.Hour)
	befalls := func(kind oracle.MishapKind, who int, atMS, size int64) oracle.Mishap {
		return oracle.Mishap{Kind: kind, Who: who, At: atMS * ms, Size: size}
	}
	measured, plain := oracle.Manner{Measured: true, Steps: true, Warm: true}, oracle.Manner{Steps: true}
	for name, w := range map[string]oracle.Weather{
		"a small step before one that is undone": {Manners: []oracle.Manner{measured, measured}, Mishaps: []oracle.Mishap{
			befalls(oracle.PathUp, 0, 0, 40*ms), befalls(oracle.Step, 0, 850, 15*ms),
			befalls(oracle.Step, 0, 1550, 400*ms), befalls(oracle.Step, 0, 2850, -400*ms),
		}},
		"the same, on a near clock with a far partner": {Manners: []oracle.Manner{measured, measured}, Mishaps: []oracle.Mishap{
			befalls(oracle.PathUp, 1, 0, 40*ms), befalls(oracle.Step, 0, 850, -15*ms),
			befalls(oracle.Step, 0, 1550, -400*ms), befalls(oracle.Step, 0, 2850, 400*ms),
		}},
		"small steps while slow nodes pass for a leap": {Manners: []oracle.Manner{plain, plain}, Mishaps: []oracle.Mishap{
			befalls(oracle.NodeOffset, 0, 0, -hour), befalls(oracle.NodeOffset, 1, 0, -hour), befalls(oracle.NodeStep, 0, 2200, hour),
			befalls(oracle.Step, 1, 2700, -4*ms), befalls(oracle.Step, 1, 2850, -4*ms), befalls(oracle.Step, 1, 3000, -4*ms),
		}},
		"small steps on a path that jitters": {Manners: []oracle.Manner{plain, plain}, Mishaps: []oracle.Mishap{
			befalls(oracle.Step, 1, 2700, -4*ms), befalls(oracle.Step, 1, 2850, -4*ms), befalls(oracle.Step, 1, 3000, -4*ms),
		}},
		"an unreported step from where it was last measured": {Manners: []oracle.Manner{measured, {}}, Mishaps: []oracle.Mishap{
			befalls(oracle.PathUp, 0, 0, 40*ms), befalls(oracle.Offset, 0, 0, hour),
			befalls(oracle.Crash, 0, 2800, 400*ms), befalls(oracle.Step, 0, 3500, -hour),
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for w.Seed = range 6 {
				if findings, _ := (watch{}).audited(t, w); len(findings) > 0 {
					t.Fatalf("seed %d: %v", w.Seed, findings[0])
				}
			}
		})
	}
}
