package shard

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/released"
)

// A witness stands as b falls silent, and hundreds of others follow, before or after the sixth release's last checkpoint.
func TestAWitnessThatTheSixthReleaseHasForgottenIsNotRepeatedForALateMember(t *testing.T) {
	t.Parallel()
	for _, saveAt := range []uint64{0, 399} {
		expectNoRepeatAfterFlood(t, saveAt)
	}
}

func expectNoRepeatAfterFlood(t *testing.T, saveAt uint64) {
	checkpoint := 0
	s := newBacklogStory(t, "1h", "{name: r, over: all, processes: [a, b, c, d], at_least: 2, when: p.channel > 0}")
	for process, channel := range map[string]uint64{"a": 1, "b": 1, "c": 0, "d": 0} {
		s.set(process, channel)
	}
	s.pass(2 * time.Second)
	s.cutOff["b"] = true
	s.pass(time.Second)
	for beat := range uint64(400) {
		s.set("c", beat%2)
		if s.pass(storyBeat); beat == 10 {
			s.cutOff["d"] = true
		}
		if beat == saveAt {
			checkpoint = len(s.acts)
		}
	}
	killed := len(s.acts)
	s.pass(time.Second)
	clear(s.cutOff)
	s.pass(8 * time.Second)
	m := s.onRelease(t, released.Sixth, checkpoint, killed, func(*verdict.Verdict) {})
	s.lead(m, killed, func(*verdict.Verdict) {})
	if faults := reportsIn(m.all()).differences(nil, nil, neverCovered); len(faults) > 0 {
		t.Errorf("with a checkpoint at beat %d: %q", saveAt, faults)
	}
}
