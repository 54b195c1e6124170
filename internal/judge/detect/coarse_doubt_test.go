package detect_test

import "testing"

func TestAStepThatUndoesADriftEndsDoubtOnAPathThatHasTurnedRound(t *testing.T) {
	drifts := func(at int64) int64 {
		if at < 2000 || at >= 4000 {
			return 0
		}
		return (2000 - at) * 6
	}
	out := func(at int64) int64 {
		switch {
		case at < 1000:
			return 2000
		case at < 1500:
			return 30_000
		}
		return 30_500
	}
	b := voice{fast: drifts, steps: true, out: out, back: until(1000, 30_000, 100)}
	duet{a: voice{back: always(100)}, b: b, handover: 5000, overlap: 100, want: "proven"}.play(t)
}
