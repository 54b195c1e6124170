package event

import (
	"math/rand/v2"
	"testing"
)

func TestLeadsAreNeverLostAndSurviveAnExport(t *testing.T) {
	for _, senders := range []uint32{5, MostLeads, 2 * MostLeads} {
		rng, most := rand.New(rand.NewPCG(1, 2)), map[uint32]int64{}
		var l Leads
		for range 4 * senders {
			sender, lead := 1+rng.Uint32N(senders), 1+rng.Int64N(1e7)
			l, most[sender] = l.With(sender, lead), max(most[sender], lead)
		}
		for sender, lead := range most {
			if got := l.Of(sender); got < lead-lead/1000 || got > lead && senders <= MostLeads {
				t.Fatalf("of %d senders, one with a lead of %d has %d", senders, lead, got)
			}
		}
		d, _, err := ReadDoubt((&Doubt{Clock: &ClockState{Leads: l}}).AppendJSON(nil))
		if err != nil || d.Clock.Leads != l || l.Len() > MostLeads+1 {
			t.Errorf("%d entries for %d senders come back otherwise, with error %v", l.Len(), senders, err)
		}
	}
}
