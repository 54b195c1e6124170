package core_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

func TestAJudgeIsBusyOnlyWithVeryManyViolations(t *testing.T) {
	for channels, want := range map[int]bool{3: true, 64: false} {
		source, batches := towersInTurns(t, channels)
		r := coretest.NewRig(t, source, core.Config{})
		for _, batch := range batches {
			r.Save(batch...)
		}
		if r.Busy() != want {
			t.Errorf("with %d channels, Busy is %v", channels, r.Busy())
		}
	}
}
