package replica

import (
	"testing"
	"time"
)

func TestBytesCallForACheckpointOnlyOnceWorkHasRepaidTheLast(t *testing.T) {
	t.Parallel()
	c := &Core{cfg: Config{CheckpointBytes: 32 << 20, CheckpointEvery: 10 * time.Second, Provisional: func() (uint64, bool) { return 0, false }}}
	for _, each := range []struct {
		state, logged int64
		work          time.Duration
		due           bool
	}{
		{1 << 20, 31 << 20, 400 * time.Millisecond, false},
		{1 << 20, 32 << 20, 400 * time.Millisecond, true},
		{8 << 20, 32 << 20, 400 * time.Millisecond, false},
		{8 << 20, 32 << 20, 1700 * time.Millisecond, true},
		{8 << 20, 32 << 20, 0, true},
	} {
		c.applier = applier{applied: 1, stateBytes: each.state, sinceBytes: each.logged, sinceWork: each.work}
		if c.checkpointDue() != each.due {
			t.Errorf("%+v is wrong", each)
		}
	}
}
