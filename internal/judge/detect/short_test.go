package detect_test

import "testing"

// The race detector runs these tests under -short, and slows them about tenfold.

// skipIfShort marks a slow test whose detector has one core, and so cannot race.
// A test that sets Config.Cores runs fewer cases instead.
func skipIfShort(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("it is slow, and its detector has one core")
	}
}

// fewerIfShort returns how many of a test's seeds to play.
func fewerIfShort(seeds uint64) uint64 {
	if testing.Short() {
		return (seeds + 3) / 4
	}
	return seeds
}
