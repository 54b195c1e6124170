package detect_test

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/event"
)

// b's first run has one event, far ahead, with an offset that says that its clock is right. Its second is good.
func TestARunFromTheFarFutureHidesNoLaterViolation(t *testing.T) {
	const year = int64(365 * 24 * time.Hour / time.Millisecond)
	reports := func(ahead int64) bool {
		r := newRig(t, clash)
		r.send("a", 0, ch(1), arrived(0))
		r.send("b", ahead, ch(9), arrived(0), func(ev *event.Event) { ev.HasOffset, ev.Offset = true, event.Range{Lo: -ms, Hi: ms} })
		delete(r.streams, "b")
		r.send("b", 1000, ch(8), arrived(1000), restarted)
		for at := int64(1100); at < 12_000; at += 100 {
			r.send("a", at, arrived(at))
			r.send("b", at, ch(min(at/6000, 1)), arrived(at))
			r.pass(100 * time.Millisecond)
		}
		r.pass(10 * time.Second)
		return len(r.certainties()) > 0
	}
	bug := knownbug.Open(t, "far-future-offset")
	if !reports(22 * year) {
		t.Fatal("a run from 22 years ahead hides the violation")
	}
	if !reports(85 * year) {
		bug.Shows("a run from 85 years ahead hides the violation")
	}
}
