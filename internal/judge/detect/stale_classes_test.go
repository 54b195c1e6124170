package detect_test

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// The fourth release wrote the checkpoint after these events. It classed their states by the equality alone.
func TestIntervalsThatTheLastReleaseFiledStillMeetTheirPartners(t *testing.T) {
	r := newRig(t, "epsilon: 5ms\nrules:\n  - {name: near, over: pairs, processes: ['p*'], when: math.abs(a.ch - b.ch) <= 2 && a.ch % 2 == b.ch % 2}\n")
	var all []string
	for i := range int64(80) {
		all = append(all, fmt.Sprint("p", i))
		r.send(all[i], 0, ch(100*i))
	}
	r.beat(1000, all...)
	r.pass(time.Second)
	r.send("p70", 1200, ch(-100))
	checkpoint, err := os.ReadFile("testdata/stale-classes.checkpoint")
	if err != nil {
		t.Fatal(err)
	}
	if r.Detector, err = detect.Restore(r.config, checkpoint); err != nil {
		t.Fatal(err)
	}
	r.send("p61", 1100, ch(6002))
	r.send("p71", 1100, ch(7002))
	r.beat(2000, all...)
	r.pass(2 * time.Second)
	var found []string
	for _, v := range r.verdicts {
		if v.Status == verdict.Violated {
			found = append(found, v.Processes...)
		}
	}
	if slices.Sort(found); fmt.Sprint(found) != "[p60 p61 p70 p71]" {
		t.Errorf("the violations were of %v", found)
	}
}
