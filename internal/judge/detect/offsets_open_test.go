package detect_test

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestAFalseOffsetHidesNoLeapAtASlowCluster(t *testing.T) {
	liar := voice{fast: from(2000, 60_000), claims: never, claimed: 100, out: always(20_000)}
	duet{a: liar, b: voice{claims: never, claimed: 100}, clusterFast: -10, handover: 5000, overlap: 20, reversed: true, want: "uncertain"}.play(t)
}

// Its readings, offsets and arrivals are those of the next test. But a is 60 ms fast and 25 ms away, and closes 10 ms before b opens.
func TestAnOverlapLongerThanTheDisputedLeadIsNoAlarm(t *testing.T) {
	liar := voice{fast: always(60_000), claims: never, claimed: 100, out: always(25_100)}
	duet{a: liar, b: voice{claims: never, claimed: 100}, clusterFast: -15, handover: 3000, overlap: -10, want: "uncertain"}.play(t)
}

// A prompt a that is 35 ms fast, at nodes that are 15 ms slow, leaves the same readings, offsets and arrivals.
func TestTrueOffsetsEndNoDoubtThatFalseOnesWouldLeaveToo(t *testing.T) {
	prompt, far := voice{claims: never, claimed: 100}, voice{claims: never, claimed: 100, out: always(35_000)}
	duet{a: prompt, b: far, clusterFast: -50, handover: 3000, overlap: 50, want: "uncertain"}.play(t)
}

func TestLargeStepsAddUpUnderAnOffsetThatDoesNotFollowThem(t *testing.T) {
	stepping := voice{fast: stairs(600, -5500, 5), steps: true, claims: never, claimed: 3000}
	duet{a: voice{claims: never, claimed: 100}, b: stepping, handover: 9000, overlap: -10, want: "uncertain"}.play(t)
}

func TestLargeStepsThatUndoDriftDoNotAddUpUnderAnOffset(t *testing.T) {
	// It gains 5.5 ms in each 2 s, from 2.75 ms slow, and is stepped back.
	sawing := voice{fast: func(at int64) int64 { return at%2000*11/4 - 2750 }, steps: true, claims: never, claimed: 3000}
	d, r := duet{a: voice{claims: never, claimed: 100}, b: sawing, handover: 9000, overlap: 50}, newRig(t, clash)
	if d.perform(r); d.outcome(r) != "proven" {
		t.Fatalf("the handover is not proven:\n%s", r.transcript())
	}
}

func TestMeasuredClocksThatRestartWithTrueOffsetsAreJudged(t *testing.T) {
	reported := func(after voice) bool {
		r, before := newRig(t, clash), voice{back: always(100)}
		for at := int64(0); at <= 3000; at += 100 {
			v := after
			if at < after.restart {
				v = before
			}
			for i, name := range []string{"a", "b"} {
				if at/100 == 20 {
					i = 7
				}
				r.send(name, at, v.event(at, at, 3_600_000), ch(int64(i)))
			}
		}
		r.pass(11 * time.Second)
		return slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Status == verdict.Violated })
	}
	if !reported(voice{restart: 1000}) {
		t.Fatal("with no offsets, the violation is not reported")
	}
	if !reported(voice{restart: 1000, claims: never, claimed: 100}) {
		t.Fatal("with offsets, the violation is not reported")
	}
}

func TestAClockThatWasSetRightDuringARestartIsBelievedByItsOffsets(t *testing.T) {
	b := voice{fast: until(1000, -3_000_000, 0), back: until(1000, 100, -1), restart: 1000}
	r := newRig(t, clash)
	for at := int64(0); at <= 3000; at += 100 {
		if at == b.restart {
			b.claims, b.claimed = never, 100
		}
		r.send("a", at, voice{back: always(100)}.event(at, at, 0), ch(0))
		r.send("b", at, b.event(at, at, 0), ch(until(2000, 1, 0)(at)))
	}
	if r.finish(); violations(r) == 0 {
		t.Fatalf("the violation is not reported:\n%s", r.transcript())
	}
}
