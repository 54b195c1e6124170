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
