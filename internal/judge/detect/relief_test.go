package detect_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// troubled runs a group of which every member has the trouble for a few seconds.
func troubled(t *testing.T, room int, summed bool, trouble func(member int64, ev *event.Event)) (r *rig, wasFull bool) {
	const members, lasts = 60, 90_000
	r = newRig(t, anyPairs)
	if !summed {
		r.doubtEachPair()
	}
	for at := int64(0); at <= lasts; at += 1000 {
		if at == 4000 {
			r.LimitRaisedPairs(room)
		}
		for i := range int64(members) {
			r.offer(frameOf(r.draft(fmt.Sprint("db-", i), at+i, ch(i), measured(-100, 100), func(ev *event.Event) {
				if 4000+i%3*1000 <= at && at < 8000+i%4*1000 {
					trouble(i, ev)
				}
			})))
		}
		r.Tick(time.Second)
		r.settle()
		wasFull = wasFull || len(r.Full()) > 0
	}
	for _, v := range r.verdicts {
		v.Predicate = &verdict.Predicate{Rule: v.Rule, Processes: v.Processes}
	}
	return r, wasFull
}

// Far more pairs are in doubt than the rule has room for. Its verdicts must be those of a rule with room.
func TestAFullRuleResumesWhenItsMembersRecover(t *testing.T) {
	skipIfShort(t)
	troubles := map[string]func(member int64, ev *event.Event){
		"gap":         func(_ int64, ev *event.Event) { ev.Gap = true },
		"skew":        func(member int64, ev *event.Event) { measured(member%2*6000-3100, member%2*6000-2900)(ev) },
		"match":       func(_ int64, ev *event.Event) { ch(0)(ev) },
		"lasting gap": func(_ int64, ev *event.Event) { ev.Gap, ev.HasState, ev.State = true, false, event.State{} },
	}
	for name, trouble := range troubles {
		for _, summed := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/summed=", summed), func(t *testing.T) {
				t.Parallel()
				tight, wasFull := troubled(t, 200, summed, trouble)
				// A gap that is summed up takes no room.
				if wasFull == (summed && strings.HasSuffix(name, "gap")) || len(tight.Full())+len(tight.Slow()) > 0 {
					t.Fatalf("it was full: %t. Now %v are full, and %v slow", wasFull, tight.Full(), tight.Slow())
				}
				roomy, _ := troubled(t, 10_000, summed, trouble)
				expectSame(t, tight.transcripts(), roomy.transcripts())
			})
		}
	}
}

func TestALackOfRoomChangesNoVerdict(t *testing.T) {
	skipIfShort(t)
	var logs uint64
	for _, mishap := range slices.Sorted(maps.Keys(mishaps)) {
		for range *groupSeeds {
			logs++
			seed := logs
			t.Run(fmt.Sprint(mishap, "/", seed), func(t *testing.T) {
				t.Parallel()
				const when = "a.ch == b.ch"
				log := groupLog(seed, []string{"reported", "measured"}[seed%2], mishap)
				roomy, tight := replay(t, log, "pairs", when, false), newRig(t, change{epsilon: 5}.rules("pairs", when))
				for i := range log {
					if i%7 == 0 {
						tight.restore()
					}
					tight.LimitRaisedPairs([]int{1, 10, 40}[seed%3])
					tight.replay(log[i:i+1], "pairs", when, false)
				}
				roomy.finishByName()
				tight.finishByName()
				expectSame(t, tight.transcripts(), roomy.transcripts())
			})
		}
	}
}

func TestANewcomerMeetsTheDoubtOfAMemberThatWasRelieved(t *testing.T) {
	t.Parallel()
	r := newRig(t, anyPairs)
	round := func(at int64, parts ...func(*event.Event)) {
		for i := range int64(20) {
			r.offer(frameOf(r.draft(fmt.Sprint("db-", i), at, ch(i))))
		}
		r.offer(frameOf(r.draft("db-99", at, append(parts, ch(99))...)))
		r.Tick(time.Second)
		r.settle()
	}
	for at := int64(0); at <= 5000; at += 1000 {
		round(at)
	}
	r.LimitRaisedPairs(0)
	round(6000, func(ev *event.Event) { ev.Gap = true })
	round(7000)
	round(8000)
	r.LimitRaisedPairs(1000)
	r.offer(frameOf(r.draft("db-new", 5500, ch(100))))
	r.offer(frameOf(r.draft("db-new", 9000)))
	round(9000)
	round(10_000)
	if got := r.transcripts()["clash[db-99 db-new]"]; !strings.HasPrefix(got, "clash uncertain gap 5500-6000\nclash clear 6000-") {
		t.Errorf("the verdicts are:\n%s", got)
	}
}
