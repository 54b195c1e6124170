package detect_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// a's name is taken at 500 ms, something changes at 3 s, and its older holder is heard at 12 s.
func TestAnOlderHoldersGapReachesBackPastAnyChange(t *testing.T) {
	t.Parallel()
	const group = "epsilon: 5ms\nrules:\n  - {name: clash, over: all, processes: ['*'], when: p.ch == 7}\n"
	reword := func(r *rig, source string) { r.apply(strings.Replace(source, "when: ", "when: 1 > 0 && ", 1), 3000) }
	for name, c := range map[string]struct {
		source string
		change func(r *rig, source string)
	}{
		"a pair's rule":        {clash, reword},
		"a large group's rule": {largeDuet, reword},
		"an all rule":          {group, reword},
		"a member joins":       {group, func(r *rig, _ string) { r.send("c", 3000, ch(7)); r.send("c", 20_000) }},
		"another restart":      {clash, func(r *rig, _ string) { r.send("a", 3000, restarted, ch(2)) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := started(t, c.source)
			r.send("a", 500, restarted, ch(3))
			for at := int64(500); at <= 12_000; at += 500 {
				if at == 3000 {
					c.change(r, c.source)
				}
				r.beat(at, "a", "b")
				r.pass(500 * time.Millisecond)
			}
			r.Contest("a", time.Second)
			r.finish()
			if !slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool {
				return slices.Equal(v.Processes, []string{"a", "b"}) && v.Reason == verdict.Gap && v.From <= t0+500*ms && v.To >= t0+2500*ms
			}) {
				t.Errorf("the time before the change stays clear:\n%s", r.transcript())
			}
		})
	}
}
