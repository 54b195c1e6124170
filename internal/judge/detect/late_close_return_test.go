package detect_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// db-x closes with a late frame, returns on db-3's channel, and its next event is in doubt.
func TestAReturnAfterALateCloseIsJudgedWheneverThePairRuns(t *testing.T) {
	t.Parallel()
	reported := func(runsMeanwhile bool, doubt []func(*event.Event)) bool {
		r := newRig(t, anyPairs)
		post := func(name string, at int64, parts ...func(*event.Event)) {
			r.offer(frameOf(r.draft(name, at, append([]func(*event.Event){around(0, 100), arrived(at)}, parts...)...)))
		}
		others := func(at int64, judged bool) {
			for i := range int64(20) {
				post(fmt.Sprint("db-", i), at, ch(i))
			}
			if judged {
				r.pass(time.Second)
			}
		}
		post("db-x", 0, ch(-1))
		post("db-x", 500)
		others(0, false)
		others(600, true)
		post("db-x", 1000, measured(-25_000, 100), arrived(1025), ends)
		others(1300, runsMeanwhile)
		post("db-x", 1200, restarted, around(0, 100), arrived(1200), ch(3))
		post("db-x", 1500, doubt...)
		others(4000, true)
		r.finish()
		return slices.Contains(r.certainties(), true)
	}
	for name, doubt := range map[string][]func(*event.Event){
		"a gap":        {func(ev *event.Event) { ev.Gap = true }},
		"a step":       {stepped(100)},
		"a late close": {measured(-25_000, 100), arrived(1525), ends},
	} {
		if prompt, behind := reported(true, doubt), reported(false, doubt); !prompt || !behind {
			t.Errorf("before %s, a prompt judge proves the violation (%v), and one that runs later (%v)", name, prompt, behind)
		}
	}
}

// db-a's state begins in the doubt of its late close. It ends on hearing of db-x's return, yet is dated just before that.
func TestAReturnMeetsAnIntervalThatOpenedInDoubtAndHasJustClosed(t *testing.T) {
	t.Parallel()
	for _, prompt := range []bool{true, false} {
		r := newRig(t, anyPairs)
		post := func(name string, at int64, parts ...func(*event.Event)) *event.Event {
			ev := r.draft(name, at, append(parts, arrived(at+8))...)
			if r.offer(frameOf(ev)); prompt {
				r.settle()
			}
			return ev
		}
		good, late := around(0, 300), measured(-8000, 300)
		post("db-a", 5, ch(2), good)
		post("db-x", 20, ch(3), good)
		post("db-x", 500, late, ends)
		post("db-a", 600, late, ends)
		post("db-a", 601, restarted, ch(1), good)
		post("db-a", 2000, good)
		post("db-a", 2900, good)
		post("db-a", 3000, ch(2), good, heard(post("db-x", 3000, restarted, ch(1), measured(-2000, 100))))
		post("db-x", 3200, good)
		post("db-a", 3200, good)
		if r.finish(); !slices.Contains(r.certainties(), true) {
			t.Errorf("with a prompt judge (%v):\n%s", prompt, r.transcript())
		}
	}
}
