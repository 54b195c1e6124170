package oracle_test

import (
	"runtime/debug"
	"testing"

	"github.com/skewmon/skewmon/internal/base/turn"
)

// These tests make thousands of detectors on a small heap. By default, collecting them takes half the time.
func TestMain(m *testing.M) {
	debug.SetGCPercent(1000)
	turn.Run(m)
}
