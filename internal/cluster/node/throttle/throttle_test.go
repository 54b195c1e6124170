package throttle

import (
	"math"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/standing"
)

const round = 250 * time.Millisecond

func frame(process string, seq int) event.Frame {
	return event.Frame{Stream: event.Stream{Process: process, Incarnation: 1}, Seq: uint64(seq), Count: 1}
}

func backlog(process string, saved, judged int) standing.Backlog {
	return standing.Backlog{Process: process, Incarnation: 1, NextSeq: uint64(saved + 1), Reached: int64(saved), Events: uint64(saved - judged), Span: math.MaxInt64}
}

// A sender makes 1,000 events a round, and offers all that it has. After two minutes the judge becomes quick.
func TestWhatIsSavedIsJudgedInTimeAndTheJudgeStaysBusy(t *testing.T) {
	for _, bySpan := range []bool{false, true} {
		for _, capacity := range []int{900, 500, 300} {
			overload(t, capacity, bySpan)
		}
	}
}

func overload(t *testing.T, capacity int, bySpan bool) {
	t.Helper()
	var g Gauge
	var limits Limits
	var savedIn []int
	judged, refused := 0, false
	for n := 1; n <= 600; n++ {
		for len(savedIn) < 1000*n && !limits.Refuses(new(frame("a", len(savedIn)+1))) {
			savedIn = append(savedIn, n)
		}
		refused = refused || len(savedIn) < 1000*n
		if n == 480 {
			if !refused || judged < 479*capacity {
				t.Errorf("at %d a round, %d were judged, and refusing was %t", capacity, judged, refused)
			}
			capacity = 1e6
		}
		if judged = min(judged+capacity, len(savedIn)); judged < len(savedIn) && time.Duration(n-savedIn[judged])*round > 10*time.Second {
			t.Fatalf("at %d a round, an event of round %d still waits in round %d", capacity, savedIn[judged], n)
		}
		b := backlog("a", len(savedIn), judged)
		if bySpan {
			b.Events, b.Span = math.MaxUint64, int64(b.Events)
		}
		limits = g.Limits([]standing.Backlog{b}, time.Unix(0, int64(n)*int64(round)))
	}
	if len(savedIn) != 600_000 {
		t.Errorf("in the end only %d were saved", len(savedIn))
	}
}

func TestNothingIsRefusedThatAnyShardNeeds(t *testing.T) {
	var g Gauge
	var limits Limits
	needed := backlog("shared", 1000, 1000)
	needed.Needed = true
	for n := range int64(20) {
		limits = g.Limits([]standing.Backlog{
			backlog("own", 1000, 10), backlog("shared", 1000, 10), needed, backlog("awaited", 1000, 10), backlog("awaited", 1000, 1000),
		}, time.Unix(0, n*int64(round)))
	}
	restart := frame("own", 1001)
	restart.Incarnation++
	for name, c := range map[string]struct {
		frames  []event.Frame
		refused bool
	}{
		"more of a backlog":        {[]event.Frame{frame("own", 1001)}, true},
		"a resend":                 {[]event.Frame{frame("own", 1000), frame("own", 1001)}, false},
		"another incarnation":      {[]event.Frame{restart}, false},
		"another rule's process":   {[]event.Frame{frame("shared", 1001)}, false},
		"a request shared with it": {[]event.Frame{frame("own", 1001), frame("shared", 1001)}, false},
		"one that is waited for":   {[]event.Frame{frame("awaited", 1001)}, false},
	} {
		if limits.RefusesRequest(c.frames) != c.refused {
			t.Errorf("%s: refusing is %t", name, !c.refused)
		}
	}
}

// The judge gets through 100 events a round, but shows that only once it has done all that are saved.
func TestALeapIsNotTakenForThePace(t *testing.T) {
	var g Gauge
	saved, worked, shown := 1500, 0, 0
	for n := range int64(600) {
		if worked = min(worked+100, saved); worked == saved {
			shown = saved
		}
		limits := g.Limits([]standing.Backlog{backlog("a", saved, shown)}, time.Unix(0, n*int64(round)))
		for n > 10 && saved < 1e6 && !limits.Refuses(new(frame("a", saved+1))) {
			saved++
		}
		if wait := time.Duration(saved-shown) / 100 * round; wait > 10*time.Second {
			t.Fatalf("in round %d, the saved events are %v of work", n, wait)
		}
	}
	if worked < 40_000 {
		t.Errorf("only %d were judged", worked)
	}
}

func TestAMemberMayCatchUpWithTheRestOfItsCount(t *testing.T) {
	var g Gauge
	var limits Limits
	for n := range 20 {
		b := backlog("a", 1000+n, 10)
		b.Trails = 500
		limits = g.Limits([]standing.Backlog{b}, time.Unix(0, int64(n)*int64(round)))
	}
	if limits.Refuses(new(frame("a", 1500))) || !limits.Refuses(new(frame("a", 1600))) {
		t.Errorf("the limits are %v", limits)
	}
}
