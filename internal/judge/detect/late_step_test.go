package detect_test

import (
	"strings"
	"testing"
)

func TestAViolationInASealedTimeIsReportedThoughAStepFollowsTheGap(t *testing.T) {
	t.Parallel()
	r := newRig(t, clash)
	r.send("a", 0, ch(1))
	r.send("b", 0, ch(2))
	r.Retire("a")
	r.send("b", 500, ch(1))
	r.beat(600, "b")
	r.send("a", 100, restarted, ch(1))
	r.send("a", 650, ch(3))
	r.send("b", 720, stepped(20), ch(4))
	r.beat(800, "a", "b")
	if r.finish(); !strings.Contains(r.transcript(), "clash/via/a proven 500") {
		t.Errorf("both were on channel 1 from 500 to 600:\n%s", r.transcript())
	}
}
