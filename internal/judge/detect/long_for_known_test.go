package detect_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
)

func TestALongStretchIsReportedWithinTenSecondsOfItsLength(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "long-for-is-late")
	lateBy := func(length time.Duration) time.Duration {
		every := time.Minute
		r := newRig(t, fmt.Sprintf("epsilon: 5ms\nrules: [{name: r, over: pairs, processes: [a, b], for: %v, when: a.ch == b.ch}]", length))
		for at := time.Duration(0); at < length+time.Minute; at += every {
			if at == length {
				every = time.Second
			}
			r.send("a", at.Milliseconds(), ch(1), around(0, 100))
			r.send("b", at.Milliseconds(), ch(1), around(0, 100))
			if r.settle(); len(r.certainties()) > 0 {
				return at - length
			}
			r.Tick(every)
		}
		t.Fatalf("a stretch of over %v is not reported", length)
		return 0
	}
	if late := lateBy(time.Minute); late > 10*time.Second {
		t.Fatalf("a minute's stretch is %v late", late)
	}
	if late := lateBy(4 * time.Hour); late > 10*time.Second {
		bug.Shows("a stretch of 4 h is %v late", late)
	}
}
