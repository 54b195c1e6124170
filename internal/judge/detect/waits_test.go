package detect_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
)

// handover has a let go of channel 7 and b take it, after hearing from c. It
// returns c's events, which are not saved.
func handover(r *rig, at int64, ordered bool) (unsaved []*event.Event) {
	r.send("a", at+10, ch(7))
	release := r.send("a", at+20, ch(1))
	if ordered {
		unsaved = append(unsaved, r.draft("c", at+21, heard(release)))
	} else {
		unsaved = append(unsaved, r.draft("c", at+21))
	}
	r.send("b", at+22, ch(7), heard(unsaved[0]))
	r.send("b", at+40, ch(2))
	r.beat(at+100, "a", "b")
	return unsaved
}

func started(t *testing.T, source string) *rig {
	r := newRig(t, source)
	r.send("a", 0, ch(1))
	r.send("b", 0, ch(2))
	return r
}

func TestRelayWaitsDoNotAddUpAndLateViolationsGoVia(t *testing.T) {
	r := started(t, clash)
	unsaved := append(handover(r, 0, false), handover(r, 100, true)...)
	r.pass(4900 * time.Millisecond)
	r.expect("clash clear 0-22")
	if wanted := r.Wanted(); len(wanted) != 1 || wanted[0].Process != "c" {
		t.Fatalf("wanted %v", wanted)
	}
	r.pass(500 * time.Millisecond)
	doubted := []string{
		"clash clear 0-22", "clash uncertain relay 22-22 a/2 b/2",
		"clash clear 22-122", "clash uncertain relay 122-122 a/5 b/5", "clash clear 122-200",
	}
	r.expect(doubted...)
	for _, ev := range unsaved {
		r.save(ev)
	}
	r.expect(append(doubted, "clash/via/c possible 22 a/2 b/2")...)
}

func TestRelaySavedInTimeIsNeverUncertain(t *testing.T) {
	r := started(t, clash)
	unsaved := handover(r, 0, false)
	r.pass(4 * time.Second)
	r.save(unsaved[0])
	r.finish()
	r.expect("clash clear 0-22", "clash possible 22 a/2 b/2", "clash clear 22-100")
}

func TestSilenceIsNeverClearAndEndsInAGap(t *testing.T) {
	r := started(t, clash+"max_silence: 10s\n")
	r.beat(100, "a", "b")
	r.pass(8 * time.Second)
	r.beat(8000, "b")
	r.expect("clash clear 0-100")
	if waits := r.Report(10).Waits; len(waits) == 0 || waits[0].Process != "a" {
		t.Fatalf("waits: %+v", waits)
	}
	r.pass(4 * time.Second)
	r.expect("clash clear 0-100", "clash uncertain gap 100-8000")
	if result := r.offer(frameOf(r.draft("a", 200))); result.Status != track.Sealed {
		t.Fatalf("a late event was %v", result.Status)
	}
	// The new incarnation begins inside time that is already published.
	r.send("a", 7000, restarted, ch(2))
	r.beat(9000, "a", "b")
	r.finish()
	r.expect("clash clear 0-100", "clash uncertain gap 100-8000", "clash proven 8000 a/1 b/1")
}

func TestOpenViolationIsReportedOnceAsSoonAsItIsProven(t *testing.T) {
	r := started(t, clash)
	r.send("b", 10, ch(1))
	r.beat(14, "a", "b")
	if len(r.verdicts) > 0 {
		t.Fatalf("too early:\n%s", r.transcript())
	}
	r.beat(16, "a", "b")
	r.expect("clash clear 0-10", "clash proven 10 a/1 b/2")
	if v := r.verdicts[1]; !v.Intervals[0].Open || v.Measured {
		t.Fatalf("want an open interval and a declared basis: %+v", v)
	}
	r.beat(3000, "a", "b")
	r.send("a", 3100, ch(5))
	r.beat(3200, "a", "b")
	r.finish()
	r.expect("clash clear 0-10", "clash proven 10 a/1 b/2", "clash clear 3100-3200")
}

func TestRefusedFramesChangeNothing(t *testing.T) {
	r := started(t, clash)
	good := frameOf(r.draft("a", 10, ch(2)))
	torn, skipped, repeated := good, good, good
	torn.Count, skipped.Seq, repeated.Seq = 2, 3, 1
	for want, f := range map[track.Status]event.Frame{track.Malformed: torn, track.Skipped: skipped, track.Duplicate: repeated} {
		if result := r.offer(f); result.Status != want || result.NextSeq != 2 {
			t.Fatalf("want %v with next seq 2, got %+v", want, result)
		}
	}
	r.offer(good)
	r.beat(50, "a", "b")
	r.expect("clash clear 0-10", "clash proven 10 a/2 b/1")
}

func TestExpiryKeepsWhatPredicatesNeed(t *testing.T) {
	t.Parallel()
	r := started(t, clash)
	for at := int64(10); at <= 2000; at += 10 {
		r.beat(at, "a", "b")
	}
	for process, pos := range r.Needs(nothingIsEnough) {
		if pos < 190 {
			t.Fatalf("process %d still needs position %d", process, pos)
		}
		r.Expire(process, pos)
	}
	r.send("b", 2010, ch(1))
	r.beat(2100, "a", "b")
	r.expect("clash clear 0-2010", "clash proven 2010 a/1 b/202")
}

func TestJoinedStreamInheritsItsOpenInterval(t *testing.T) {
	home, copied := newRig(t, clash), newRig(t, clash)
	home.send("a", 0, ch(4))
	home.endChunkAfter(31, "a")
	copied.send("b", 0, ch(4))
	joined := false
	for at := int64(10); at <= 400; at += 10 {
		f := frameOf(home.draft("a", at))
		memo := home.offer(f).Memo
		if joined = joined || memo != nil; joined {
			copied.offerAll([]track.Offer{{Frame: &f, Foreign: memo}})
		}
		copied.beat(at, "b")
	}
	copied.expect("clash proven 320 a/1 b/1")
}

func TestALonePredicateThatIsBehindTakesSeveralLongWalksInAStep(t *testing.T) {
	const walks, length = 40, 2000
	r := started(t, clash)
	add := func(ev *event.Event) *event.Event { r.offer(frameOf(ev)); return ev }
	for at := int64(20); at <= 20*walks; at += 20 {
		add(r.draft("a", at, ch(7)))
		add(r.draft("a", at+2, ch(1)))
		var relayed *event.Event
		for range length {
			relayed = add(r.draft("c", at+3))
		}
		add(r.draft("b", at+4, ch(7), heard(relayed)))
		add(r.draft("b", at+6, ch(2)))
	}
	for range walks / 3 {
		if _, err := r.Step(); err != nil {
			t.Fatal(err)
		}
	}
	if found := strings.Count(r.transcript(), "possible"); found < walks-1 {
		t.Errorf("%d of %d pairs are judged", found, walks)
	}
}

func TestTheTimeBetweenAnEndAndALaterViolationIsAGap(t *testing.T) {
	const both = "epsilon: 5ms\nrules:\n  - {name: clash, over: all, processes: [a, b], when: p.ch == 1}\n"
	for _, source := range []string{clash, both} {
		for _, c := range []struct{ trace, returns bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
			r := newRig(t, source)
			r.config.Trace = c.trace
			r.send("a", 0, ch(1))
			r.send("b", 0, ch(2))
			r.send("a", 20, ends)
			r.send("b", 23, ch(1))
			r.send("b", 60, ch(2))
			want := []string{"clash clear 0-20", "clash uncertain gap 20-23", "clash possible 23 a/1 b/2"}
			if !c.trace {
				r.expect(want...)
			}
			if c.returns {
				r.send("a", 50, restarted, ch(3))
				r.beat(70, "a", "b")
				want = append(want, "clash uncertain gap 23-50", "clash clear 50-70")
			} else if c.trace {
				want = slices.Delete(want, 1, 2)
			}
			r.finish()
			r.expect(want...)
		}
	}
}

// orderThroughSlowRelay has b take channel 7 after a let go of it, which only a long
// chain through c's slow clock shows. first gives further parts for c's first event.
func orderThroughSlowRelay(t *testing.T, first func(*rig) []func(*event.Event)) {
	r := started(t, clash)
	r.send("a", 110, ch(7))
	parts := []func(*event.Event){heard(r.send("a", 120, ch(1)))}
	last := r.send("c", 20, append(parts, first(r)...)...)
	for range 200 {
		last = r.send("c", 21)
	}
	r.send("b", 122, ch(7), heard(last))
	r.send("b", 140, ch(2))
	r.beat(200, "a", "b")
	r.finish()
	r.expect("clash clear 0-200")
}

func TestALongChainThroughASlowClockOrdersAPair(t *testing.T) {
	orderThroughSlowRelay(t, func(*rig) []func(*event.Event) { return nil })
}

func TestAProcessThatReturnsFromSilenceInThePastIsJudgedFromThenOn(t *testing.T) {
	const both = "epsilon: 5ms\nrules:\n  - {name: clash, over: all, processes: [a, b], when: p.ch == 1}\n"
	for _, source := range []string{clash, both} {
		r := newRig(t, source)
		r.send("a", 0, ch(2))
		r.send("b", 0, ch(1))
		r.beat(10, "a")
		r.GiveUp("a", 0)
		r.beat(100, "b")
		r.send("a", 80, restarted, ch(1))
		r.beat(200, "a", "b")
		r.beat(300, "a", "b")
		r.finish()
		r.expect("clash clear 0-10", "clash uncertain gap 10-100", "clash proven 100 a/1 b/1")
	}
}

func TestALongChainThroughASlowClockOrdersAPairWhileAFastOneDragsItsHLC(t *testing.T) {
	for name, bounds := range map[string]func(*event.Event){
		"none": func(*event.Event) {},
		"wide": func(ev *event.Event) { ev.HasOffset, ev.Offset = true, event.Range{Lo: -200 * ms, Hi: 200 * ms} },
	} {
		t.Run(name, func(t *testing.T) {
			orderThroughSlowRelay(t, func(r *rig) []func(*event.Event) {
				return []func(*event.Event){bounds, heard(r.send("fast", 9000))}
			})
		})
	}
}

func TestAViolationPastAnEndIsNotRepeatedWhenTheReturnIsGivenUpOn(t *testing.T) {
	r := newRig(t, clash)
	r.send("a", 0, ch(1))
	r.send("b", 0, ch(2))
	r.send("a", 20, ends)
	r.send("b", 23, ch(1))
	r.send("b", 60, ch(2))
	r.offer(frameOf(r.draft("a", 21, restarted, ch(3), ends)))
	r.GiveUp("a", 0)
	r.finish()
	r.expect("clash clear 0-20", "clash uncertain gap 20-23", "clash possible 23 a/1 b/2", "clash uncertain gap 23-60")
}

func TestAFastRelaysLongHistoryLeavesNoPairInDoubt(t *testing.T) {
	const hour, history = 3_600_000, 101_000
	r := started(t, clash)
	var last *event.Event
	for at := range int64(history) {
		last = r.draft("fast", hour+at)
		r.offer(frameOf(last))
	}
	r.send("a", history, ch(7))
	r.send("a", history+10, ch(1))
	r.send("b", history+12, ch(7), heard(last))
	r.send("b", history+30, ch(2))
	r.finish()
	if got := r.transcript(); !strings.Contains(got, "clash possible 101012 a/2 b/2") {
		t.Fatal(got)
	}
}

func TestGivingUpOnAnEndThatWasPassedLeavesNoHole(t *testing.T) {
	forBoth(t, func(r *rig) {
		r.send("a", 0, ch(7))
		r.send("b", 0, ch(2))
		r.send("a", 20, ends)
		r.send("b", 23, ch(7))
		r.GiveUp("a", 0)
		r.send("b", 60, ch(2))
		r.finish()
		if got, want := r.transcript(), "clash clear 0-20\nclash uncertain gap 20-23\nclash possible 23 a/1 b/2\n"; !strings.HasPrefix(got, want) {
			r.Fatal(got)
		}
	})
}

func TestAReturnFromBeforeAChangeOfRulesIsJudgedFromTheChange(t *testing.T) {
	for _, source := range []string{clash, everyone} {
		r := newRig(t, strings.Replace(source, "5ms", "6ms", 1))
		r.send("a", 0, ch(1))
		r.send("b", 0, ch(7))
		r.send("a", 20, ends)
		r.config.Rules = parse(t, source)
		r.SetRules(r.config.Rules, t0+25*ms)
		r.beat(30, "b")
		r.beat(35, "b")
		r.send("a", 22, restarted, ch(7))
		r.beat(100, "a", "b")
		r.beat(200, "a", "b")
		r.finish()
		r.expect("clash clear 0-20", "clash uncertain gap 20-22", "clash proven 22 a/1 b/1", "clash proven 25 a/1 b/1")
	}
}

func TestAStampThatContradictsItsEventIsUncertainAndRefusesNothing(t *testing.T) {
	r := started(t, clash)
	r.send("a", 10, ch(7))
	misquoted := *r.send("c", 21, heard(r.send("a", 20, ch(1))))
	misquoted.Time++
	r.send("b", 22, ch(7), heard(&misquoted))
	r.send("b", 40, ch(2))
	r.beat(100, "a", "b")
	r.finish()
	r.expect("clash clear 0-22", "clash uncertain relay 22-22 a/2 b/2", "clash clear 22-100")
}

func TestAReturnFromBeforeASkewWindowIsJudgedOnUnclippedIntervals(t *testing.T) {
	forBoth(t, func(r *rig) {
		good := measured(-50, 50)
		r.send("a", 0, ch(7), good)
		r.send("b", 0, ch(2), good)
		r.send("b", 20, good, ends)
		r.send("a", 24, good)
		r.send("a", 25, good, stepped(6))
		r.send("a", 60, ch(1), good)
		r.send("b", 21, restarted, ch(7), good)
		r.send("b", 60, ch(2), good)
		r.finish()
		r.expect("clash clear 0-20", "clash uncertain gap 20-21", "clash proven 21 a/1 b/1", "clash uncertain skew 24-25", "clash proven 25 a/1 b/1")
	})
}

func TestTheLastSpanIsPublishedWhenAllEndTogether(t *testing.T) {
	forBoth(t, func(r *rig) {
		r.send("a", 0, ch(1))
		r.send("b", 0, ch(2))
		r.send("a", 20, ends)
		r.send("b", 20, ends)
		r.expect("clash clear 0-20")
	})
}

func TestLateViolationsStayInOrderAcrossAChangeOfRules(t *testing.T) {
	const before = 40
	r := started(t, clash)
	var unsaved []*event.Event
	for i := range int64(before) {
		unsaved = append(unsaved, handover(r, 100*i, false)...)
	}
	r.pass(6 * time.Second)
	r.apply(strings.Replace(clash, "5ms", "6ms", 1), 100*before+1)
	unsaved = append(unsaved, handover(r, 100*before+100, false)...)
	r.pass(6 * time.Second)
	for _, ev := range unsaved {
		r.offer(frameOf(ev))
	}
	r.pass(time.Second)
	var froms []int64
	for _, v := range r.verdicts {
		if v.Rule == "clash/via/c" {
			froms = append(froms, (v.From-t0)/ms)
		}
	}
	if len(froms) != before+1 || !slices.IsSorted(froms) {
		t.Errorf("late violations came from %v", froms)
	}
	if n := r.Report(0).Predicates; n != 1 {
		t.Errorf("%d predicates are left", n)
	}
}

func TestAWalkOfAnyLengthIsFinished(t *testing.T) {
	r := started(t, strings.Replace(clash, "5ms", "500ms", 1))
	r.send("a", 10, ch(7))
	r.send("a", 20, ch(1))
	var last *event.Event
	for i := range int64(110_000) {
		last = r.draft("c", 21, func(ev *event.Event) { ev.Time += i * 4000 })
		r.offer(frameOf(last))
	}
	r.send("b", 480, ch(7), heard(last))
	r.send("b", 490, ch(2))
	r.beat(3000, "a", "b", "c")
	if got := violationsOf(r); !slices.Equal(got, []string{"clash possible 480 a/2 b/2"}) {
		t.Errorf("found %q", got)
	}
}
