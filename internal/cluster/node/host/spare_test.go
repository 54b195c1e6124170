package host

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

func TestIdleTimeGoesToCatchingUp(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		// Between two ticks, the machine is idle and applies frames.
		idle, frames, step time.Duration
		want               entry.Steps
	}{
		"slow commits":        {idle: 60 * ms, step: 2 * ms, want: 30},
		"very slow commits":   {idle: 190 * ms, step: 2 * ms, want: 50},
		"quick commits":       {idle: ms, step: 2 * ms, want: 0},
		"busy with frames":    {frames: 60 * ms, step: 2 * ms, want: 0},
		"steps that are dear": {idle: 190 * ms, step: 150 * ms, want: 0},
		"steps that are free": {idle: 60 * ms, step: time.Microsecond, want: entry.MaxSteps},
	} {
		var s spareTime
		var extra entry.Steps
		for range 10 {
			took := c.step * time.Duration(1+extra)
			s.applied(took, true, extra, true)
			s.applied(c.frames, false, 0, true)
			extra = s.grant(took + c.frames + c.idle)
		}
		if extra != c.want {
			t.Errorf("%s: %d extra steps, want %d", name, extra, c.want)
		}
		s.applied(c.step, true, extra, false)
		if extra = s.grant(time.Second); extra != 0 {
			t.Errorf("%s: %d extra steps with no backlog", name, extra)
		}
	}
}

func TestTicksThatAreNotAppliedComeNoFasterThanTheyCanBe(t *testing.T) {
	for _, took := range []time.Duration{time.Millisecond, longestTick, time.Second} {
		var s spareTime
		s.applied(took, true, 0, true)
		s.applied(time.Millisecond, false, 0, true)
		if got, want := s.patience(), max(longestTick, 2*took); got != want {
			t.Errorf("after a tick that took %v, the next is waited for for %v, want %v", took, got, want)
		}
	}
}

func TestARuleThatSitsOutATicksOwnStepGetsNoMoreThanFits(t *testing.T) {
	const idle, step = 100 * time.Millisecond, 250 * time.Millisecond
	var s spareTime
	var extra, all entry.Steps
	for range 10 {
		took := time.Microsecond + step*time.Duration(extra)
		s.applied(took, true, extra, true)
		if extra = s.grant(took + idle); extra > 1 {
			t.Fatalf("%d steps of %v in one tick", extra, step)
		}
		all += extra
	}
	if all < 5 {
		t.Errorf("%d steps in 10 ticks", all)
	}
}
