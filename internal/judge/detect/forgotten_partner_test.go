package detect_test

import (
	"strings"
	"testing"
	"time"
)

func TestABacklogThatOverlapsAForgottenPartnerGetsAVerdict(t *testing.T) {
	t.Parallel()
	for _, source := range []string{anyTwo, `{epsilon: 5ms, rules: [{name: r, over: all, processes: ['?'], at_least: 2, when: p.ch == 1}]}`} {
		for _, c := range []struct {
			forgotten, late string
			from            int64
			doubted         bool
		}{{"a", "b", 200, true}, {"a", "b", 1200, false}, {"stranger", "b", 200, false}, {"a", "stranger", 200, false}} {
			r := newRig(t, source)
			r.send(c.forgotten, 0, ch(1))
			r.send(c.forgotten, 1000, ends)
			r.pass(7 * time.Second)
			r.expectForgotten(time.Second, c.forgotten)
			r.send(c.late, c.from, ch(1))
			r.send(c.late, c.from+700, ends)
			r.pass(6 * time.Second)
			if c.doubted {
				r.expectAmong("r/via/*/0 uncertain gap 200-1000")
			} else if got := r.transcript(); strings.Contains(got, "gap") {
				t.Errorf("%+v:\n%s", c, got)
			}
		}
	}
}

func TestABacklogBetweenTwoForgottenMembersGetsNoGap(t *testing.T) {
	t.Parallel()
	r := newRig(t, anyTwo)
	for i, process := range []string{"a", "b"} {
		r.send(process, int64(i)*8000, ch(1))
		r.send(process, int64(i)*8000+1000, ends)
	}
	r.pass(7 * time.Second)
	r.expectForgotten(time.Second, "a", "b")
	r.send("c", 4000, ch(1), ends)
	r.pass(6 * time.Second)
	r.expect()
}
