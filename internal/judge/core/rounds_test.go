package core_test

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
	"github.com/skewmon/skewmon/internal/testbed/field"
)

// towersInTurns returns the rules and frames of towers whose nodes take turns, with violations at a rate that few channels raise.
func towersInTurns(t *testing.T, channels int) (string, [][]event.Frame) {
	return towersInTurnsFor(t, channels, 600*time.Millisecond)
}

func towersInTurnsFor(t *testing.T, channels int, length time.Duration) (string, [][]event.Frame) {
	set, batches, err := field.Slow{Towers: 24, Channels: channels, Delay: 2 * time.Millisecond, Bounds: 4 * time.Millisecond, Flush: 30 * time.Millisecond, Length: length, Seed: 1}.Make()
	if err != nil {
		t.Fatal(err)
	}
	set.Fold = false
	return string(set.Marshal()), slices.DeleteFunc(batches, func(b []event.Frame) bool { return len(b) == 0 })
}

// heldFor returns how far the marks are behind the least watermark.
func heldFor(r *coretest.Rig) time.Duration {
	p := r.Progress()
	saved, needed := p.Processes[0].Watermark, p.Processes[0].Needed
	for _, process := range p.Processes {
		saved, needed = min(saved, process.Watermark), min(needed, process.Needed)
	}
	return time.Duration(saved - needed)
}

func TestRoundsDelayAStormByAFlushAtMostAndChangeNoViolation(t *testing.T) {
	source, batches := towersInTurns(t, 3)
	live, whole := coretest.NewRig(t, source, core.Config{}), coretest.NewRig(t, source, core.Config{})
	var most time.Duration
	for i, batch := range batches {
		whole.Put(batch...)
		if live.Save(batch...); i%5 == 4 {
			live.Tick(50 * time.Millisecond)
			live.Settle()
		}
		if i > 3 {
			most = max(most, heldFor(live))
		}
		if i == len(batches)-5 {
			live.Restore()
		}
	}
	if most < 10*time.Millisecond || most > 30*time.Millisecond {
		t.Errorf("marks were held for up to %v, where a flush takes 30 ms", most)
	}
	live.Tick(100 * time.Millisecond)
	if live.Settle(); heldFor(live) > 0 {
		t.Errorf("marks are still held for %v after the frames have stopped", heldFor(live))
	}
	if got, want := violationsByPair(live.Finish()), violationsByPair(whole.Finish()); !maps.Equal(got, want) {
		t.Errorf("the violations in rounds add up to %v, and in one go to %v", got, want)
	}
}

// violationsByPair gives each pair a checksum of its violations and their certainty, in any order.
func violationsByPair(verdicts []verdict.Verdict) map[[2]string]uint64 {
	sums := map[[2]string]uint64{}
	for i := range verdicts {
		if v := &verdicts[i]; v.Status == verdict.Violated {
			cited := (v.Intervals[0].Seq<<32 | v.Intervals[1].Seq<<1 | uint64(varint.Bit(v.Proven, 1))) * 0x9e3779b97f4a7c15
			sums[[2]string(v.Processes)] += cited ^ cited>>32
		}
	}
	return sums
}

func TestNoRoundsDelayAFewViolations(t *testing.T) {
	source, batches := towersInTurns(t, 64)
	r := coretest.NewRig(t, source, core.Config{})
	for i, batch := range batches {
		if r.Save(batch...); i > 3 && heldFor(r) > 0 {
			t.Fatalf("marks are held for %v", heldFor(r))
		}
	}
}

// In a storm, a third of the senders are saved 300 ms late.
func TestRoundsWaitForALaggingMinorityOnlyInABacklog(t *testing.T) {
	source, batches := towersInTurnsFor(t, 3, time.Second)
	for _, c := range []struct {
		name string
		// lags has those of the three thirds, in flushes.
		lags  [3]int
		waits bool
	}{{"alone", [3]int{0, 0, 10}, false}, {"in a backlog", [3]int{0, 5, 10}, true}} {
		t.Run(c.name, func(t *testing.T) {
			r, lags := coretest.NewRig(t, source, core.Config{}), map[string]int{}
			for i, f := range slices.Concat(batches[:3]...) {
				lags[f.Process] = c.lags[i%3]
			}
			// They fall behind once the storm has begun, and stay so until the others' frames end.
			late := make([][]event.Frame, len(batches))
			for i, batch := range batches {
				for _, f := range batch {
					if at := i + min(3*lags[f.Process], max(i-55, 0)*lags[f.Process]/2); at < len(late) {
						late[at] = append(late[at], f)
					}
				}
			}
			for _, batch := range late {
				r.Save(batch...)
			}
			saved, searched := int64(math.MaxInt64), r.Progress().Floor
			for _, p := range r.Progress().Processes {
				saved = min(saved, p.Watermark)
			}
			if ahead := time.Duration(searched - saved); (ahead < 100*time.Millisecond) != c.waits {
				t.Errorf("marks are %v ahead of the slowest sender", ahead)
			}
		})
	}
}
