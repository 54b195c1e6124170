// Package chrony reads the error bounds of the system clock from chrony:
//
//	sdk.Connect(addrs, name, sdk.WithOffsets(chrony.Offset))
package chrony

import (
	"context"
	"fmt"
	"math"
	"os/exec"
	"strconv"
	"strings"
	"time"
)

// localReference is the ID that chrony shows while it serves its own free-running clock.
const localReference = "7F7F0101"

// localStratum is the least at which a server customarily offers its free-running clock. Its
// clients show nothing else of that, and paths from real sources are shorter.
const localStratum = 8

// heldFor is about how many seconds the SDK goes by one reading.
const heldFor = 1.5

// Offset runs `chronyc tracking` and returns what Parse makes of it.
func Offset(ctx context.Context) (lo, hi time.Duration, err error) {
	chronyc := exec.CommandContext(ctx, "chronyc", "-n", "tracking")
	// The child of a wrapper outlives it, and keeps the pipe open.
	chronyc.WaitDelay = time.Second
	out, err := chronyc.CombinedOutput()
	if err != nil {
		return 0, 0, fmt.Errorf("chronyc tracking: %w: %q", err, strings.TrimSpace(string(out)))
	}
	return Parse(string(out))
}

// Parse turns the output of `chronyc tracking` into bounds on the system clock
// minus true time: the offset that chrony is still correcting, plus the root
// dispersion, plus half the root delay, either way. To that it adds what the
// dispersion will grow by before the next reading, as chrony reckons it.
//
// An unsynchronised chrony reports an offset of zero, which says nothing. Nor does
// one that follows a free-running clock. The bounds are then the widest there are.
func Parse(tracking string) (lo, hi time.Duration, err error) {
	values := map[string]string{}
	for line := range strings.Lines(tracking) {
		name, value, _ := strings.Cut(line, ":")
		values[strings.TrimSpace(name)] = strings.TrimSpace(value)
	}
	var seconds float64
	for _, part := range []struct {
		name, unit string
		share      float64
	}{
		{"System time", "seconds", 1}, {"Root dispersion", "seconds", 1}, {"Root delay", "seconds", 0.5},
		{"Skew", "ppm", heldFor / 1e6}, {"Residual freq", "ppm", heldFor / 1e6},
	} {
		number, unit, _ := strings.Cut(values[part.name], " ")
		x, err := strconv.ParseFloat(number, 64)
		if err != nil || !strings.HasPrefix(unit, part.unit) {
			return 0, 0, fmt.Errorf("chronyc tracking gave %q as its %s, not a number of %s", values[part.name], part.name, part.unit)
		}
		seconds += math.Abs(x) * part.share
	}
	if !synchronised(values) || !(seconds < math.MaxInt32) {
		return math.MinInt64, math.MaxInt64, nil
	}
	bound := time.Duration(math.Ceil(seconds * float64(time.Second)))
	return -bound, bound, nil
}

func synchronised(values map[string]string) bool {
	switch values["Leap status"] {
	case "Normal", "Insert second", "Delete second":
		stratum, err := strconv.Atoi(values["Stratum"])
		return err == nil && 0 < stratum && stratum <= localStratum && !strings.HasPrefix(values["Reference ID"], localReference)
	default:
		return false
	}
}
