package detect_test

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestAViolationThatLongOutlastsItsFoldIsReported(t *testing.T) {
	t.Parallel()
	for over, storm := range map[string][2]int64{"pairs, when: a.ch == b.ch": {25_000, 60 * ms}, "all, when: p.ch == 1": {5000, 280 * ms}} {
		apart, length := storm[0], storm[1]
		r := newRig(t, "epsilon: 1ms\nrules:\n  - {name: clash, processes: [a, b], over: "+over+"}\n")
		stuck := r.stormThenStick(apart, length)
		for at := int64(300); at < 1000; at += 50 {
			r.beat(at, "a", "b")
		}
		r.pass(2 * time.Second)
		if !slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Folded }) {
			t.Fatalf("over %s: there was no storm", over)
		}
		var reports int
		for _, v := range r.verdicts {
			if v.Status == verdict.Violated && v.Intervals[0].Seq == stuck[0] && v.Intervals[1].Seq == stuck[1] {
				reports++
			}
		}
		if last := r.verdicts[len(r.verdicts)-1]; reports != 1 || last.From != t0+length+3*ms-apart+1 {
			t.Errorf("over %s: %d reports, and the last verdict is from %d", over, reports, last.From-t0)
		}
	}
}

// stormThenStick has a and b restate one channel in a storm, and returns the seqs of their last states.
func (r *rig) stormThenStick(apart, length int64) (stuck []uint64) {
	for i, process := range []string{"a", "b"} {
		var frames event.Encoder
		for n := range length / apart {
			ev := r.draft(process, 0, ch(1), func(ev *event.Event) { ev.Time = t0 + n*apart + int64(i) })
			// The last fold has an earlier proven violation to cite.
			if n*apart > length-ms {
				ev.Time += 3 * ms
				ev.HLC, r.streams[process] = event.HLC{L: ev.Time}, stampOf(ev)
			}
			if frames.Add(ev); n%100 == 99 {
				r.offer(frames.Cut(nil))
			}
		}
		stuck = append(stuck, r.streams[process].Seq)
	}
	return stuck
}
