package detect_test

import (
	"cmp"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Wanted lists the earliest event that is lacked of each relay.
func (r *rig) Wanted() (wanted []event.Stamp) {
	for _, lack := range r.Lacks() {
		wanted = append(wanted, lack.Stamps...)
	}
	slices.SortFunc(wanted, func(a, b event.Stamp) int {
		return cmp.Or(cmp.Compare(a.Process, b.Process), cmp.Compare(a.Seq, b.Seq))
	})
	return slices.CompactFunc(wanted, func(a, b event.Stamp) bool { return a.Process == b.Process })
}

func TestAnAnswerFromTheRelaysHomeSettlesAPairWithoutItsEvents(t *testing.T) {
	for _, ordered := range []bool{false, true} {
		asker, home := newRig(t, clash), newRig(t, clash)
		home.streams = asker.streams
		heard := asker.send("a", 0, ch(1))
		asker.send("b", 0, ch(3))
		if closing := asker.send("a", 10, ch(2)); ordered {
			heard = closing
		}
		receives := func(sent *event.Event) func(*event.Event) {
			return func(ev *event.Event) { ev.Received = []event.Stamp{stampOf(sent)} }
		}
		home.send("c", 11, receives(heard))
		asker.send("b", 12, ch(1), receives(home.send("d", 11, receives(home.send("c", 11)))))
		asker.beat(100, "a", "b")
		asker.send("b", 101, ch(4))

		// A restored detector has forgotten its questions, so this one is asked afresh.
		from := track.EventID{Stream: heard.Stream, Seq: 2}
		to := track.EventID{Stream: event.Stream{Process: "b", Incarnation: 1}, Seq: 2}
		leg := track.Leg{Question: track.Question{From: from, To: to, HLC: event.HLC{L: t0 + 10*ms}}, Stamps: []event.Stamp{{Stream: to.Stream, Seq: to.Seq}}}
		var trail track.Trail
		for _, r := range []*rig{asker, home, asker} {
			trail = r.Trace([]track.Leg{leg})[0]
			leg.Stamps = trail.Beyond
		}
		if len(trail.Beyond) > 0 || trail.Abandoned || ordered != (trail.Via > 0) || len(asker.Lacks()) != 1 {
			t.Fatalf("the search ended with %+v, and the pair lacks %v", trail, asker.Lacks())
		}
		asker.Answer(track.Reply{From: from, To: to, Via: trail.Via})
		asker.restore()
		asker.settle()
		violated := slices.ContainsFunc(asker.verdicts, func(v *verdict.Verdict) bool { return v.Status == verdict.Violated })
		if violated == ordered || len(asker.Lacks()) > 0 {
			t.Errorf("the pair lacks %v, and is violated: %v", asker.Lacks(), violated)
		}
	}
}
