package detect_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestARelayThatMayHideALeadIsLackedUntilItIsSaved(t *testing.T) {
	t.Parallel()
	r := newRig(t, clash)
	lacked := func() bool {
		r.restore()
		return slices.ContainsFunc(r.Lacks(), func(l detect.Lack) bool { return l.Receiver == "e" && l.Stamps[0].Process == "c" })
	}
	first := r.draft("c", 100, heard(r.send("d", day, arrived(1))), arrived(3500))
	if r.send("e", 101, heard(first), arrived(102)); !lacked() {
		t.Errorf("only %v are lacked", r.Lacks())
	}
	if r.save(first); lacked() {
		t.Error("the relay is still lacked")
	}
}

// behindTwoLateRelays returns the verdict after a, which is 3 s fast, has written through c and d to e. Only e's frames are prompt.
// d has had so many events since its HLC was dragged.
func behindTwoLateRelays(t *testing.T, events int, receipt ...func(*event.Event)) verdict.Status {
	r := newRig(t, clash)
	r.beginOn(arrived(1), "a", "b")
	r.send("d", 1, heard(r.send("far", day, arrived(1))), arrived(2))
	for range events {
		r.send("d", 2, arrived(3))
	}
	first := r.send("c", 100, heard(r.send("a", 3100, arrived(3101))), arrived(3500))
	second := r.send("d", 101, heard(first), arrived(3500))
	r.send("e", 102, append([]func(*event.Event){heard(second), arrived(103)}, receipt...)...)
	r.beatOn(arrived(5001), 5000, "a", "b")
	r.finish()
	return r.statusAt(4000)
}

func TestALeadCountsBehindLateRelaysWhateverTheSearchOnSavingReads(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "far-origin-unsearched")
	if got := behindTwoLateRelays(t, 10); got != verdict.Uncertain {
		t.Fatalf("a short search gives %v", got)
	}
	long, sdk := behindTwoLateRelays(t, 10_000), behindTwoLateRelays(t, 10, untimed, measured(-50, 50))
	if long == verdict.Clear || sdk == verdict.Clear {
		bug.Shows("the skewed time is %v behind a relay with many events, and %v if the prompt one is the SDK", long, sdk)
	}
}
