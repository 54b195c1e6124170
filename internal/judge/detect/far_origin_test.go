package detect_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Arrivals do not show that a is 3 s fast, since each of its frames takes as long.
func TestAChainCountsFromAnOriginThatIsSecondsAheadUnderAFarDrag(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"pairs", "all"} {
		for _, others := range []int{0, 30} {
			for sent, want := range map[int64]verdict.Status{2100: verdict.Clear, 5100: verdict.Uncertain} {
				t.Run(fmt.Sprint(kind, others, sent), func(t *testing.T) {
					group := pairAnd(others)
					r := newRig(t, ruleOver(kind, "some", group))
					for i, process := range group {
						r.send(process, 0, ch(int64(i+1)), arrived(1))
					}
					r.send("c", 0, heard(r.send("d", day, arrived(1))), arrived(1))
					relayed := r.send("c", 2101, heard(r.send("a", sent, arrived(sent+1))), arrived(2102))
					r.send("b", 2102, heard(relayed), untimed, arrived(2103))
					for _, at := range []int64{7000, 9000} {
						r.beatOn(arrived(at+1), at, group...)
					}
					r.finish()
					r.expectAt(6000, want)
				})
			}
		}
	}
}

// lateFirstReceiver has a, which is 3 s fast, write to c at 100 ms. The frames of both take 3 s, so c's receipt shows no lead.
// The message goes on through e, whose frames are prompt, and reaches b at the given time. Each frame is saved as it arrives.
func lateFirstReceiver(t *testing.T, source string, reaches, firstLate int64) *rig {
	r := newRig(t, source)
	r.send("a", 0, ch(1), arrived(1))
	r.send("b", 0, ch(2), arrived(1))
	r.send("e", 0, heard(r.send("d", day, arrived(1))), arrived(1))
	var events []*event.Event
	if reaches > 1000 {
		events = append(events, r.draft("a", reaches+10, arrived(reaches+11)))
	}
	sent := r.draft("a", 3100, arrived(3101))
	first := r.draft("c", 100, heard(sent), arrived(100+firstLate))
	passed := r.draft("e", 101, heard(first), arrived(102))
	events = append(events, sent, first, passed, r.draft("b", reaches, heard(passed), untimed, arrived(reaches+1)))
	slices.SortStableFunc(events, func(a, b *event.Event) int { return cmp.Compare(a.Measured.Arrived, b.Measured.Arrived) })
	for _, ev := range events {
		r.save(ev)
	}
	r.beatOn(arrived(5001), 5000, "a", "b")
	r.finish()
	return r
}

func TestAChainCountsFromAFarOriginWhoseFirstReceiverIsAsLate(t *testing.T) {
	t.Parallel()
	for name, source := range map[string]string{"pair": clash, "wide": everyone} {
		t.Run(name+"/at once", func(t *testing.T) { lateFirstReceiver(t, source, 102, 3002).expectAt(4000, verdict.Uncertain) })
		t.Run(name+"/once that is saved", func(t *testing.T) { lateFirstReceiver(t, source, 2700, 2500).expectAt(4000, verdict.Uncertain) })
	}
}

func TestAChainCountsThatLingersWhileItsFirstReceiverIsUnsaved(t *testing.T) {
	t.Parallel()
	bug, r := knownbug.Open(t, "far-origin"), lateFirstReceiver(t, clash, 2000, 3002)
	if strings.HasSuffix(r.transcript(), "clear 0-5000") {
		bug.Shows("a chain that was 1.1 s early lies in clear time")
	}
	r.expectAt(4000, verdict.Uncertain)
}

func TestALongChainFromAnOriginThatIsSecondsAheadOrdersAPair(t *testing.T) {
	t.Parallel()
	r := newRig(t, clash)
	r.send("a", 3000, ch(1), arrived(3001))
	r.send("b", 0, ch(2), arrived(1))
	last := r.send("c", 101, heard(r.send("a", 3100, ch(3), arrived(3101))), arrived(102))
	for at := int64(102); at < 500; at++ {
		last = r.send("c", at, arrived(at+1))
	}
	r.send("b", 3102, ch(1), heard(last), arrived(3103))
	r.send("a", 5000, arrived(5001))
	r.send("b", 5000, arrived(5001))
	if r.finish(); slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Status == verdict.Violated }) {
		t.Errorf("states that a chain orders are a violation:\n%s", r.transcript())
	}
}

func TestALeadThatArrivalsShowLengthensNoGroupsSearch(t *testing.T) {
	t.Parallel()
	for name, leaps := range map[string]bool{"from its start": false, "after a leap": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, ruleOver("all", "two", pairAnd(0)))
			if r.send("b", 0, ch(2), arrived(1)); leaps {
				r.send("a", 0, ch(1), arrived(1))
			}
			r.send("b", 11, heard(r.send("a", day, ch(1), arrived(10))), arrived(12))
			if lead := r.HiddenLead(t0); lead > 5*ms {
				t.Errorf("it goes back by %d ms more", lead/ms)
			}
		})
	}
}
