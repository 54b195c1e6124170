package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/store/replica"
)

// Verdicts wait for the voters' judges, so one that is on time must not make way for one that is not.
func TestANewcomerThatIsStillBehindTakesNobodysPlace(t *testing.T) {
	for name, catchesUp := range map[string]bool{"until it has caught up": true, "but not for ever": false} {
		t.Run(name, func(t *testing.T) {
			script(t, func(p play) {
				newcomer := p.Node(4)
				// No job takes under 150 ms, and no lull lets it draw level by chance.
				newcomer.pace[replica.MachineLane] = 600 * ms
				near := false
				for at := time.Duration(0); at < 45*time.Second; at += 45 * ms {
					p.After(at, func() {
						_ = p.a.Propose([]byte("probe"))
						commit := p.a.Status().Commit
						p.After(2500*ms, func() { near = near || newcomer.Status().Applied >= commit })
					})
				}
				// It could not keep within 3 s of the usual load, nor of the others' tiny logs.
				ledger := p.workload.(*Ledger)
				ledger.rate, ledger.keepsAll = 0, true
				p.SetMembers([]uint64{p.a.ID, p.b.ID, newcomer.ID})
				p.Await("it to be within 2.5 s", 30*time.Second, func() bool { return near })
				p.Run(3 * time.Second)
				if s := newcomer.Status(); s.Ready || !slices.Contains(p.a.Status().Voters, p.c.ID) {
					p.Failf("the newcomer is at %+v", s)
				}
				limit := 10 * time.Second
				if catchesUp {
					newcomer.pace, limit = healthyPace, 2*time.Second
				}
				p.Await("its promotion", limit, func() bool { return slices.Contains(newcomer.Status().Voters, newcomer.ID) })
				newcomer.pace, ledger.rate = healthyPace, 0.2
			})
		})
	}
}
