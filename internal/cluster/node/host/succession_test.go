package host

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/node/outbox"
	"github.com/skewmon/skewmon/internal/store/shard"
)

func TestWhoProposesAHandoverAndWhen(t *testing.T) {
	const never = time.Hour
	rehearsing := func(from uint64) Standing {
		return Standing{Standing: shard.Standing{Role: shard.Rehearsing, Own: 5, InCharge: 4, From: from}, CaughtUp: true}
	}
	old := Standing{shard.Standing{Role: shard.Judging, Own: 4, InCharge: 4, From: 90}, true, true}
	heir := Standing{shard.Standing{Role: shard.Judging, Own: 5, InCharge: 5, Since: 80, From: 90}, true, true}
	outdated := Standing{Standing: shard.Standing{Role: shard.Outdated, Own: 4, InCharge: 4, From: 79}}
	unsure, passedOver := rehearsing(10), rehearsing(10)
	unsure.Unsure, passedOver.InCharge, passedOver.Since = true, 5, 80
	for name, c := range map[string]struct {
		own    Standing
		others []Standing
		want   time.Duration
	}{
		"the only new one":                  {rehearsing(10), []Standing{old, old}, never},
		"two from one checkpoint":           {rehearsing(10), []Standing{rehearsing(10), old}, 0},
		"the other is to copy":              {rehearsing(20), []Standing{rehearsing(10), old}, twinWait},
		"and the old one has died":          {rehearsing(20), []Standing{rehearsing(10)}, urgentWait},
		"the other is newer":                {rehearsing(10), []Standing{rehearsing(20)}, deputyWait},
		"and the old one serves":            {rehearsing(10), []Standing{rehearsing(20), old}, twinWait},
		"a split that one may have applied": {unsure, []Standing{unsure}, never},
		"a split that none has applied":     {unsure, []Standing{unsure, unsure}, 0},
		"the heir lives":                    {passedOver, []Standing{heir, outdated}, never},
		"the heir has died":                 {passedOver, []Standing{outdated}, urgentWait},
	} {
		s, got := survey{c.own, map[uint64]Standing{}, 3}, never
		for i, other := range c.others {
			s.others[uint64(i+1)] = other
		}
		for _, waited := range []time.Duration{twinWait, deputyWait, urgentWait, 0} {
			if s.handoverDue() && s.inherits(waited) {
				got = waited
			}
		}
		if got != c.want {
			t.Errorf("%s: it proposes after %v, and not %v", name, got, c.want)
		}
	}
}

func TestARefusalAndTheAnswersAfterItWaitUntilItIsRecorded(t *testing.T) {
	g := &Group{outbox: outbox.New(1), unanswered: []answers{{index: 3}, {index: 5, refuses: true}, {index: 6}}}
	for _, step := range []struct {
		recorded uint64
		left     int
	}{{0, 2}, {4, 2}, {5, 0}} {
		g.answerRecorded(step.recorded)
		if len(g.unanswered) != step.left {
			t.Errorf("with entry %d recorded, %d answers wait, and not %d", step.recorded, len(g.unanswered), step.left)
		}
	}
}
