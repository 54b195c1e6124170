package ingest

import (
	"testing"

	"github.com/skewmon/skewmon/internal/ingest/wire"
)

func TestOnlySendersThatWouldGainAreCued(t *testing.T) {
	t.Parallel()
	inStep := wire.Batch{Echo: 1, Flush: 1}
	always := func(int) bool { return true }
	for name, c := range map[string]struct {
		batch       wire.Batch
		coarse      func(i int) bool
		ever, atEnd bool
	}{
		"a slow path":           {inStep, always, true, true},
		"a sometimes slow path": {inStep, func(i int) bool { return i%30 == 0 }, true, true},
		"a path that recovers":  {inStep, func(i int) bool { return i < 1000 }, true, false},
		"hiccups":               {inStep, func(i int) bool { return i%400 < 3 }, false, false},
		"an old SDK":            {wire.Batch{Flush: 1}, always, false, false},
		"a crowded network":     {wire.Batch{Echo: 1}, always, false, false},
		"rare heartbeats":       {wire.Batch{Echo: 1, Flush: 1, Prompt: true}, always, false, false},
	} {
		var demand cueDemand
		var ever, cued bool
		for i := range 2000 {
			cued = demand.note(&c.batch, c.coarse(i))
			ever = ever || cued
		}
		if ever != c.ever || cued != c.atEnd {
			t.Errorf("%s: cued at some time %t, and at the end %t", name, ever, cued)
		}
	}
}
