package ingest

import (
	"testing"
	"time"
)

func TestClientsHearOfALostQuorumButNotOfAnElection(t *testing.T) {
	t.Parallel()
	var r steadyReadiness
	for _, poll := range []struct {
		ms          int64
		ready, told bool
	}{{1, false, false}, {10, true, true}, {20, false, true}, {30, false, true}, {40, false, false}, {50, true, true}, {500, false, false}} {
		if told := r.observe(poll.ready, poll.ms*int64(time.Millisecond)); told != poll.told {
			t.Errorf("at %d ms clients are told %t", poll.ms, told)
		}
	}
}
