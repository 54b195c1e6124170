package alert

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestAViolationThatTheStatusShowedFirstCountsOnceAcrossAFailover(t *testing.T) {
	s := newScene(t)
	s.resume(true)
	s.poll(shown(holding(1)), false, s.now)
	s.failover()
	late := proven(pair("r", verdict.Violated, 1))
	late.From = 7
	if s.see(late); s.violated.episodes[0].Proven != 1 {
		t.Errorf("the episode is %+v", s.violated.episodes[0].Episode)
	}
}
