package detect_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/topology"
)

// A clock that was once far ahead leaves every HLC there for hours.
func TestDraggedHLCsMakeNoBacklog(t *testing.T) {
	t.Parallel()
	for name, heldUp := range map[string]func(int) bool{
		"a third of the senders are held up": func(tower int) bool { return tower%3 == 0 },
		"every stamp has its time":           func(int) bool { return true },
	} {
		t.Run(name, func(t *testing.T) {
			f := field{graph: topology.Hexagonal(25).WithHubs(1, 20, 1), channels: 4096, talk: 1, slack: 2 * ms, flush: 50 * ms, timed: heldUp}
			undragged, _ := f.frames(300 * ms)
			f.dragged = int64(8 * time.Hour)
			dragged, _ := f.frames(300 * ms)
			usual, after := newRig(t, f.rules()), newRig(t, f.rules())
			if want, got := stepsToJudge(usual, undragged), stepsToJudge(after, dragged); got > want+1 {
				t.Errorf("it took %d steps, and %d with no drag", got, want)
			}
			if got, want := violationsOf(after), violationsOf(usual); !slices.Equal(got, want) || len(want) < 5 {
				t.Errorf("found %d violations, and %d with no drag", len(got), len(want))
			}
		})
	}
}

// The SDK gives a stamp's time also if its sender is held up. That says nothing against any clock.
func TestARelayThatIsHeldUpCastsNoDoubtOnAnSDKsPairs(t *testing.T) {
	t.Parallel()
	forBoth(t, func(r *rig) {
		good := measured(-50, 50)
		r.send("a", 0, ch(1))
		r.send("b", 0, ch(2), good)
		r.streams["c"] = event.Stamp{HLC: event.HLC{L: t0 + int64(8*time.Hour)}}
		r.send("b", 100, good, heard(r.send("c", 99)), func(ev *event.Event) { ev.Received[0].Full = false })
		r.send("b", 200, good, heard(r.draft("c", 199)))
		for at := int64(1000); at <= 8000; at += 1000 {
			r.send("a", at)
			r.send("b", at, good)
			r.pass(time.Second)
		}
		r.finish()
		r.expect("clash clear 0-8000")
	})
}

// In an outage bounds are coarse, and senders come back at different times.
func TestAFastHubCastsNoDoubtOnItsNeighboursOtherPairs(t *testing.T) {
	t.Parallel()
	r, coarse := newRig(t, clash), measured(-3000, 3000)
	r.send("a", 0, ch(1), coarse)
	r.send("b", 0, ch(2), coarse)
	r.send("b", 100, coarse, heard(r.send("a", 99, coarse)), func(ev *event.Event) { ev.Received[0].Full = false })
	r.send("b", 200, coarse, heard(r.draft("hub", 1199)))
	for at := int64(1000); at <= 8000; at += 1000 {
		r.send("a", at, coarse)
		r.send("b", at, coarse)
		r.pass(time.Second)
	}
	r.finish()
	r.expect("clash clear 0-8000")
}

func TestAnSDKStillFollowsAChainFromAClockThatNothingMeasures(t *testing.T) {
	t.Parallel()
	forBoth(t, func(r *rig) {
		good := measured(-50, 50)
		r.send("a", 0, ch(1))
		r.send("b", 0, ch(2), good)
		r.send("b", 100, good, heard(r.send("d", 99)), func(ev *event.Event) { ev.Received[0].Full = false })
		r.send("b", 237, good, heard(r.send("c", 301, heard(r.send("a", 300)))))
		r.send("a", 1000)
		r.send("b", 1000, good)
		r.finish()
		r.expectLast("clash uncertain skew 100-1000")
	})
}

func TestDraggedHLCsMakeNoBacklogInALargeAllRule(t *testing.T) {
	t.Parallel()
	f := field{graph: topology.Hexagonal(100), channels: 4096, talk: 1, slack: 2 * ms, flush: 50 * ms, dragged: day * ms, wide: "p.ch < 0"}
	batches, _ := f.frames(300 * ms)
	r := newRig(t, f.rules())
	if steps := stepsToJudge(r, batches); steps > 30 {
		t.Errorf("it took %d steps", steps)
	}
	if r.finish(); strings.Contains(r.transcript(), "every uncertain") {
		t.Error("good clocks are in doubt")
	}
}
