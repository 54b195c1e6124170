package detect_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
)

// The two stories have the same saved events, and only one has a violation. So nothing more can be said of either.
func TestAPairWhoseRelayWasSealedIsUncertainAndCited(t *testing.T) {
	for _, ordered := range []bool{false, true} {
		r := started(t, clash)
		r.send("c", 0)
		unsaved := handover(r, 0, ordered)
		r.GiveUp("c", 0)
		r.pass(6 * time.Second)
		if result := r.offer(frameOf(unsaved[0])); result.Status != track.Sealed {
			t.Errorf("the relay's late event is %v", result.Status)
		}
		r.expect("clash clear 0-22", "clash uncertain relay 22-22 a/2 b/2", "clash clear 22-100")
	}
}

func TestALongWalkThroughALateRelayEndsInItsViolation(t *testing.T) {
	t.Parallel()
	r := started(t, strings.Replace(clash, "5ms", "500ms", 1))
	r.send("a", 10, ch(7))
	r.send("a", 20, ch(1))
	var unsaved []*event.Event
	for i := range int64(110_000) {
		unsaved = append(unsaved, r.draft("c", 21, func(ev *event.Event) { ev.Time += i * 4000 }))
	}
	r.send("b", 480, ch(7), heard(unsaved[len(unsaved)-1]))
	r.send("b", 490, ch(2))
	r.beat(3000, "a", "b")
	r.pass(6 * time.Second)
	for _, ev := range unsaved {
		r.offer(frameOf(ev))
	}
	r.expectViolations("clash/via/c possible 480 a/2 b/2")
}

// The report is due while the saved events are still those of a run in which the states never met.
func TestAViolationWhoseProofIsLateIsReportedOnceAsPossible(t *testing.T) {
	play := func(delay time.Duration) []string {
		r := started(t, clash)
		relay := r.draft("c", 11, heard(r.send("a", 10, ch(7))))
		began := r.send("b", 12, ch(7))
		r.send("b", 13, ch(2), heard(relay))
		r.send("a", 14, ch(1), heard(began))
		r.beat(100, "a", "b")
		r.pass(delay)
		r.save(relay)
		r.finish()
		return violationsOf(r)
	}
	if got := play(time.Second); !slices.Equal(got, []string{"clash proven 12 a/2 b/2"}) {
		t.Fatalf("with a prompt relay: %q", got)
	}
	if got := play(6 * time.Second); !slices.Equal(got, []string{"clash possible 12 a/2 b/2"}) {
		t.Errorf("with a late relay: %q", got)
	}
}

// A relay with no room for an event names its last one, with an HLC above all that it has received.
func TestAHandoverThroughARelayThatHadNoRoomIsUncertain(t *testing.T) {
	t.Parallel()
	r := started(t, clash)
	marked := *r.send("c", 5)
	r.send("a", 10, ch(7))
	marked.HLC = r.send("a", 20, ch(1)).HLC
	marked.HLC.C++
	r.send("b", 22, ch(7), heard(&marked))
	r.send("b", 30, ch(2))
	r.beat(100, "a", "b")
	r.finish()
	r.expect("clash clear 0-22", "clash uncertain relay 22-22 a/2 b/2", "clash clear 22-100")
}
