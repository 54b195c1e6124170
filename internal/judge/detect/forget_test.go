package detect_test

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func (r *rig) forget(age time.Duration) []string {
	gone := r.Forget(age)
	r.history.Forget(gone.IDs)
	return gone.Names
}

func (r *rig) expectForgotten(age time.Duration, names ...string) {
	r.Helper()
	if got := r.forget(age); !slices.Equal(got, names) {
		r.Fatalf("forgot %v, want %v", got, names)
	}
	r.restore()
}

// clashAndLeave lets db-1 and db-2 clash and end, beside db-0, which goes on. It returns their events.
func clashAndLeave(r *rig) (events []*event.Event) {
	r.send("db-0", 0, ch(0))
	for _, process := range []string{"db-1", "db-2"} {
		events = append(events, r.send(process, 10, ch(1)), r.send(process, 100, ends))
	}
	r.beat(200, "db-0")
	r.pass(3 * time.Second)
	return events
}

func TestANameIsForgottenOnlyOnceItsLeavingHasExpired(t *testing.T) {
	r := newRig(t, anyPairs)
	clashAndLeave(r)
	r.expectForgotten(4 * time.Second)
	r.expectForgotten(2*time.Second, "db-1", "db-2")

	// Nothing waits for db-0 now, so only this gives up on it.
	r.pass(8 * time.Second)
	r.expectForgotten(2 * time.Second)
	if members := r.Members(); len(members) > 0 {
		t.Errorf("after max_silence, the members are %v", members)
	}
	r.expectForgotten(2 * time.Second)
	r.pass(3 * time.Second)
	r.expectForgotten(2*time.Second, "db-0")
}

func TestANameThatARuleListsIsNeverForgotten(t *testing.T) {
	r := newRig(t, strings.Replace(anyPairs, "['db-*']", "[db-1, 'db-*']", 1))
	// As in the home of a process whose predicates are all in other shards.
	r.config.Owns = func(string, []string) bool { return false }
	r.restore()
	clashAndLeave(r)
	r.pass(20 * time.Second)
	r.expectForgotten(0, "db-2")
}

func TestANameIsKeptWhileAPredicateMayNeedItAsARelay(t *testing.T) {
	r := newRig(t, clash)
	r.send("b", 0, ch(2))
	r.send("a", 0, ch(1))
	relayed := r.send("c", 11, heard(r.send("a", 10, ch(3))), ends)
	r.beat(100, "a")
	r.pass(3 * time.Second)
	r.expectForgotten(0)
	r.send("b", 12, ch(1), heard(relayed))
	r.beat(100, "b")
	r.beat(200, "a", "b")
	r.expectForgotten(0, "c")
	r.finish()
	r.expect("clash clear 0-200")
}

func TestAStampOfAForgottenProcessOrdersNothingAndCostsNothing(t *testing.T) {
	r := newRig(t, "max_silence: 10s\n"+clash)
	relayed := r.send("c", 11, ends)
	r.pass(time.Second)
	r.expectForgotten(0, "c")
	r.send("a", 0, ch(1))
	r.send("b", 0, ch(2))
	r.send("a", 10, ch(3))
	r.send("b", 12, ch(1), heard(relayed))
	for at := int64(100); at < 2000; at += 100 {
		r.beat(at, "a", "b")
		r.pass(time.Second)
		r.forget(0)
	}
	r.expect("clash clear 0-12", "clash uncertain relay 12-12 a/1 b/2", "clash clear 12-1900")
	if size := len(r.Checkpoint(nil)); strings.Contains(string(r.Checkpoint(nil)), "\x02c") {
		t.Errorf("the checkpoint of %d bytes still has the name", size)
	}
}

func TestAForgottenProcessIsNotJudgedTwiceAndMayRestart(t *testing.T) {
	for _, copied := range []bool{false, true} {
		r := newRig(t, anyPairs)
		r.config.Copied = func(string) bool { return copied }
		events := clashAndLeave(r)
		r.expectForgotten(0, "db-1", "db-2")
		r.verdicts = nil
		for _, ev := range events {
			want := track.Result{Status: track.Sealed, Incarnation: 1, NextSeq: 3}
			if copied {
				want.Status = track.Duplicate
			}
			if got := r.offer(frameOf(ev)); !reflect.DeepEqual(got, want) {
				t.Errorf("a resend is %+v, want %+v", got, want)
			}
		}
		// Its clock has gone back into time that is published.
		r.send("db-1", 50, restarted, ch(0))
		r.beat(300, "db-0", "db-1")
		r.finish()
		r.story("[db-0 db-1] clash proven 100 db-0/1 db-1/1")
	}
}

// crowdOut forgets so many processes, from the given time on, that no earlier one has a tombstone.
func crowdOut(r *rig, at int64) {
	for i := range int64(40_000) {
		r.offer(frameOf(&event.Event{Stream: event.Stream{Process: fmt.Sprint("job-", i), Incarnation: 1}, Seq: 1, Time: t0 + at*ms + i, Last: true}))
		if i%100 == 99 {
			r.Tick(time.Millisecond)
			r.forget(0)
		}
	}
}

func TestAProcessThatIsLongForgottenIsKnownByItsTime(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for _, copied := range []bool{false, true} {
		r := newRig(t, anyPairs)
		r.config.Copied = func(string) bool { return copied }
		events := clashAndLeave(r)
		// One clock that is a year ahead must not shut everyone out.
		r.send("job-fast", 365*86_400_000, ends)
		r.verdicts = nil
		crowdOut(r, 150)
		r.restore()
		for _, ev := range events {
			switch result := r.offer(frameOf(ev)); {
			case copied && result.Status != track.Saved:
				t.Errorf("a copy is %+v", result)
			case !copied && (result.Status == track.Saved || ev.Seq == 1 && !strings.Contains(fmt.Sprint(result.Err), "forgotten")):
				t.Errorf("a resend is %+v", result)
			}
		}
		r.send("db-3", 200, ch(0))
		r.beat(300, "db-0", "db-3")
		r.pass(3 * time.Second)
		r.story("[db-0 db-3] clash proven 200 db-0/1 db-3/1")
		if copied {
			r.expectForgotten(0, "db-1", "db-2")
		}
	}
}

// Forgetting renumbers the processes that stay, which a large group's registry goes by.
func TestForgettingChangesNoVerdictOfTheOthers(t *testing.T) {
	t.Parallel()
	play := func(forgets bool) (verdicts []*verdict.Verdict, forgotten int) {
		r := newRig(t, anyPairs)
		const present = 24
		for step := range int64(300) {
			for i := range int64(present) {
				// Each lives for 40 steps, and they take turns to leave.
				life := step + i*40/present
				process, part := fmt.Sprint("db-", i, "-", life/40), ch((step*7+i*i+step*i)%97)
				if life%40 == 39 {
					part = ends
				}
				r.offer(frameOf(r.draft(process, step*100+i, part)))
			}
			r.Tick(100 * time.Millisecond)
			if r.settle(); forgets {
				forgotten += len(r.forget(time.Second))
			}
		}
		return r.verdicts, forgotten
	}
	want, _ := play(false)
	got, forgotten := play(true)
	if forgotten < 100 || len(want) < 1000 || !reflect.DeepEqual(got, want) {
		t.Errorf("%d verdicts after forgetting %d names, and %d without", len(got), forgotten, len(want))
	}
}

func TestAPairOfOneThatLeftSilentAndOneNeverSeenEnds(t *testing.T) {
	r := newRig(t, anyPairs)
	r.send("db-1", 0, ch(1))
	r.pass(time.Second)
	r.Retire("db-1")
	r.config.Rules = parse(t, strings.Replace(anyPairs, "['db-*']", "[spare, 'db-*']", 1))
	r.SetRules(r.config.Rules, t0)
	r.pass(15 * time.Second)
	r.expect()
	r.expectForgotten(0, "db-1")
}
