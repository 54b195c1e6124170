package detect_test

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/event"
)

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

// The last request of b takes 50 ms, and no other follows.
func TestADelayedLastFrameHoldsBackNoVerdict(t *testing.T) {
	bug := knownbug.Open(t, "batched-sender-held-back")
	answered := func(delayUs int64) bool {
		r, near := newRig(t, clash), measured(-50, 50)
		for _, process := range []string{"a", "b"} {
			r.send(process, 0, ch(int64(process[0])), near)
			r.send(process, 500, near)
		}
		r.send("a", 1000, ch(1), near)
		r.send("a", 1200, ch(2), near)
		r.send("a", 2000, near)
		late := measured(-delayUs, 50)
		r.send("b", 1000, ch(1), late)
		r.send("b", 1200, ch(3), late, func(ev *event.Event) { ev.Measured.Acked = 2 })
		r.pass(11 * time.Second)
		return len(r.certainties()) > 0
	}
	if !answered(4000) {
		t.Fatal("a frame that is late by less than epsilon gets no verdict")
	}
	if !answered(50_000) {
		bug.Shows("a saved violation is not reported after 11 s")
	}
}
