package core_test

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// A read waits for the time that is withheld, so that must cover all that rounds have left, and must pass.
func TestTheTimeThatRoundsLeaveIsKnownAndPasses(t *testing.T) {
	source, batches := towersInTurns(t, 3)
	r, last := coretest.NewRig(t, source, core.Config{}), len(batches)-9
	for _, batch := range batches[:last] {
		r.Save(batch...)
	}
	withheld := r.Withheld()
	if searched := r.Progress().Floor - 1; withheld.Lo >= withheld.Hi || withheld.Lo > searched {
		t.Fatalf("%+v is withheld, where marks have reached %d", withheld, searched)
	}
	for _, batch := range batches[last:][:6] {
		r.Save(batch...)
	}
	if now := r.Withheld(); now.Lo < withheld.Hi {
		t.Errorf("two flushes after %+v, %+v is withheld", withheld, now)
	}
	r.Tick(100 * time.Millisecond)
	r.Settle()
	if now := r.Withheld(); now.Lo < now.Hi {
		t.Errorf("%+v is withheld after the frames have stopped", now)
	}
}
