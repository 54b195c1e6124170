package clock

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

func TestErrorsGiveTheOverlapThatWholeHullsDo(t *testing.T) {
	bounded := 0
	for seed, d := range draws {
		var errors [2]Errors
		var hulls [2]Hull
		for side := range 2 {
			clocks, _ := d.some(t)
			for i := range clocks {
				c, lift := &clocks[i], d.Int64N(epsilon)
				d.Shuffle(int(c.N), func(a, b int) { c.Bounds[a], c.Bounds[b] = c.Bounds[b], c.Bounds[a] })
				errors[side].Add(c, lift)
				hulls[side].Add(c, lift)
			}
		}
		want := int64(event.MaxTime)
		if allMeasured(&hulls[0], &hulls[1]) {
			want = new(Meeting).Meet(&hulls[0], &hulls[1], epsilon).labels
		}
		if got := errors[0].Overlap(&errors[1]); got != want {
			t.Fatalf("seed %d: the overlap is %d, and not %d", seed, got, want)
		}
		if want < event.MaxTime {
			bounded++
		}
	}
	if bounded < 20 {
		t.Errorf("only %d overlaps had a bound", bounded)
	}
}
