package detect_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Both clocks are seconds slow, and each frame is a file of its own. The states lay 100 ms apart.
func TestASenderThatKeepsSendingFilesIsLive(t *testing.T) {
	t.Parallel()
	ownFile := func(ev *event.Event) { ev.Measured.History = true }
	a := plainSender{name: "a", from: 2400, to: 2600, slow: 2000, clock: ownFile}
	b := plainSender{name: "b", from: 2700, to: 2900, slow: 2300, clock: ownFile}
	if got := newRig(t, clash).sendPlainly(a, b); !slices.Equal(got, []bool{false}) {
		t.Errorf("the violations are proven: %v, want one that is not", got)
	}
}

func TestAFutureReadingInTheFirstFileMakesNoHistoryOfLaterOnes(t *testing.T) {
	t.Parallel()
	ownFile := func(ev *event.Event) {
		if ev.Measured.History = true; ev.Seq == 1 {
			ev.Measured.Sequel = t0 + 3_600_000*ms
		}
	}
	// The clocks are so slow that they never reach the first file's arrival.
	a := plainSender{name: "a", from: 2400, to: 2600, slow: 5000, clock: ownFile}
	b := plainSender{name: "b", from: 2700, to: 2900, slow: 5300, clock: ownFile}
	if got := newRig(t, clash).sendPlainly(a, b); !slices.Equal(got, []bool{false}) {
		t.Errorf("the violations are proven: %v, want one that is not", got)
	}
}
