package detect_test

import (
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

const anyTwo = `{epsilon: 5ms, rules: [{name: r, over: pairs, processes: ['?'], when: a.ch == b.ch}]}`

// withRetiredMember has b retired at 100 ms, while a goes on to 1 s.
func withRetiredMember(t *testing.T) *rig {
	r := newRig(t, anyTwo)
	r.send("a", 0, ch(1))
	r.send("b", 0, ch(2))
	r.beat(100, "a", "b")
	r.Retire("b")
	r.beat(1000, "a")
	return r
}

func (r *rig) expectLineOnce(line string) {
	r.Helper()
	if strings.Count(r.transcript()+"\n", line+"\n") != 1 {
		r.Fatalf("want %q once in:\n%s", line, r.transcript())
	}
}

func TestDoubtIsPublishedForARetiredMemberThatIsListedBeforeItReturns(t *testing.T) {
	t.Parallel()
	r := withRetiredMember(t)
	noChannel := func(ev *event.Event) { ev.HasState = true }
	r.apply(strings.Replace(anyTwo, "'?'", "a, b", 1), 1000)
	r.beat(2000, "a")
	r.send("b", 200, restarted, noChannel)
	r.beat(300, "b")
	r.restore()
	r.send("b", 400, ch(2))
	r.send("b", 600, restarted, noChannel)
	r.beat(3000, "a", "b")
	r.pass(6 * time.Second)
	r.expectLineOnce("r/via/b uncertain error 200-400")
	r.expectLineOnce("r/via/b uncertain error 600-1000")
}

func TestABacklogOlderThanItsPartnersHistoryIsAGap(t *testing.T) {
	t.Parallel()
	for process, parts := range map[string][]func(*event.Event){"b": {restarted, ch(2)}, "c": {ch(2)}} {
		r := withRetiredMember(t)
		r.beat(2000, "a")
		r.expireAll()
		r.send(process, 200, parts...)
		r.beat(3000, "a", process)
		r.finish()
		r.expectLineOnce("r uncertain gap 200-2000")
		r.expectLineOnce("r clear 2000-3000")
	}
}

func TestAJoinerMeetsAnIntervalThatEndedJustBeforeInARetiredPartnersBacklog(t *testing.T) {
	for _, order := range []string{"ab", "ba", "together"} {
		t.Run(order, func(t *testing.T) {
			r := newRig(t, strings.Replace(anyTwo, "'?'", "b, '?'", 1))
			r.send("a", 0, ch(1))
			r.send("b", 0, ch(2))
			r.Retire("b")
			r.send("a", 500, ends)
			r.pass(time.Second)
			if order == "ab" {
				r.send("a", 1000, restarted, ch(3))
			}
			if order == "together" {
				r.post("a", 1000, restarted, ch(3))
			}
			r.post("b", 200, restarted, ch(2))
			r.post("b", 800, ch(3))
			r.send("b", 999, ch(2))
			if order == "ba" {
				r.send("a", 1000, restarted, ch(3))
			}
			r.beat(2000, "a", "b")
			r.pass(6 * time.Second)
			if strings.Count(r.transcript(), "a/1 b/2") != 1 {
				t.Error(r.transcript())
			}
		})
	}
}
