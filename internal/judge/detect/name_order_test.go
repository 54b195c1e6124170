package detect_test

import (
	"slices"
	"testing"
)

func TestTheSameMembersHaveTheSameNameHoweverTheyCameTogether(t *testing.T) {
	r := newRig(t, "epsilon: 5ms\nrules:\n  - {name: outage, over: all, processes: [z, 'web-*'], size: 3, when: p.ch == 0}\n")
	r.send("z", 0, ch(0))
	r.send("web-1", 0, ch(0))
	r.send("web-0", 10, ch(0))
	r.send("web-0", 3000, ends)
	r.send("web-0", 3500, restarted, ch(0))
	r.beat(6000, "z", "web-0", "web-1")
	r.finish()
	violations := 0
	for _, v := range r.verdicts {
		if len(v.Processes) == 3 && !slices.Equal(v.Processes, []string{"z", "web-0", "web-1"}) {
			t.Errorf("a verdict names %v", v.Processes)
		}
		if len(v.Processes) == 3 && v.Proven {
			violations++
		}
	}
	if violations != 2 {
		t.Errorf("verdicts:\n%s", r.transcript())
	}
}
