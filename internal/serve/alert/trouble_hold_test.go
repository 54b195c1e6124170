package alert

import (
	"testing"
	"time"
)

func TestAMomentsReliefResolvesNoTrouble(t *testing.T) {
	known := &report{sent: true}
	r, now := reporter{reports: map[string]*report{"no-quorum": known}}, time.Now()
	for range 2 {
		r.update([]Trouble{{Name: "no-quorum"}}, now)
		now = now.Add(maxStatusEvery)
		for range 3 {
			if r.update(nil, now); known.Status != firing {
				t.Fatal("it resolved within seconds")
			}
			now = now.Add(time.Second)
		}
	}
	if r.update(nil, now.Add(time.Second)); known.Status != resolved {
		t.Error("it goes on")
	}
}

func TestAMomentsReliefDoesNotPutOffATroublesAlert(t *testing.T) {
	known := &report{}
	r, now := reporter{reports: map[string]*report{"no-quorum": known}}, time.Now()
	if r.update(nil, now); r.reports["no-quorum"] != known {
		t.Fatal("one good look starts its time again")
	}
	if r.update(nil, now.Add(troubleHold)); len(r.reports) > 0 {
		t.Error("it is not forgotten")
	}
}
