package shard

import "testing"

// The cluster was put back to an earlier release, which gave out the ordinal again.
func TestAVerdictFromBeforeAllErasDeniesACursorThatHasOne(t *testing.T) {
	eras := Eras{{After: 10, ID: 1}}
	if !eras.Denies(5, 7) || eras.Denies(5, 0) || eras.Denies(11, 1) {
		t.Error("only the first should be denied")
	}
}
