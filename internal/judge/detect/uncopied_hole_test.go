package detect_test

import (
	"fmt"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// passOnAcrossAHole is passOnFromAfar, but this shard has c's first event. The hole follows that, or begins c's next run.
func (r *rig) passOnAcrossAHole(home *rig, sent *event.Event, restarts bool) *event.Event {
	r.save(home.send("c", 0, coarseBounds))
	if restarts {
		home.send("c", 0, coarseBounds, restarted)
	}
	home.send("c", 1950, coarseBounds, heard(sent))
	for {
		last := home.draft("c", 1950, coarseBounds)
		f := frameOf(last)
		if memo := home.offer(f).Memo; memo != nil {
			r.offerAll([]track.Offer{{Frame: &f, Foreign: memo}})
			return last
		}
	}
}

func TestAChainIsNotAgreedAcrossAHoleInItsRelaysCopy(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for _, kind := range []string{"pairs", "all"} {
		for _, others := range []int{0, 100} {
			for received, want := range map[int64]verdict.Status{1950: verdict.Uncertain, 2001: verdict.Clear} {
				for _, restarts := range []bool{false, true} {
					t.Run(fmt.Sprintf("%s of %d more, received at %d, restarts %v", kind, others, received, restarts), func(t *testing.T) {
						group := pairAnd(others)
						home, r := newRig(t, clash), newRig(t, ruleOver(kind, "r", group))
						r.beginOn(coarseBounds, group...)
						r.beatsOn(coarseBounds, 1000, 1000, group...)
						r.send("b", received, coarseBounds, heard(r.passOnAcrossAHole(home, r.send("a", 2000, coarseBounds), restarts)), untimed)
						r.beatsOn(coarseBounds, 3000, 12_000, group...)
						r.expectAt(4000, want)
					})
				}
			}
		}
	}
}
