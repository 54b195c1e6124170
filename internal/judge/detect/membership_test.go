package detect_test

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
)

const (
	// Nobody serves while all are on channel 1.
	outage   = "epsilon: 5ms\nmax_silence: 10s\nrules:\n  - {name: outage, over: all, processes: ['web-*'], when: p.ch == 1%s}\n"
	anyPairs = "epsilon: 5ms\nmax_silence: 10s\nrules:\n  - {name: clash, over: pairs, processes: ['db-*'], when: a.ch == b.ch}\n"
)

// story lists each predicate's joined verdicts, with the predicates in order of their names.
func (r *rig) story(lines ...string) {
	r.Helper()
	var got []string
	all := r.transcripts()
	for _, name := range slices.Sorted(maps.Keys(all)) {
		_, processes, _ := strings.Cut(name, "[")
		got = append(got, "["+processes+" "+strings.ReplaceAll(all[name], "\n", "; "))
	}
	if !slices.Equal(got, lines) {
		r.Fatalf("verdicts:\n%s\nwant:\n%s", strings.Join(got, "\n"), strings.Join(lines, "\n"))
	}
}

func (r *rig) ended() (names []string) {
	for _, v := range r.verdicts {
		if v.Ended {
			names = append(names, fmt.Sprint(v.Processes))
		}
	}
	return names
}

func TestAnAllRuleWaitsForAMemberThatReportsLate(t *testing.T) {
	r := newRig(t, fmt.Sprintf(outage, ""))
	r.send("web-2", 50, ch(1))
	r.beat(200, "web-2")
	r.pass(4 * time.Second)
	r.send("web-1", 0, ch(0))
	r.beat(200, "web-1")
	r.pass(8 * time.Second)
	r.story("[web-1 web-2] outage clear 50-200", "[web-1] outage clear 0-50")
}

func TestAnAllRuleJudgesAMemberThatIsLateToAnEmptyGroup(t *testing.T) {
	r := newRig(t, fmt.Sprintf(outage, ""))
	live := func(process string, channel, from, to int64) {
		r.send(process, from, ch(channel))
		r.send(process, to, ends)
		r.pass(8 * time.Second)
	}
	live("web-1", 0, 1000, 2000)
	live("web-2", 0, 5000, 6000)
	// Before the first, between two, over another's time, and in what those leave.
	live("web-3", 1, 200, 400)
	live("web-4", 1, 3000, 3500)
	live("web-5", 1, 4500, 7000)
	live("web-6", 1, 2500, 2600)
	live("web-7", 0, 4000, 4100)
	r.story(
		"[web-3] outage/via/web-3 possible 200 web-3/1", "[web-4] outage/via/web-4 possible 3000 web-4/1",
		"[web-5] outage/via/web-5 possible 4500 web-5/1", "[web-6] outage/via/web-6 possible 2500 web-6/1",
		"[web-1] outage clear 1000-2000", "[web-2] outage clear 5000-6000", "[web-5] outage possible 6000 web-5/1; outage clear 7000-7000")
	if from, _ := r.Undecided(); from != math.MaxInt64 {
		t.Errorf("the time from %d is still undecided", from)
	}
}

func TestAnAllRuleProvesOnlyWithItsSizePresent(t *testing.T) {
	for size, want := range map[string]string{"": "possible", ", size: 3": "possible", ", size: 2": "proven"} {
		r := newRig(t, fmt.Sprintf(outage, size))
		r.send("web-1", 0, ch(0))
		r.send("web-2", 0, ch(1))
		r.pass(6 * time.Second)
		r.send("web-1", 100, ch(1))
		r.beat(200, "web-1", "web-2")
		if prompt := strings.Contains(r.transcript(), want); prompt != (want == "proven") {
			t.Errorf("with %q, these came at once:\n%s", size, r.transcript())
		}
		r.pass(7 * time.Second)
		r.story("[web-1 web-2] outage clear 0-100; outage " + want + " 100 web-1/2 web-2/1")
	}
}

func TestAnAllRuleGoesOnWithoutAMemberThatLeft(t *testing.T) {
	for name, c := range map[string]struct {
		leave func(*rig)
		first string
		from  int
	}{
		"last":    {func(r *rig) { r.send("web-0", 100, ends) }, "outage clear 0-100", 100},
		"retired": {func(r *rig) { r.pass(2 * time.Second); r.Retire("web-0") }, "outage clear 0-100; outage uncertain gap 100-2100", 2100},
		"silent": {func(r *rig) {
			for range 4 {
				r.pass(3 * time.Second)
				r.beat(100, "web-1", "web-2")
			}
			r.beat(200, "web-1", "web-2")
			r.pass(2 * time.Second)
		}, "outage clear 0-100; outage uncertain gap 100-10100", 10_100},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, fmt.Sprintf(outage, ""))
			for _, process := range []string{"web-0", "web-1", "web-2"} {
				r.send(process, 0, ch(0))
				r.beat(100, process)
			}
			c.leave(r)
			r.send("web-1", 20_000, ch(1))
			r.send("web-2", 20_000, ch(1))
			r.beat(21_000, "web-1", "web-2")
			r.pass(7 * time.Second)
			r.story("[web-0 web-1 web-2] "+c.first, fmt.Sprintf("[web-1 web-2] outage clear %d-20000; outage possible 20000 web-1/%d web-2/%[2]d", c.from, r.streams["web-1"].Seq-1))
			if got := r.ended(); !slices.Equal(got, []string{"[web-0 web-1 web-2]"}) {
				t.Errorf("these ended: %v", got)
			}
		})
	}
}

func TestAMemberThatReturnsCountsAgain(t *testing.T) {
	r := newRig(t, fmt.Sprintf(outage, ""))
	r.send("web-0", 0, ch(0))
	r.send("web-1", 0, ch(1))
	r.send("web-0", 100, ends)
	r.send("web-0", 300, restarted, ch(0))
	r.beat(400, "web-0", "web-1")
	r.pass(8 * time.Second)
	r.story("[web-0 web-1] outage clear 0-100; outage clear 300-400", "[web-1] outage possible 100 web-1/1; outage clear 300-300")
}

func TestAPairEndsWhenAMemberLeavesAndBeginsWhenItReturns(t *testing.T) {
	for _, late := range []bool{false, true} {
		r := newRig(t, anyPairs)
		r.send("db-1", 0, ch(1))
		r.send("db-2", 0, ch(2))
		r.send("db-1", 100, ends)
		if late {
			r.send("db-2", 200, ch(3))
			r.send("db-2", 298, ch(4))
			if n := r.Report(0).Predicates; n != 0 || len(r.ended()) != 1 {
				t.Errorf("%d predicates are left, and %v ended", n, r.ended())
			}
		}
		r.send("db-1", 300, restarted, ch(3))
		if !late {
			r.send("db-2", 200, ch(3))
			r.send("db-2", 298, ch(4))
		}
		r.beat(400, "db-1", "db-2")
		r.pass(2 * time.Second)
		r.story("[db-1 db-2] clash clear 0-100; clash possible 300 db-1/1 db-2/2; clash clear 300-400")
	}
}

func TestALateMemberMeetsOneThatHasLeft(t *testing.T) {
	r := newRig(t, anyPairs)
	r.send("db-1", 0, ch(1))
	r.send("db-1", 100, ends)
	r.pass(time.Minute)
	r.send("db-2", 50, ch(1))
	r.beat(200, "db-2")
	r.story("[db-1 db-2] clash proven 50 db-1/1 db-2/1; clash clear 100-100")
}

func TestOnlyPresentMembersFillAGroup(t *testing.T) {
	skipIfShort(t)
	const lives = rules.MaxPairGroup + 100
	r := newRig(t, anyPairs)
	r.send("db-stays", 0, ch(1))
	for i := range int64(lives) {
		name := fmt.Sprint("db-", i)
		for _, ev := range []*event.Event{r.draft(name, 100*i, ch(1)), r.draft(name, 100*i+50, ends), r.draft("db-stays", 100*i+99)} {
			if got := r.offer(frameOf(ev)); got.Status != track.Saved {
				t.Fatalf("%s is %v: %v", name, got.Status, got.Err)
			}
		}
		r.Tick(100 * time.Millisecond)
		r.settle()
	}
	if found, left := strings.Count(r.transcript(), "proven"), r.Report(0).Predicates; found != lives || left > 0 {
		t.Errorf("%d violations, and %d predicates are left", found, left)
	}
}

func TestASilentMemberLeavesItsPairsAndWhatItLaterSaysIsJudged(t *testing.T) {
	r := newRig(t, anyPairs)
	r.send("db-1", 0, ch(1))
	r.send("db-2", 0, ch(2))
	for at := int64(1000); at <= 13_000; at += 1000 {
		r.beat(at, "db-2")
		r.pass(time.Second)
	}
	if n := r.Report(0).Predicates; n != 0 || len(r.ended()) != 1 {
		t.Errorf("%d predicates are left, and %v ended", n, r.ended())
	}
	r.send("db-1", 5000, restarted, ch(2))
	r.send("db-1", 6000, ch(1))
	r.send("db-1", 12_000, ch(2))
	r.beat(14_000, "db-1", "db-2")
	r.pass(2 * time.Second)
	r.story("[db-1 db-2] clash/via/db-1 proven 5000 db-1/1 db-2/1", "[db-1 db-2] clash uncertain gap 0-10000; clash clear 10000-12000; clash proven 12000 db-1/3 db-2/1")
}

func TestTheTimeJustAfterAnEndIsAGapThoughThePartnerLeavesInIt(t *testing.T) {
	for _, leaves := range []int64{1011, 1200} {
		r := newRig(t, strings.Replace(anyPairs, "['db-*']", "[a, 'db-*']", 1))
		r.send("a", 0, ch(0))
		r.send("db-1", 0, ch(1))
		r.send("a", 1000, ends)
		r.send("db-1", 1001, ch(2))
		r.send("db-1", leaves, ends)
		r.pass(12 * time.Second)
		own := fmt.Sprint("[a db-1] clash clear 0-1000; clash uncertain gap 1000-", leaves)
		r.story(own)
		r.send("a", 1002, restarted, ch(2))
		r.beat(6000, "a")
		r.pass(7 * time.Second)
		r.story("[a db-1] clash/via/a proven 1002 a/1 db-1/2", own)
	}
}

func TestNothingIsClearWhileTwoProcessesHoldOneName(t *testing.T) {
	r := started(t, clash)
	r.beat(100, "a", "b")
	r.Contest("a", time.Second)
	r.send("b", 500, ch(1))
	r.send("b", 600, ch(2))
	if got := r.Contested(); !slices.Equal(got, []string{"a"}) {
		t.Errorf("contested: %q", got)
	}
	r.pass(time.Second)
	r.beat(2000, "a", "b")
	r.pass(2 * time.Second)
	r.expect("clash clear 0-100", "clash uncertain gap 100-500", "clash proven 500 a/1 b/3", "clash uncertain gap 600-1100", "clash clear 1100-2000")
	if got := r.Contested(); len(got) > 0 {
		t.Errorf("still contested: %q", got)
	}
}

func TestNothingIsClearBeforeALiveHolderCanSaySo(t *testing.T) {
	for _, lives := range []bool{true, false} {
		forBoth(t, func(r *rig) {
			r.send("a", 0, ch(1))
			r.send("b", 0, ch(2))
			r.beat(100, "a", "b")
			r.send("a", 110, restarted, ch(1))
			r.beat(400, "a", "b")
			r.pass(300 * time.Millisecond)
			r.Stall(5 * time.Second)
			if r.pass(100 * time.Millisecond); lives {
				r.Contest("a", time.Second)
			}
			r.pass(3 * time.Second)
			r.beat(2000, "a", "b")
			if r.pass(3 * time.Second); lives {
				r.expect("clash clear 0-100", "clash uncertain gap 100-1400", "clash clear 1400-2000")
			} else {
				r.expect("clash clear 0-100", "clash uncertain gap 100-110", "clash clear 110-2000")
			}
		})
	}
}

func TestAnOutageEndsNoContest(t *testing.T) {
	for _, source := range []string{clash, everyone} {
		r := started(t, source)
		r.beat(100, "a", "b")
		r.Contest("a", time.Second)
		r.Stall(5 * time.Second)
		r.beat(3000, "a", "b")
		r.beat(5000, "a", "b")
		r.pass(time.Second)
		r.beat(6000, "a", "b")
		r.finish()
		r.expect("clash clear 0-100", "clash uncertain gap 100-5000", "clash clear 5000-6000")
	}
}
