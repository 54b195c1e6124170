package detect_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/detect"
)

// copying has a's events come from another shard.
func copying(t *testing.T, source string) *rig {
	t.Helper()
	r := started(t, source)
	r.config.Copied = func(process string) bool { return process == "a" }
	r.restore()
	return r
}

func (r *rig) copySealed() bool {
	info, _ := r.Process("a")
	return info.Sealed
}

func TestACopiedProcessIsGivenUpOnOnlyWhereItsHomeSays(t *testing.T) {
	r := copying(t, clash+"max_silence: 2s\n")
	r.beat(500, "b")
	r.pass(5 * time.Second)
	asked := detect.Silence{Process: "a", Incarnation: 1, NextSeq: 2, For: 2 * time.Second}
	if got := r.Overdue(); !slices.Equal(got, []detect.Silence{asked}) || r.copySealed() {
		t.Fatalf("overdue: %+v", got)
	}
	r.beat(100, "a")
	asked.For = 0
	if r.Seal(asked); len(r.Overdue()) > 0 || r.copySealed() {
		t.Fatal("an answer that was out of date counted")
	}
	asked.NextSeq++
	r.Seal(asked)
	r.settle()
	r.expect("clash clear 0-100", "clash uncertain gap 100-500")
}

func TestAFullDiskOnlyAsksAboutACopy(t *testing.T) {
	r := copying(t, clash)
	for range 3 {
		r.pass(time.Minute)
		r.GiveUp("a", 2*time.Second)
	}
	if overdue := r.Overdue(); r.copySealed() || len(overdue) != 1 || overdue[0].For != 2*time.Second {
		t.Errorf("sealed: %t, overdue: %+v", r.copySealed(), overdue)
	}
}

func TestAChangeLeavesNoHoleForTwoThatWereGivenUpOn(t *testing.T) {
	const source = "epsilon: 5ms\ntopology: [[a, b], [c, d]]\nrules:\n  - {name: clash, over: neighbours, when: a.ch == b.ch}\n"
	for _, othersGoOn := range []bool{false, true} {
		r := started(t, source)
		r.beat(100, "a", "b")
		r.GiveUp("a", 0)
		r.GiveUp("b", 0)
		r.apply(strings.Replace(source, "5ms", "6ms", 1), 200)
		r.apply(strings.Replace(source, "5ms", "7ms", 1), 300)
		if othersGoOn {
			r.send("c", 0, ch(1))
			r.send("d", 0, ch(2))
			r.beat(350, "c", "d")
			r.pass(4 * time.Second)
			if n := r.Report(0).Predicates; n != 2 || !strings.Contains(r.transcript(), "gap 200-300") {
				t.Errorf("%d predicates are left, after:\n%s", n, r.transcript())
			}
		}
		r.send("a", 400, restarted, ch(1))
		r.send("b", 400, restarted, ch(2))
		r.beat(500, "a", "b")
		r.finish()
		if got, want := r.transcripts()["clash[a b]"], "clash clear 0-100\nclash uncertain gap 100-200\n"+
			"clash uncertain gap 200-300\nclash uncertain gap 300-400\nclash clear 400-500"; got != want {
			t.Errorf("verdicts:\n%s\nwant:\n%s", got, want)
		}
	}
}

func TestTwoThatReturnWhileAChangeIsPendingAreJudgedMeanwhile(t *testing.T) {
	r := started(t, clash)
	r.beat(100, "a", "b")
	r.GiveUp("a", 0)
	r.GiveUp("b", 0)
	r.apply(strings.Replace(clash, "5ms", "6ms", 1), 86_400_000)
	r.pass(3 * time.Second)
	r.send("a", 400, restarted, ch(1))
	r.send("b", 400, restarted, ch(1))
	r.beat(500, "a", "b")
	r.expect("clash clear 0-100", "clash uncertain gap 100-400", "clash proven 400 a/1 b/1")
}

// comeBack has a return at a time, and hold channel 2 for 20 ms.
func (r *rig) comeBack(at int64) {
	r.send("a", at, restarted, ch(2))
	r.send("a", at+20, ch(1))
}

func TestAViolationInTheGapOfAProcessThatReturnsIsReported(t *testing.T) {
	r := started(t, clash)
	r.beat(10, "a")
	r.GiveUp("a", 0)
	r.beat(200, "b")
	r.comeBack(50)
	r.GiveUp("a", 0)
	r.comeBack(100)
	r.send("a", 150, ch(2))
	r.beat(300, "a", "b")
	r.finish()
	// The last violation outlasts the gap.
	if got, want := r.transcripts(), (map[string]string{
		"clash[a b]":       "clash clear 0-10\nclash uncertain gap 10-200\nclash proven 200 a/3 b/1",
		"clash/via/a[a b]": "clash/via/a proven 50 a/1 b/1\nclash/via/a proven 100 a/1 b/1",
	}); !maps.Equal(got, want) || r.Report(0).Predicates != 1 {
		t.Errorf("verdicts: %q", got)
	}
}

func TestAReturnIsJudgedByTheRulesOfItsTime(t *testing.T) {
	forEachNaming(t, func(t *testing.T, version func(int) string) {
		if strings.Contains(version(1), "over: all") {
			t.Skip("an `all` rule owes no witness for time that is not clear")
		}
		r := newRig(t, version(1))
		r.send("a", 0, ch(8))
		r.pass(time.Second)
		r.GiveUp("a", 0)
		r.apply(version(2), 200)
		r.apply(version(3), 300)
		r.tune("b", 9)
		r.pass(4 * time.Second)
		r.send("a", 0, restarted, ch(8))
		r.tune("a", 8)
		r.beat(500, "a", "b")
		r.finish()
		if got, want := r.transcripts()["clash/via/a[a b]"], "clash/via/a proven 110 a/3 b/2\n"+
			"clash/via/a proven 210 a/5 b/4\nclash/via/a proven 310 a/7 b/6"; got != want {
			t.Errorf("verdicts:\n%s", r.transcript())
		}
	})
}

func TestAReturnThatStaysWithinItsGapIsJudgedInSeconds(t *testing.T) {
	r := started(t, clash)
	r.GiveUp("a", 0)
	r.beat(60_000, "b")
	r.comeBack(50)
	r.beat(100, "a")
	r.pass(7 * time.Second)
	r.expect("clash uncertain gap 0-60000", "clash/via/a proven 50 a/1 b/1")
}

func TestAReturnDoesNotQueueBehindOneThatHasNothingLeftToJudge(t *testing.T) {
	r := started(t, clash)
	r.GiveUp("a", 0)
	r.beat(1000, "b")
	for _, at := range []int64{50, 100} {
		r.comeBack(at)
		r.pass(7 * time.Second)
		r.GiveUp("a", 0)
		r.settle()
	}
	r.expect("clash uncertain gap 0-1000", "clash/via/a proven 50 a/1 b/1", "clash/via/a proven 100 a/1 b/1")
}

func TestACopiedProcessIsNotSealedByAMaxSilenceThatWasRaised(t *testing.T) {
	r := copying(t, clash+"max_silence: 2s\n")
	r.beat(500, "b")
	r.pass(5 * time.Second)
	r.apply(clash+"max_silence: 1h\n", 0)
	r.pass(5 * time.Second)
	if got := r.Overdue(); len(got) > 0 {
		t.Errorf("its home is still told to seal it: %+v", got)
	}
}

func TestASecondReturnDoesNotEndTheFirstWhileThePartnerRestarts(t *testing.T) {
	r := changedWhileBothWereAway(t)
	r.send("b", 20, restarted, ch(2))
	r.send("b", 30, ends)
	r.comeBack(100)
	r.GiveUp("a", 0)
	r.comeBack(500)
	r.pass(2 * time.Second)
	r.send("b", 50, restarted, ch(2))
	r.beat(1000, "a", "b")
	r.finish()
	if got := r.transcripts()["clash/via/a[a b]"]; got != "clash/via/a proven 100 a/1 b/1\nclash/via/a proven 500 a/1 b/1" {
		t.Errorf("verdicts:\n%s", r.transcript())
	}
}

func TestARelayThatWasGivenUpOnUnseenIsStillWaitedFor(t *testing.T) {
	r := started(t, strings.Replace(clash, "[a, b]", "[a, b], [c, d]", 1))
	r.GiveUp("c", 0)
	unsaved := handover(r, 0, false)
	r.pass(time.Second)
	r.save(unsaved[0])
	r.finish()
	if got := r.transcript(); !strings.Contains(got, "clash possible 22 a/2 b/2") || strings.Contains(got, "relay") {
		t.Errorf("got %s", got)
	}
}

func TestAStallEndsTheWaitForARelayAndSealsNobody(t *testing.T) {
	r := started(t, clash+"max_silence: 3s\n")
	handover(r, 0, false)
	r.Stall(6 * time.Second)
	r.pass(2 * time.Second)
	r.expect("clash clear 0-22", "clash uncertain relay 22-22 a/2 b/2", "clash clear 22-100")
	if r.copySealed() {
		t.Error("the stall counted as silence")
	}
}

func TestAReturnMeetsAPartnerThatRestartsAfterASecondReturn(t *testing.T) {
	t.Parallel()
	for _, restart := range []int64{30, 31, 33, 35} {
		r := changedWhileBothWereAway(t)
		r.send("b", 20, restarted, ch(3))
		r.send("b", 30, ends)
		r.send("a", 28, restarted, ch(2))
		r.beat(32, "a")
		r.GiveUp("a", 0)
		r.send("a", 34, restarted, ch(3))
		r.send("a", 100, ch(2))
		r.pass(2 * time.Second)
		// The second return's violation does not wait for a restart that may never come.
		second := "clash/via/a possible 34 a/1 b/1"
		if got := r.transcripts()["clash/via/a[a b]"]; got != second {
			t.Fatalf("before the restart:\n%s", r.transcript())
		}
		r.send("b", restart, restarted, ch(2))
		r.beat(1000, "a", "b")
		r.finish()
		got := r.transcripts()
		if got["clash/via/b[a b]"] != fmt.Sprintf("clash/via/b possible %d a/1 b/1", restart) || got["clash/via/a[a b]"] != second+"\nclash/via/a proven 100 a/2 b/1" {
			t.Errorf("after a restart at %d:\n%s", restart, r.transcript())
		}
	}
}

// changedWhileBothWereAway gives up on a and b, and then changes their rule from a later time.
func changedWhileBothWereAway(t *testing.T) *rig {
	t.Helper()
	r := started(t, clash)
	r.send("b", 10, ends)
	r.GiveUp("a", 0)
	r.GiveUp("b", 0)
	r.apply(strings.Replace(clash, "5ms", "6ms", 1)+"  - {name: other, over: all, processes: [c], when: p.ch == 7}\n", 900)
	r.send("c", 0, ch(1))
	r.beat(1000, "c")
	r.pass(3 * time.Second)
	return r
}
