package bench

import "testing"

func TestLocksGiveRightAnswers(t *testing.T) {
	t.Parallel()
	o := small(t, "locks")
	o.Towers, o.Channels, o.Rate, o.Shards = 18, 900, 200, 2
	r, err := Run(t.Context(), o)
	wantRight(t, r, err)
}
