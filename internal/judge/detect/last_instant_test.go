package detect_test

import (
	"strings"
	"testing"
)

func TestASkewedClockIsDoubtedAtItsLastEventToo(t *testing.T) {
	for kind, source := range map[string]string{
		"pair": clash, "listed": everyone, "pattern": strings.Replace(everyone, "[a, b]", "['*'], size: 2", 1),
	} {
		t.Run(kind, func(t *testing.T) {
			r := newRig(t, source)
			r.send("a", 15, ch(1), around(15, 100))
			r.send("b", 0, ch(7), around(0, 100))
			r.send("b", 200, around(0, 100))
			r.send("a", 115, ch(7), around(15, 100), ends)
			r.send("b", 300, around(0, 100))
			if r.finish(); strings.Contains(r.transcript(), "a/2") || !strings.Contains(r.transcript(), "uncertain skew") {
				t.Errorf("the clocks are 15 ms apart:\n%s", r.transcript())
			}
		})
	}
}
