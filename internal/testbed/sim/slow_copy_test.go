package sim

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/store/replica"
)

// The log grows during each copy, so at some point a member must replay.
func TestAReturningMemberDoesNotCopyAgainAndAgain(t *testing.T) {
	for name, pace := range map[string]struct{ machine, upkeep time.Duration }{
		"slow copies": {20 * ms, 400 * ms},
		"slow replay": {80 * ms, 50 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(p play) {
				const copying = "copying a checkpoint"
				p.b.Kill()
				p.Run(20 * time.Second)
				before := p.Stats[copying]
				p.b.pace[replica.MachineLane], p.b.pace[replica.UpkeepLane] = pace.machine, pace.upkeep
				p.b.Start()
				p.Await("its return", time.Minute, func() bool { return p.b.Status().Ready })
				if copies := p.Stats[copying] - before; copies > 4 {
					p.Failf("it copied %d checkpoints", copies)
				}
				p.b.pace = healthyPace
			})
		})
	}
}
