package chrony_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/sdk/chrony"
)

func tracking(reference string, stratum int, offset, delay, dispersion, leap string) string {
	return fmt.Sprintf(`Reference ID    : %s
Stratum         : %d
Ref time (UTC)  : Mon Feb 02 10:20:30 2026
System time     : %s of NTP time
Last offset     : -0.000003000 seconds
Frequency       : 3.210 ppm slow
Residual freq   : -0.000 ppm
Skew            : 0.000 ppm
Root delay      : %s seconds
Root dispersion : %s seconds
Leap status     : %s
`, reference, stratum, offset, delay, dispersion, leap)
}

func TestParse(t *testing.T) {
	lan := tracking("C0000201 (192.0.2.1)", 2, "0.000100000 seconds slow", "0.000400000", "0.000050000", "Normal")
	for name, c := range map[string]struct {
		text string
		want time.Duration
	}{
		"on a LAN":       {lan, 350 * time.Microsecond},
		"just started":   {strings.ReplaceAll(lan, "0.000 ppm", "400.000 ppm"), 1550 * time.Microsecond},
		"with CRLF":      {strings.ReplaceAll(lan, "\n", "\r\n"), 350 * time.Microsecond},
		"far away":       {tracking("C0000202 (192.0.2.2)", 3, "0.001000000 seconds fast", "0.060000000", "0.004000000", "Insert second"), 35 * time.Millisecond},
		"unsynchronised": {tracking("00000000 ()", 0, "0.000000000 seconds fast", "0.000000000", "0.000000000", "Not synchronised"), math.MaxInt64},
		"a local server": {tracking("C0000203 (192.0.2.3)", 11, "0.000001000 seconds fast", "0.000008000", "0.000001000", "Normal"), math.MaxInt64},
		"its own source": {tracking("7F7F0101 ()", 10, "0.000000000 seconds fast", "0.000000000", "0.000000000", "Normal"), math.MaxInt64},
	} {
		lo, hi, err := chrony.Parse(c.text)
		if err != nil || (hi-c.want).Abs() > 1 || (lo+hi).Abs() > 1 {
			t.Errorf("%s: got [%v, %v], %v; want %v either way", name, lo, hi, err, c.want)
		}
	}
	for _, bad := range []string{"", "506 Cannot talk to daemon\n", strings.Replace(lan, "0.000400000 seconds", "400 us", 1)} {
		if _, _, err := chrony.Parse(bad); err == nil {
			t.Errorf("%q was accepted", bad)
		}
	}
}

func TestOffsetWithoutChronyc(t *testing.T) {
	t.Setenv("PATH", t.TempDir())
	if _, _, err := chrony.Offset(t.Context()); err == nil || !strings.Contains(err.Error(), "chronyc") {
		t.Errorf("got %v", err)
	}
}
