package oracle_test

import "testing"

func TestAMemberInDoubtUpToATracesEndCountsForAnyWeight(t *testing.T) {
	auditCountsStretches(t, "change-midway", 30498)
}
