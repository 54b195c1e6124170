package detect_test

import (
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
)

// a is sealed while it is cut off, hands over, and then resends its events in a new incarnation.
// The stamp that b holds names the event that ended a's state by a number that is never saved.
func TestAHandoverThatIsResentAfterASealIsNoViolation(t *testing.T) {
	for kind, rule := range map[string]string{
		"pair": "over: pairs, processes: [a, b], when: a.ch == b.ch",
		"all":  "over: all, processes: [a, b], when: p.ch == 1",
	} {
		for _, clock := range []func(*event.Event){measured(-2000, 2000), func(*event.Event) {}} {
			t.Run(kind, func(t *testing.T) {
				r := newRig(t, "{epsilon: 5ms, rules: [{name: r, "+rule+"}]}")
				r.send("a", 0, clock, ch(3))
				r.send("b", 0, clock, ch(2))
				r.send("a", 50, clock, restarted, ch(1))
				released := *r.send("a", 100, clock, ch(3))
				released.Incarnation, released.Seq = 1, 3
				r.send("b", 101, clock, heard(&released), ch(1))
				for _, process := range []string{"a", "b"} {
					r.send(process, 200, clock)
					r.send(process, 201, clock)
				}
				r.pass(6 * time.Second)
				if got := r.transcript(); strings.Contains(got, "possible") || !strings.Contains(got, "uncertain relay") {
					t.Errorf("verdicts:\n%s", got)
				}
			})
		}
	}
}

// A search that passed over the stamp would end with no chain, and its answer would make the handover a violation.
func TestARelaysHomeHandsOnTheStampOfAResentEvent(t *testing.T) {
	home := newRig(t, clash)
	resent := track.EventID{Stream: event.Stream{Process: "a", Incarnation: 2}, Seq: 2}
	for process, handedOn := range map[string]bool{"a": true, "other": false} {
		released := event.Event{Stream: event.Stream{Process: process, Incarnation: 1}, Seq: 3, Time: t0, HLC: event.HLC{L: t0}}
		relayed := home.send("relay-of-"+process, 1, heard(&released))
		trail := home.Trace([]track.Leg{{Question: track.Question{From: resent, HLC: released.HLC}, Stamps: []event.Stamp{stampOf(relayed)}}})[0]
		if trail.Abandoned || handedOn != (len(trail.Beyond) > 0) {
			t.Errorf("with a stamp of %s, the search ended with %+v", process, trail)
		}
	}
}
