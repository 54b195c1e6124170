package detect_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

func TestABusyMembersIntervalIsFollowedPastEveryStart(t *testing.T) {
	for _, message := range []bool{true, false} {
		r := newRig(t, "epsilon: 100ms\nrules:\n  - {name: outage, over: all, processes: [a, b, c], when: p.ch == 1}\n")
		r.send("a", 0, ch(0))
		r.send("b", 0, ch(1))
		r.send("c", 0, ch(0))
		// The clock of a is ahead, so its start seems the latest though that of c follows all its sends.
		sent := r.send("a", 1060, ch(1))
		for i := range int64(300) {
			sent = r.draft("a", 1061+i/7)
			r.offer(frameOf(sent))
		}
		r.send("c", 1050, ch(1), func(ev *event.Event) {
			if message {
				heard(sent)(ev)
			}
		})
		r.beat(5000, "a", "b", "c")
		r.pass(2 * time.Second)
		r.expect("outage clear 0-1060", "outage proven 1060 a/2 b/1 c/2")
	}
}

func TestAnIntervalThatWasBrokenOffIsNoEvidenceOfLaterTime(t *testing.T) {
	for _, group := range []string{"['web-*'], size: 2", "[web-1, web-2]"} {
		source := "epsilon: 5ms\nrules:\n  - {name: outage, over: all, processes: " + group + ", when: p.ch == 1}\n"
		r := newRig(t, source)
		r.send("web-1", 0, ch(1))
		r.send("web-2", 0, ch(1))
		r.beat(100, "web-1", "web-2")
		r.pass(3 * time.Second)
		r.beat(3000, "web-1")
		r.Retire("web-2")
		r.settle()
		r.apply(strings.Replace(source, "== 1", "< 2", 1), 3050)
		r.beat(3080, "web-1")
		r.beat(4000, "web-1")
		r.pass(8 * time.Second)
		if got := r.transcript(); strings.Count(got, "web-2/1") != 1 {
			t.Errorf("over %s:\n%s", group, got)
		}
	}
}

func TestAMemberThatRestartsWithinOneTickCountsOnce(t *testing.T) {
	r := newRig(t, fmt.Sprintf(outage, ", size: 3"))
	r.send("web-1", 0, ch(0))
	r.send("web-2", 0, ch(1))
	r.send("web-1", 500, ends)
	r.send("web-1", 500, restarted, ch(1))
	r.beat(1000, "web-1", "web-2")
	r.pass(8 * time.Second)
	r.story("[web-1 web-2] outage clear 0-500; outage possible 500 web-1/1 web-2/1")
}

func TestTimeThatExpiredBeforeAMemberWasSeatedIsAGap(t *testing.T) {
	r := newRig(t, "epsilon: 5ms\nrules:\n  - {name: outage, over: all, processes: [b, 'a*'], size: 2, when: p.ch == 1}\n")
	r.Retire("b")
	r.send("a", 100, ch(1))
	r.send("a", 200, ch(0))
	r.beat(300, "a")
	r.expire()
	r.send("b", 0, ch(1))
	r.beat(400, "b", "a")
	r.pass(2 * time.Second)
	r.story("[a b] outage uncertain gap 100-300; outage clear 300-400", "[b] outage possible 0 b/1; outage clear 100-100")
}

func TestAMemberThatRestartsOnAClockThatHadLeaptCountsOnce(t *testing.T) {
	r := newRig(t, fmt.Sprintf(outage, ", size: 2"))
	r.send("web-1", 0, ch(1))
	r.send("web-1", 100, ends)
	r.send("web-1", 3_600_000, restarted, ch(1))
	r.beat(200, "web-1")
	r.beat(1000, "web-1")
	r.pass(8 * time.Second)
	if all := fmt.Sprint(r.transcripts()); len(r.verdicts) == 0 || strings.Contains(all, "web-1 web-1") {
		t.Errorf("verdicts:\n%s", all)
	}
}
