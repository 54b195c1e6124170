package node

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/node/lag"
)

func TestFollowersAreToldToMoveOnlyIfAllOfANodesReplicasAreWellBehind(t *testing.T) {
	replica := func(standing lag.Standing, trails, outpaced bool) *held {
		h := new(held)
		h.delay.Store(&standing)
		h.trails.Store(trails)
		h.outpaced.Store(outpaced)
		return h
	}
	late, spared := replica(lag.Standing{Slow: true, Mean: 30 * time.Millisecond}, false, false), lag.Standing{Slow: true, Mean: 7 * time.Millisecond}
	for name, c := range map[string]struct {
		held []*held
		want bool
	}{
		"no replica":                {[]*held{nil}, false},
		"not yet compared":          {[]*held{new(held)}, false},
		"as late as the others":     {[]*held{replica(lag.Standing{Mean: 30 * time.Millisecond}, true, false)}, false},
		"spared, and nearly timely": {[]*held{replica(spared, false, false)}, false},
		"spared, and trailing":      {[]*held{replica(spared, true, false)}, true},
		"outpaced":                  {[]*held{replica(lag.Standing{}, true, true)}, true},
		"late":                      {[]*held{nil, late}, true},
		"late in one shard of two":  {[]*held{new(held), late}, false},
	} {
		var n Node
		if n.view.Store(&view{held: c.held}); n.Sluggish() != c.want {
			t.Errorf("%s: sluggish is %v", name, !c.want)
		}
	}
}
