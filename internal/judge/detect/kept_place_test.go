package detect_test

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// clashAfterRestart has b restart at 1 s with only an offset of nothing, and clash with a measured a at 9 s.
// It reports whether that is reported. first is b's first incarnation, and fast the error of the cluster's time.
func clashAfterRestart(r *rig, first voice, fast func(int64) int64) bool {
	return clashOfIncarnations(r, first, voice{fast: first.fast, out: first.out, restart: 1000, claims: never, claimed: 100}, fast)
}

func clashOfIncarnations(r *rig, first, second voice, fast func(int64) int64) bool {
	for at := int64(0); at <= 10_000; at += 100 {
		b := second
		if at < second.restart {
			b = first
		}
		for i, v := range []voice{{back: always(100)}, b} {
			r.send([]string{"a", "b"}[i], at, v.event(at, at, fast(at)), ch(int64(i)+between(9000, 9100, 7-int64(i))(at)))
		}
		r.pass(100 * time.Millisecond)
	}
	r.pass(7 * time.Second)
	return violations(r) > 0
}

// slewed is the error of a cluster's time that is 2 s fast, and right from 6 s on.
func slewed(at int64) int64 { return max(2000-max(at-2000, 0)/2, 0) }

func TestAPlaceThatWasTheNodesErrorEndsWithIt(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	silent, claiming := voice{back: always(100)}, voice{back: always(100), claims: never, claimed: 100}
	for name, fast := range map[string]func(int64) int64{
		"2 s fast": slewed,
		"3 s slow": until(3000, -3000, 0), "an hour slow": until(3000, -hour, 0),
	} {
		for _, kind := range []string{"pair", "wide", "large"} {
			t.Run(name+"/"+kind, func(t *testing.T) {
				t.Parallel()
				for _, first := range []voice{silent, claiming} {
					if r := newRig(t, kindsOfRule[kind]); !clashAfterRestart(r, first, fast) {
						t.Errorf("the violation is not reported (offsets at first: %t):\n%s", first.claims != nil, r.transcript())
					}
				}
			})
		}
	}
}

func TestAClockWithNoOffsetLeavesAPlaceThatWasTheNodesError(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for _, fast := range []func(int64) int64{slewed, until(3000, -3000, 0), until(3000, -hour, 0)} {
		if r := newRig(t, clash); !clashOfIncarnations(r, voice{back: always(100)}, voice{restart: 1000}, fast) {
			t.Errorf("after the nodes were %d ms out, the violation is not reported:\n%s", fast(0), r.transcript())
		}
	}
}

func TestAFalseOffsetIsNotBelievedForOneLateFrame(t *testing.T) {
	t.Parallel()
	for _, wrong := range []int64{-3_000_000, 3_000_000} {
		r := newRig(t, clash)
		clashAfterRestart(r, voice{fast: always(wrong), back: always(100), out: sum(always(100), between(4000, 4100, 3_000_000))}, never)
		if slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Status != verdict.Uncertain }) {
			t.Errorf("a clock that is %d µs out is judged:\n%s", wrong, r.transcript())
		}
	}
}
