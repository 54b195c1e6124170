package detect_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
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

// The frame of c is as late as those of a, so its receipt shows no lead either.
func TestAChainCountsFromAFarOriginWhoseFirstReceiverIsAsLate(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "far-origin")
	r := newRig(t, clash)
	r.send("a", 0, ch(1), arrived(1))
	r.send("b", 0, ch(2), arrived(1))
	r.send("e", 0, heard(r.send("d", day, arrived(1))), arrived(1))
	first := r.send("c", 100, heard(r.send("a", 3100, arrived(3101))), arrived(3102))
	r.send("b", 102, heard(r.send("e", 101, heard(first), arrived(102))), untimed, arrived(103))
	r.send("a", 5000, arrived(5001))
	r.send("b", 5000, arrived(5001))
	if r.finish(); strings.HasSuffix(r.transcript(), "clear 0-5000") {
		bug.Shows("a chain that was 3 s early lies in clear time")
	}
	r.expect("clash uncertain skew 0-5000")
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
