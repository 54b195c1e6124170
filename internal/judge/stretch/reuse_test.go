package stretch

import (
	"reflect"
	"testing"
)

// Trackers come from a pool, so which predicate had one before differs between replicas.
func TestATrackerThatStartsAgainCarriesNoProof(t *testing.T) {
	var fresh, used Tracker
	used.group = group{carried: make([]carriedProof, 1), proven: true}
	fresh.Start(Terms{}, 0)
	used.Start(Terms{}, 0)
	if !reflect.DeepEqual(used.group, fresh.group) {
		t.Errorf("it has %+v", used.group)
	}
}
