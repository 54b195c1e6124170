package core_test

import "testing"

func TestCandidatesThatWaitForACutOffRelayKeepTheirPages(t *testing.T) {
	t.Parallel()
	const rounds = 200
	if _, loads := behindARelay(t, rounds, false); loads > rounds/10 {
		t.Errorf("%d pages were read back in %d rounds", loads, rounds)
	}
}
