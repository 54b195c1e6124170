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

// The first file has a reading far ahead of the later files', and yet before its own arrival.
func TestALeapInTheFirstFileMakesNoHistoryOfLaterOnes(t *testing.T) {
	t.Parallel()
	ownFile := func(ev *event.Event) {
		if ev.Measured.History = true; ev.Seq == 1 {
			ev.Measured.Sequel = ev.Time + 50_000*ms
		}
	}
	a := plainSender{name: "a", from: 2400, to: 2600, slow: 60_000, clock: ownFile}
	b := plainSender{name: "b", from: 2700, to: 2900, slow: 60_300, clock: ownFile}
	if got := newRig(t, clash).sendPlainly(a, b); !slices.Equal(got, []bool{false}) {
		t.Errorf("the violations are proven: %v, want one that is not", got)
	}
}

func TestAFirstFileKeepsItsProofsInAnyOrderOfSending(t *testing.T) {
	t.Parallel()
	for _, order := range []string{"abab", "aabb"} {
		r, sent := newRig(t, clash), map[rune]int64{}
		for i, name := range order {
			for _, at := range []int64{0, 400, 600, 900} {
				r.send(string(name), sent[name]+at, ch(between(400, 600, 1000-int64(name))(sent[name]+at)+int64(name)), arrived(9000+int64(i)),
					func(ev *event.Event) { ev.Measured.History, ev.Measured.Sequel = true, t0+(sent[name]+900)*ms })
			}
			sent[name] += 1000
		}
		if r.finish(); !slices.Equal(r.certainties(), []bool{true}) {
			t.Errorf("in the order %s:\n%s", order, r.transcript())
		}
	}
}
