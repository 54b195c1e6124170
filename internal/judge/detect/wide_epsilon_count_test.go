package detect_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestACountsStretchIsOnTimeUnderAWideEpsilon(t *testing.T) {
	const always = 1 << 20
	// Each story has the times, in milliseconds, in which a, b and c match. The stretch is long enough from due on.
	for name, story := range map[string]struct {
		due     int64
		matches [3][][2]int64
	}{
		"lasting":           {3000, [3][][2]int64{{{1000, always}}, {{1000, always}}}},
		"just long enough":  {3000, [3][][2]int64{{{1000, 3500}}, {{1000, always}}}},
		"ends in its wait":  {3000, [3][][2]int64{{{1000, 10_000}}, {{1000, always}}}},
		"handed over":       {3000, [3][][2]int64{{{1000, 2500}}, {{1000, always}}, {{2000, always}}}},
		"after a short one": {4000, [3][][2]int64{{{1000, 1500}, {2000, always}}, {{1000, always}}}},
	} {
		for _, bounded := range []bool{true, false} {
			t.Run(fmt.Sprint(name, "/", bounded), func(t *testing.T) {
				r := newRig(t, "epsilon: 3s\nrules: [{name: r, over: all, "+anyTwoOfThree+", for: 2s, when: p.ch == 1}]")
				for at := int64(0); at < story.due+9500; at += 500 {
					for i, process := range []string{"a", "b", "c"} {
						r.send(process, at, partsAt(at, story.matches[i], bounded)...)
					}
					r.pass(500 * time.Millisecond)
				}
				if !slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Status == verdict.Violated && (v.Proven || !bounded) }) {
					t.Errorf("it has no verdict 9.5 s after its length:\n%s", r.transcript())
				}
			})
		}
	}
}

// partsAt describes the event of a member that matches in some times.
func partsAt(at int64, matches [][2]int64, bounded bool) (parts []func(*event.Event)) {
	if at == 0 {
		parts = append(parts, ch(0))
	}
	if at == 0 && bounded {
		parts = append(parts, offBy(0))
	}
	for _, match := range matches {
		if side := slices.Index(match[:], at); side >= 0 {
			parts = append(parts, ch(int64(1-side)))
		}
	}
	return parts
}
