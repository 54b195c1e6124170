package detect_test

import (
	"fmt"
	"testing"
	"time"
)

// Each of these stories once published some time twice, or moved a violation into a span.
func TestAPairThatComesAgainOrChangesItsKindJudgesNoTimeTwice(t *testing.T) {
	for seed, holds := range map[uint64]bool{3281: false, 28728: false, 24276: true, 10311: true, 20768: true, 26022: true} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newSaga(t, seed)
			s.changes, s.holds = s.changes || holds, holds
			s.play()
			s.audit()
		})
	}
}

// A member that was given up on returns with a run that closes inside the gap, which may end the pair. Its next run begins there too.
func TestASecondRunWithinAGapIsJudgedLateLikeTheFirst(t *testing.T) {
	for _, pairEnds := range []bool{false, true} {
		r := newRig(t, anyPairs)
		r.send("db-0", 0, ch(1))
		r.send("db-1", 0, ch(2))
		r.beat(100, "db-0", "db-1")
		r.pass(time.Second)
		r.Retire("db-0")
		r.send("db-1", 798, ch(3))
		r.send("db-1", 800)
		r.send("db-0", 200, restarted, ch(1))
		r.offer(frameOf(r.draft("db-0", 300, ends)))
		if pairEnds {
			r.send("db-1", 900)
		}
		r.send("db-0", 400, restarted, ch(2))
		r.send("db-0", 500, ch(1))
		r.send("db-0", 800, ch(2))
		r.beat(1000, "db-0", "db-1")
		r.finish()
		const within, atItsEnd = "clash/via/db-0 proven 400 db-0/1 db-1/1", " possible 800 db-0/3 db-1/1"
		if pairEnds {
			r.expect("clash clear 0-100", "clash uncertain gap 100-800", within, "clash/via/db-0"+atItsEnd, "clash clear 800-1000")
		} else {
			r.expect("clash clear 0-100", "clash uncertain gap 100-800", "clash"+atItsEnd, within, "clash clear 800-1000")
		}
	}
}
