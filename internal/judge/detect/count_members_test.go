package detect_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// What one member does, or fails to, must hide nothing of the others.

func groupRig(t *testing.T, form string) *rig {
	return newRig(t, "epsilon: 5ms\nrules: [{name: r, over: all, "+form+", when: p.ch == 1}]")
}

const anyTwoOfThree = "processes: [a, b, c], at_least: 2"

// offsetWithin reports an offset of up to so many microseconds either way.
func offsetWithin(most int64) func(*event.Event) {
	return func(ev *event.Event) { ev.HasOffset, ev.Offset = true, event.Range{Lo: -most * 1000, Hi: most * 1000} }
}

func (r *rig) expectAmong(line string) {
	r.Helper()
	if got := r.transcript(); !strings.Contains(got, line) {
		r.Errorf("verdicts:\n%s\nwant among them: %s", got, line)
	}
}

func (r *rig) expectNotClearAt(at int64) {
	r.Helper()
	if slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool {
		return v.Status == verdict.Clear && v.From <= t0+at*ms && t0+at*ms < v.To
	}) {
		r.Errorf("clear at %d:\n%s", at, r.transcript())
	}
}

func TestARetiredMembersLastIntervalStillCounts(t *testing.T) {
	r := groupRig(t, "processes: ['*'], at_least: 2")
	r.send("a", 0, ch(1))
	r.send("b", 0, ch(0))
	r.send("a", 100)
	r.Retire("a")
	r.send("b", 103, ch(1))
	r.send("b", 200, ch(0))
	r.pass(7 * time.Second)
	r.expectAmong("r possible 103 a/1 b/2")
}

func TestADeadMemberHidesNoViolationOfThoseThatStopSoonAfter(t *testing.T) {
	for _, last := range []func(*event.Event){ends, ch(0)} {
		r := groupRig(t, anyTwoOfThree)
		r.send("c", 0, ch(0))
		for _, process := range []string{"a", "b"} {
			r.send(process, 0, ch(0))
			r.send(process, 100, ch(1))
			r.send(process, 800, last)
		}
		r.pass(7 * time.Second)
		r.expectAmong("r proven 100 a/2 b/2")
	}
}

// handOver has c take over from b by a message, which their clocks date out of order.
func (r *rig) handOver(at int64) {
	r.send("b", at, ch(0), heard(r.send("c", at+4, ch(1))))
}

func TestAHandoverThatAMessageShowsUnbrokenIsNotClear(t *testing.T) {
	r := groupRig(t, anyTwoOfThree)
	r.send("a", 0, ch(1))
	r.send("b", 0, ch(1))
	r.send("c", 0, ch(0))
	r.handOver(100)
	r.beat(102, "a", "b")
	r.beat(200, "a", "b", "c")
	r.expect("r proven 0 a/1 b/1", "r uncertain skew 100-104", "r proven 104 a/1 c/2")
}

func TestSuchAHandoverMayGoThroughALateRelay(t *testing.T) {
	r := groupRig(t, anyTwoOfThree)
	r.send("a", 0, ch(1))
	r.send("b", 0, ch(1))
	r.send("c", 0, ch(0))
	relayed := r.draft("relay", 102, heard(r.send("c", 104, ch(1))))
	r.send("b", 100, ch(0), heard(relayed))
	r.beat(200, "a", "b", "c")
	r.save(relayed)
	r.expect("r proven 0 a/1 b/1", "r uncertain skew 100-104", "r proven 104 a/1 c/2")
}

func TestADeadMemberBreaksNoStretchAtAHandover(t *testing.T) {
	for _, told := range []bool{true, false} {
		r := groupRig(t, "processes: [a, b, c], at_least: 1, for: 3s")
		r.send("a", 0, ch(0))
		r.send("b", 0, ch(1))
		r.send("c", 0, ch(0))
		if told {
			r.handOver(2000)
		} else {
			r.send("b", 2000, ch(0))
			r.send("c", 2004, ch(1))
		}
		r.send("c", 4000, ch(0))
		r.beat(5000, "b", "c")
		r.pass(7 * time.Second)
		r.expectAmong("r possible 0 b/1")
	}
}

func TestABreakThatClocksShowPartsACountsStretches(t *testing.T) {
	r := groupRig(t, anyTwoOfThree+", for: 2s")
	r.send("a", 0, ch(1), offsetWithin(1))
	for i, at := range []int64{0, 500, 1900, 1915, 3300} {
		r.send("b", at, ch(int64(i%2)), offsetWithin(1))
		r.send("c", at, ch(int64(i%2)), offsetWithin(1))
	}
	r.beat(4000, "a", "b", "c")
	r.finish()
	r.expect("r clear 0-4000")
}

func TestAMemberWithWiderBoundsSpoilsNoProof(t *testing.T) {
	r := groupRig(t, anyTwoOfThree+", for: 60ms")
	r.send("c", 0, ch(1), offsetWithin(2400))
	r.send("c", 571, ch(0))
	for i, at := range []int64{0, 510, 571} {
		r.send("a", at, ch(int64(i%2)), offsetWithin(1))
		r.send("b", at, ch(int64(i%2)), offsetWithin(1))
	}
	r.beat(1000, "a", "b", "c")
	r.expectAmong("r proven 510")
}

func TestASilentMemberMayReturnWithWiderBounds(t *testing.T) {
	r := groupRig(t, anyTwoOfThree)
	r.send("a", 0, ch(1), offsetWithin(1))
	r.send("b", 0, ch(0), offsetWithin(1))
	r.send("c", 0, ch(0), offsetWithin(1))
	r.send("a", 3000, ch(0))
	r.beat(4000, "a", "c")
	r.pass(7 * time.Second)
	r.send("b", 3002, ch(1), offsetWithin(2400))
	r.send("b", 4000, ch(0))
	r.pass(7 * time.Second)
	r.expectAmong("r/via/b possible 3002")
	r.expectNotClearAt(3002)
}

func TestABadClockHidesNoViolationOfTheGoodOnes(t *testing.T) {
	for _, c := range []struct {
		form  string
		nodes int64
		talks bool
	}{{"", 0, true}, {", for: 50ms", 0, true}, {"", 10, false}, {"", -10, true}} {
		r := groupRig(t, anyTwoOfThree+c.form)
		ahead := func(by int64) func(*event.Event) { return measured((by-c.nodes)*1000-100, (by-c.nodes)*1000+100) }
		for at := int64(0); at < 1000; at += 100 {
			sent, parts := r.send("c", at+300, ch(0), ahead(300)), []func(*event.Event){ahead(0)}
			if at%400 == 0 {
				parts = append(parts, ch(at/400))
			}
			r.send("b", at, parts...)
			if c.talks && at > 0 {
				parts = append(parts, heard(sent))
			}
			r.send("a", at, parts...)
		}
		r.expectAmong("r proven")
	}
}

func TestASizedGroupWithNoMemberIsAGap(t *testing.T) {
	for _, form := range []string{"", ", at_least: 2", ", at_least: 2, for: 1s"} {
		for _, pause := range []time.Duration{0, 7 * time.Second} {
			r := groupRig(t, "processes: ['*'], size: 2"+form)
			both := func(at int64, parts ...func(*event.Event)) {
				r.post("a", at, parts...)
				r.post("b", at, parts...)
			}
			both(0, ch(0))
			both(1000, ends)
			r.pass(pause)
			both(9000, restarted, ch(0))
			both(9500)
			r.pass(7 * time.Second)
			if !slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool {
				return v.Reason == verdict.Gap && v.From < t0+1100*ms && v.To >= t0+9000*ms
			}) {
				t.Errorf("%q, %v:\n%s", form, pause, r.transcript())
			}
		}
	}
}

func TestASizedCountThatBeginsAndEndsWithItsTraceIsClear(t *testing.T) {
	r := groupRig(t, "processes: ['*'], size: 3, at_least: 2")
	r.config.Trace = true
	r.restore()
	for i, process := range []string{"a", "b", "c"} {
		r.send(process, int64(i)*100, ch(0))
		r.send(process, 5000+int64(i)*100, ends)
	}
	r.finish()
	if got := r.transcript(); strings.Contains(got, "uncertain") || !strings.Contains(got, "r clear 200-5000") {
		t.Error(got)
	}
}

func TestASlowOrStuckClockHoldsUpNoCount(t *testing.T) {
	for _, reading := range []func(at int64) int64{func(at int64) int64 { return at - 600_000 }, func(at int64) int64 { return min(at, 500) }} {
		r := groupRig(t, anyTwoOfThree)
		for at := int64(0); at < 10_000; at += 250 {
			parts := []func(*event.Event){arrived(at)}
			if at <= 3000 && at%1500 == 0 {
				parts = append(parts, ch(at/1500))
			}
			r.post("a", at, parts...)
			r.post("b", at, parts...)
			r.post("c", reading(at), ch(0), arrived(at))
			r.pass(250 * time.Millisecond)
		}
		r.expectAmong("1500 a/7 b/7")
	}
}

func TestEventsThatWereHeldWhileACountPassedThemAreJudged(t *testing.T) {
	r := groupRig(t, anyTwoOfThree)
	fine := measured(-100, 100)
	for _, process := range []string{"a", "b", "c"} {
		r.send(process, 0, ch(0), fine)
	}
	unconfirmed := func(ev *event.Event) {
		measured(-30_000, 100)(ev)
		ev.Measured.Acked = 1
	}
	r.send("b", 500, ch(1), unconfirmed)
	r.send("b", 800, ch(0), unconfirmed)
	r.send("b", 900, unconfirmed)
	r.send("a", 600, ch(1), fine)
	r.send("a", 7000, fine)
	r.send("c", 7000, fine)
	r.pass(7 * time.Second)
	r.send("b", 7000, fine)
	r.pass(7 * time.Second)
	r.expectAmong("r/via/b proven 600 a/2 b/2")
}

func TestAStretchIsNoOlderThanALeavingBeforeAChangeOfRules(t *testing.T) {
	const form = "processes: ['*'], size: 2, for: 4s"
	r := groupRig(t, form)
	r.post("a", 0, ch(1))
	r.post("b", 0, ch(1))
	r.send("c", 0, ch(0))
	r.send("c", 9000, ends)
	r.beat(9100, "a", "b")
	r.config.Rules = parse(t, "epsilon: 6ms\nrules: [{name: r, over: all, "+form+", when: p.ch == 1}]")
	r.SetRules(r.config.Rules, t0+9500*ms)
	r.send("a", 10_000, ch(0))
	r.beat(11_000, "a", "b")
	r.finish()
	if slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Status == verdict.Violated }) {
		t.Errorf("the condition held for 1 s:\n%s", r.transcript())
	}
}

func TestAStretchAfterADoubtAtAChangeOfRulesIsNotClear(t *testing.T) {
	r := groupRig(t, "processes: [a, b], for: 4s")
	r.send("a", 0, ch(1))
	r.send("b", 0, ch(1))
	r.beat(3000, "a", "b")
	r.config.Rules = parse(t, "epsilon: 6ms\nrules: [{name: r, over: all, processes: [a, b], for: 4s, when: p.ch == 1}]")
	r.SetRules(r.config.Rules, t0+3500*ms)
	r.send("a", 3600, restarted, ch(1))
	r.send("a", 5000, ch(0))
	r.beat(6000, "a", "b")
	r.finish()
	r.expectNotClearAt(4500)
}

func TestACountOverAPatternIsNotClearInTimeThatARestoreLost(t *testing.T) {
	for _, form := range []string{"", ", for: 2s"} {
		r := groupRig(t, "processes: ['*'], at_least: 2"+form)
		r.post("a", 0, ch(1))
		r.post("b", 0, ch(0))
		r.NoteRestore(7, t0+10_000*ms, 0)
		r.restore()
		r.NoteRestore(7, t0+10_000*ms, t0+20_000*ms)
		r.NoteRestore(7, t0+20_000*ms, t0+21_000*ms)
		r.beat(30_000, "a", "b")
		r.pass(8 * time.Second)
		r.expect("r clear 0-5000", "r uncertain gap 5000-25000", "r clear 25000-30000")
	}
}

func TestARestoreLeavesNoDoubtInACountThatHasItsSize(t *testing.T) {
	r := groupRig(t, "processes: ['*'], size: 2, at_least: 2")
	r.post("a", 0, ch(1))
	r.post("b", 0, ch(0))
	r.NoteRestore(7, t0+10_000*ms, t0+20_000*ms)
	r.beat(30_000, "a", "b")
	r.pass(2 * time.Second)
	r.expect("r clear 0-30000")
}

func TestAWitnessThatBeganAsAMemberFellSilentIsReportedOnce(t *testing.T) {
	r := groupRig(t, anyTwoOfThree)
	r.send("a", 0, ch(0))
	r.send("b", 0, ch(0))
	r.send("c", 0, ch(1))
	r.send("c", 1400)
	r.send("a", 1400, ch(1))
	r.send("a", 3000, ch(0))
	r.beat(4000, "a", "b")
	r.pass(7 * time.Second)
	r.send("c", 4000)
	r.pass(7 * time.Second)
	if got := r.transcript(); !strings.Contains(got, "r possible 1400 a/2 c/1") || strings.Count(got, "a/2 c/1") > 2 || len(r.certainties()) != 1 {
		t.Error(got)
	}
}
