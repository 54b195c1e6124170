package detect_test

import (
	"strings"
	"testing"
	"time"
)

// The relay's stamp keeps a number under which an earlier run has saved another event.
func TestAHandoverThroughARenumberedRelayIsNoViolation(t *testing.T) {
	r := newRig(t, clash)
	coarse := measured(-2000, 2000)
	r.send("relay", 0, coarse, ends)
	r.send("a", 0, coarse, ch(1))
	r.send("b", 0, coarse, ch(2))
	released := r.send("a", 100, coarse, ch(3))
	passed := r.send("relay", 100, restarted, coarse, heard(released))
	passed.Incarnation = 1
	r.send("b", 101, coarse, heard(passed), ch(1))
	for _, process := range []string{"a", "b", "relay"} {
		r.send(process, 200, coarse)
		r.send(process, 201, coarse)
	}
	r.pass(6 * time.Second)
	if got := r.transcript(); strings.Contains(got, "possible") || !strings.Contains(got, "uncertain relay") {
		t.Errorf("verdicts:\n%s", got)
	}
}
