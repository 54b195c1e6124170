package slab

import (
	"testing"

	"github.com/skewmon/skewmon/internal/judge/track"
)

// No checkpoint has anything of a pair that is not tied, so a restarted replica would tie it afresh.
func TestAPairThatIsTiedAgainHasNoStormFromBefore(t *testing.T) {
	var s Screen
	lanes := [2]*lane{{head: head{track: new(track.Track)}}, {head: head{track: new(track.Track)}}}
	s.tie(0, lanes)
	s.Sleep(0, 1, true)
	s.Untie(0)
	if s.tie(0, lanes); s.stormy[0] || s.Asleep(0) {
		t.Error("it is as it was left")
	}
}
