package detect_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// unseen gives up on a and b before either has begun, and then lets a run alone.
func unseen(r *rig, until int64) {
	r.GiveUp("a", 0)
	r.GiveUp("b", 0)
	r.send("a", 0, ch(7))
	r.send("a", 90, ch(1))
	for at := int64(100); at <= until; at += 100 {
		r.beat(at, "a")
	}
}

// expire drops all the history that is not needed.
func (r *rig) expire() {
	for process, pos := range r.Needs(nothingIsEnough) {
		r.Expire(process, pos)
	}
}

func TestAProcessThatWasGivenUpOnUnseenIsJudgedFromItsBeginning(t *testing.T) {
	forBoth(t, func(r *rig) {
		unseen(r, 200)
		r.send("b", 10, ch(7))
		r.beat(300, "b", "a")
		r.finish()
		r.expect("clash proven 10 a/1 b/1", "clash clear 90-300")
	})
}

func TestAnUnseenProcessHoldsNoHistoryAndWhatExpiredIsAGap(t *testing.T) {
	t.Parallel()
	forBoth(t, func(r *rig) {
		unseen(r, 20_000)
		r.send("a", 20_100, ch(7))
		r.beat(20_200, "a")
		r.expire()
		r.send("b", 10, ch(7))
		r.beat(20_300, "b", "a")
		r.beat(20_400, "b", "a")
		r.finish()
		r.expect("clash uncertain gap 10-20200", "clash proven 20200 a/203 b/1")
	})
}

func TestALateProcessMeetsAnIntervalWhoseOpeningHasExpired(t *testing.T) {
	r := newRig(t, "epsilon: 5ms\nrules:\n  - {name: clash, over: pairs, processes: ['?'], when: a.ch == b.ch}\n")
	r.send("a", 0, ch(7))
	r.beat(100, "a")
	r.expire()
	r.send("b", 10, ch(7))
	r.beat(300, "a", "b")
	r.finish()
	r.expect("clash uncertain gap 10-100", "clash proven 100 a/1 b/1")
}

func TestWhatExpiredWhileOneWasUnseenAndAnotherHadNotBegunIsNotClear(t *testing.T) {
	r := newRig(t, "epsilon: 5ms\nrules:\n  - {name: every, over: all, processes: [a, b, c], when: p.ch == 7}\n")
	r.GiveUp("b", 0)
	r.send("c", 0, ch(7))
	r.send("c", 100, ch(1))
	r.beat(200, "c")
	r.expire()
	r.send("b", 10, ch(7))
	r.send("a", 10, ch(7))
	r.beat(300, "a", "b", "c")
	r.finish()
	r.expect("every uncertain gap 10-200", "every clear 200-300")
}

func TestAGroupsSilencesDoNotAddUp(t *testing.T) {
	const size = 20
	var names []string
	for i := range size {
		names = append(names, fmt.Sprint("p", i))
	}
	r := newRig(t, "epsilon: 5ms\nmax_silence: 5s\nrules:\n  - {name: every, over: all, processes: ["+strings.Join(names, ", ")+"], when: p.ch == 7}\n")
	for i, name := range names {
		r.send(name, int64(i)*100, ch(1))
	}
	r.pass(7 * time.Second)
	for _, name := range names {
		if info, _ := r.Process(name); !info.Sealed {
			t.Fatalf("%s is still waited for", name)
		}
	}
}
