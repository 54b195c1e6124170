package bytime

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestOnlyTheUnbrokenPartOfAStretchCountsTowardsTheLeast(t *testing.T) {
	r, own := newRig(t, vfs.NewMem(1), "d"), pair(0, "lasting")
	end := span(own, verdict.Gap, origin+120*minute, origin+121*minute)
	end.Held, end.Message = event.Range{Lo: origin + minute, Hi: origin + 61*minute}, "a message"
	r.publish(violation(own, origin, 20*ms), end)
	r.catchUp()
	r.reopen()
	for period, want := range map[past.Period]int64{past.Always: 60 * minute, past.Between(origin+61*minute-7*ms, origin+62*minute): 7 * ms} {
		if got := r.report(period).Totals[0].Sums; got[past.ViolatedLeast] != want || got[past.Violated] < want+minute {
			t.Errorf("%v has the sums %v, want a least of %d", period, got, want)
		}
	}
}

func TestALateProofCoversItsWholeStretch(t *testing.T) {
	for _, processes := range [][]string{{"a", "b"}, {"a", "b", "c"}} {
		r, own, via := newRig(t, vfs.NewMem(1), "d"), pair(0, "lasting"), pair(1, "lasting/via/proof")
		own.Processes, via.Processes = processes, processes
		possible, proof, end := violation(own, origin, 180*minute), violation(via, origin, 181*minute), span(own, verdict.None, origin+240*minute, origin+241*minute)
		possible.Proven, end.Held = false, event.Range{Lo: origin, Hi: end.From}
		r.publish(possible, proof)
		r.catchUp()
		r.reopen()
		r.publish(end)
		for at, want := range map[int64]bool{end.From - minute: true, end.From + ms: false} {
			lasting, _, err := r.view().Lasting(past.Instant(at), false)
			r.must(err)
			if w := (past.Window{Period: past.Instant(at), Surveyed: []uint64{3}, Lasting: [][]uint64{lasting}}); w.Covers(0, 2, &proof) != want || slices.Contains(lasting, 1) != want {
				t.Errorf("at minute %d, %v last", (at-origin)/minute, lasting)
			}
		}
		if got := r.report(past.Always).Totals[0].Sums; got[past.ViolatedLeast] != 240*minute || got[past.Violated] != 240*minute {
			t.Errorf("%v have the sums %v", processes, got)
		}
	}
}

// The condition may have lapsed before the last 4 of the stretch's 10 s.
func TestALateStretchAddsToTheLeastOnlyWhatSurelyHeld(t *testing.T) {
	const length, sure = 10_000 * ms, 4000 * ms
	held := event.Range{Lo: origin + length - sure, Hi: origin + length}
	for _, processes := range [][]string{{"a", "b"}, {"a", "b", "c"}} {
		for _, name := range []string{"lasting/via/proof", "lasting/via/a"} {
			r, own, via := newRig(t, vfs.NewMem(1), "d"), pair(0, "lasting"), pair(1, name)
			own.Processes, via.Processes = processes, processes
			late := violation(via, origin, length)
			if late.Held = held; past.Confirms(&late) {
				possible, end := violation(own, origin, length/2), span(own, verdict.None, origin+length, origin+minute)
				possible.Proven, end.Held = false, held
				r.publish(possible, late, end)
			} else {
				late.Until = origin + length
				r.publish(span(own, verdict.Gap, origin-ms, origin+minute), late)
			}
			for _, p := range []past.Period{past.Always, past.Between(origin-ms, origin+length+ms)} {
				got := r.report(p).Totals[0].Sums
				if got[past.Violations] != 1 || got[past.Proven] != 1 || got[past.ViolatedLeast] != sure || got[past.Violated] != length {
					t.Errorf("%s of %v: the sums are %v", name, processes, got)
				}
			}
		}
	}
}
