package detect_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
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

// Both clocks are seconds slow, and each sends one file as soon as it ends. The states lay 100 ms apart.
func TestSlowClocksFirstFilesProveNothing(t *testing.T) {
	bug := knownbug.Open(t, "files-pass-for-a-history")
	atOnce := func(int64) int64 { return 3001 }
	a := plainSender{name: "a", from: 2400, to: 2600, slow: 2000, clock: fromFile, arrival: atOnce}
	b := plainSender{name: "b", from: 2700, to: 2900, slow: 2300, clock: fromFile, arrival: atOnce}
	if slices.Contains(newRig(t, clash).sendPlainly(a, b), true) {
		bug.Shows("states that never coexisted are proven")
	}
}

// a goes on after its first file, before b's comes. If it is then as late as ever, its clock may be slow.
func TestAFirstFileIsNoHistoryOnceItsSenderHasGoneOnAsLate(t *testing.T) {
	t.Parallel()
	for _, form := range dueForms {
		for _, rest := range []string{"", ", for: 50ms"} {
			for _, late := range []int64{1, 2000} {
				r := newRig(t, "epsilon: 5ms\nrules: [{name: r, processes: [a, b], "+form+rest+"}]")
				file := func(process string, arrival int64) {
					for _, at := range []int64{0, 400, 600, 3000} {
						r.send(process, at, ch(between(400, 600, 1)(at)), arrived(arrival), fromFile)
					}
				}
				file("a", 5000)
				r.send("a", 5100-late, arrived(5100))
				r.restore()
				file("b", 5300)
				r.finish()
				if got := r.certainties(); !slices.Equal(got, []bool{late == 1}) {
					t.Errorf("%s%s: with a's next event %d ms late, the violations are proven: %v", form, rest, late, got)
				}
			}
		}
	}
}
