package sdk

import "testing"

func TestOnlyAWaitForItsTurnMakesASessionPingLessOften(t *testing.T) {
	var s session
	s.stalledSince.Store(1)
	if got := s.pingEvery(); got != pingWaiting {
		t.Errorf("it pings a node that saves nothing every %v", got)
	}
	s.queued.Store(true)
	if got := s.pingEvery(); got != pingQueued {
		t.Errorf("it pings every %v while it waits its turn", got)
	}
	s.silentSince.Store(1)
	if got := s.pingEvery(); got != pingWaiting {
		t.Errorf("it pings a silent node every %v", got)
	}
}
