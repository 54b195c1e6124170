package oracle_test

import (
	"runtime/debug"
	"testing"
)

// These tests make thousands of detectors on a small heap. By default, collecting them takes half the time.
func TestMain(m *testing.M) {
	debug.SetGCPercent(1000)
	m.Run()
}
