package detect_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// Only a crowd's events are sifted. w0 comes to satisfy the rule while the group is just too small to be one.
func TestALapseThatEndsWhileTheGroupIsNoCrowdHidesNoOutage(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	r := newRig(t, "{epsilon: 5ms, rules: [{name: r, over: all, processes: [w*], size: 64, when: p.ch == 1}]}")
	sure := offset(-1, 1)
	var stay []string
	for i := range 64 {
		stay = append(stay, fmt.Sprint("w", i))
		r.send(stay[i], 0, ch(min(int64(i), 1)), sure)
	}
	r.send("w64", 0, ch(1), sure)
	r.beat(10, stay...)
	r.beat(20, stay...)
	r.send("w64", 30, ends)
	r.beat(100, stay...)
	r.pass(time.Second)
	r.send("w0", 300, ch(1))
	r.send("w64", 150, restarted, ch(1), sure)
	r.beat(200, stay[1:]...)
	r.beat(200, "w64")
	r.beat(600, stay...)
	r.beat(600, "w64")
	r.pass(time.Second)
	if got := r.transcript(); !strings.Contains(got, "r proven 300") {
		t.Errorf("the verdicts are\n%s", got)
	}
}
