package counts_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
	"github.com/skewmon/skewmon/internal/testbed/truetime"
)

func TestAStretchThatEndsWithATracesLastWindowIsNotClear(t *testing.T) {
	s := newStory(t, "processes: [a, b], for: 1s")
	for _, change := range [][2]int64{{0, off}, {100, on}, {700, 0}} {
		s.Put(coretest.FrameOf(s.Draft("a", change[0], change[1])), coretest.FrameOf(s.Draft("b", change[0], change[1])))
	}
	s.Finish()
	s.Expect("r ab clear 0-100", "r ab uncertain gap 100-700")
}

func TestACountsStretchGoesOnThroughMembersThatComeAndGo(t *testing.T) {
	s := newStory(t, "processes: ['*'], at_least: 2, for: 500ms")
	s.set("a b", 0, on)
	s.set("c", 200, on)
	s.Close("a", 300)
	s.set("b c", 700, off)
	s.Finish()
	s.expectViolations("r proven 0 by a b", "r proven 200 by a b", "r proven 310 by b c")
}

func TestAStretchCitesOnlyMembersThatSatisfyTheRule(t *testing.T) {
	s := newStory(t, listed(numbered(8))+", at_least: 2, for: 1s")
	s.set(numbered(8), 0, off)
	s.set("w6 w8", 100, on)
	s.beat(numbered(8), 1000, 2000)
	s.expectViolations("r proven 100 by w6 w8")
}

func TestBusyMembersProveAStretchThoughNoTwoOfTheirStatesProvenlyOverlap(t *testing.T) {
	s := newStory(t, "processes: [a, b, c], for: 50ms")
	for at := range int64(100) {
		s.set("a b c", at, on+at%2)
	}
	s.set("a b c", 100, off)
	s.beat("a b c", 1000, 1000)
	s.expectViolations("r proven 0 by a b c")
}

func TestAGroupThatMayLackAMemberProvesNoLength(t *testing.T) {
	for size, want := range map[string]string{"": "r possible 0 by a b", ", size: 3": "r possible 0 by a b", ", size: 2": "r proven 0 by a b"} {
		s := newStory(t, "processes: ['*'], for: 1s"+size)
		s.set("a b", 0, on)
		s.beat("a b", 1000, 14_000)
		s.expectViolations(want)
	}
}

func TestAMemberWithWiderBoundsSpoilsNoProof(t *testing.T) {
	s := newStory(t, "processes: [wide, a, b], at_least: 2, for: 60ms")
	s.margins = map[string]int64{"wide": 2400, "a": 900, "b": 900}
	s.set("wide a b", 0, off)
	s.set("wide a b", 500, on)
	s.set("wide a b", 562, off)
	s.Finish()
	s.expectViolations("r proven 500 by a b")
}

// Only the member between the two narrow ones surely lasts until its heir begins.
func TestAProofOutlastsAnyNumberOfEndsWithinOneBlur(t *testing.T) {
	crowd := numbered(30)
	s := newStory(t, listed("early link heir "+crowd)+", at_least: 1, for: 60ms")
	holds := func(members string, from, to, margin int64) {
		for name := range strings.FieldsSeq(members) {
			s.margins[name] = margin
		}
		s.set(members, 0, off)
		s.set(members, from, on)
		s.set(members, to, off)
		s.set(members, 1000, 0)
	}
	holds("early", 512, 520, 100)
	holds("link", 515, 531, 100)
	holds("heir", 530, 570, 100)
	holds(crowd, 500, 532, 2400)
	s.Finish()
	s.expectViolations("r proven 500 by w1")
}

func TestAMemberWhoseClockProvesNothingSpoilsNoProof(t *testing.T) {
	for _, holds := range [][3][2]int64{{{95, 220}, {115, 215}, {150, 235}}, {{145, 230}, {145, 215}, {150, 215}}, {{140, 170}, {115, 215}, {150, 240}}} {
		s := newStory(t, "processes: [unmeasured, a, b], at_least: 2, for: 60ms")
		s.margins = map[string]int64{"a": 100, "b": 100}
		for i, name := range []string{"unmeasured", "a", "b"} {
			for _, change := range [][2]int64{{0, off}, {holds[i][0], on}, {holds[i][1], off}, {1000, 0}} {
				ev := s.Draft(name, change[0], change[1])
				ev.Measured.Arrived = ev.Time + coretest.Ms
				s.save(ev)
			}
		}
		if !slices.ContainsFunc(s.Finish(), func(v verdict.Verdict) bool { return v.Proven }) {
			t.Errorf("%v is not proven", holds)
		}
	}
}

func TestACountsStretchGoesOnPastAListedMembersEnd(t *testing.T) {
	s := newStory(t, "processes: [a, b], at_least: 1, for: 500ms")
	for _, ev := range []*event.Event{s.Draft("a", 0, on), s.Draft("b", 0, off), s.Draft("b", 300, 0), s.Draft("a", 1000, 0)} {
		s.Put(coretest.FrameOf(ev))
	}
	s.Finish()
	s.expectViolations("r proven 0 by a")
}

// How long a count goes on after its last member has left depends on the reach, which the first window finds.
func TestATraceOfOneWindowIsJudgedToItsEnd(t *testing.T) {
	s := newStory(t, "processes: ['*'], at_least: 2, for: 0s")
	for _, name := range []string{"a", "b"} {
		first, last := s.Draft(name, 0, on), s.Draft(name, 3, 0)
		last.Last = true
		s.Put(coretest.FrameOf(first), coretest.FrameOf(last))
	}
	s.Finish()
	s.expectViolations("r possible 0 by a b")
}

// No member counts from 450 to 457 ms, as bounds of 0.1 ms show. Only the stretch after that may last.
func TestABreakThatBoundsShowEndsACountsStretch(t *testing.T) {
	for until, want := range map[int64][]string{800: nil, 950: nil, 1000: {"r proven 457 by b"}} {
		s := newStory(t, "processes: [a, b, wide], at_least: 1, for: 500ms")
		s.margins = map[string]int64{"a": 100, "b": 100, "wide": 100}
		s.set("a", 0, on)
		s.set("b wide", 0, off)
		s.set("wide", 100, 0)
		s.margins["wide"] = 4000
		s.set("wide", 452, off)
		s.set("wide", 458, off)
		s.margins["wide"] = 100
		s.set("wide", 700, 0)
		s.set("a", 450, off)
		s.set("b", 457, on)
		s.set("a b wide", until, off)
		s.Finish()
		s.expectViolations(want...)
	}
}

// By the labels nobody counts from 450 to 452 ms. But c may have begun before a ended.
func TestAMemberThatSeemsToBeginLaterMayBridgeACountsBreak(t *testing.T) {
	for margin, want := range map[int64][]string{100: nil, 4000: {"r possible 0 by a"}} {
		s := newStory(t, "processes: [a, b, c], at_least: 1, for: 500ms")
		s.margins = map[string]int64{"a": 100, "b": 100, "c": margin}
		s.set("a", 0, on)
		s.set("b c", 0, off)
		s.set("a", 450, off)
		s.set("b", 452, on)
		s.set("c", 453, on)
		s.set("a b c", 800, off)
		s.Finish()
		s.expectViolations(want...)
	}
}

func TestAHandoverByMessageEndsACountsStretch(t *testing.T) {
	s := newStory(t, "processes: [a, b], at_least: 1, for: 500ms")
	s.set("a", 0, on)
	s.set("b", 0, off)
	released := s.Draft("a", 450, off)
	s.save(released)
	s.save(s.Draft("b", 451, on, released))
	s.set("a b", 800, off)
	s.Finish()
	s.expectViolations()
}

// Each of five members holds once, for about the rule's `for` or half of it, on a clock with bounds of its own width.
func TestANarrowStretchIsProvenJustIfEveryTimingMakesItLongEnough(t *testing.T) {
	const length, micro = 60_000, int64(time.Microsecond)
	for seed := range truetime.Seeds(500, 15134, 112520) {
		s, random := newStory(t, listed(numbered(5))+", at_least: 2, for: 60ms"), rand.New(rand.NewPCG(seed, 1))
		var sure []event.Range
		for name := range strings.FieldsSeq(numbered(5)) {
			margin, start, end := 100+random.Int64N(2300), 500_000+random.Int64N(4000), 561_000+random.Int64N(4000)
			if half := 528_000 + random.Int64N(8000); random.IntN(4) == 0 {
				start = half
			} else if random.IntN(3) == 0 {
				end = half
			}
			s.margins[name] = margin
			for _, change := range [][2]int64{{0, off}, {start, on}, {start + random.Int64N(3000)}, {end - random.Int64N(3000)}, {end, off}, {1_000_000}} {
				ev := s.Draft(name, 0, change[1])
				ev.Time += change[0] * micro
				s.save(ev)
			}
			sure = append(sure, event.Range{Lo: start + margin, Hi: end - margin})
		}
		proven := slices.ContainsFunc(s.Finish(), func(v verdict.Verdict) bool { return v.Proven })
		// The default drift is a thousandth.
		if proven != twoLast(sure, length+length/1000) {
			t.Errorf("seed %d: proven is %t", seed, proven)
		}
	}
}

// twoLast reports whether two of some times overlap for so long without a break.
func twoLast(times []event.Range, length int64) bool {
	twoAt := func(begun, at int64) bool {
		return len(slices.DeleteFunc(slices.Clone(times), func(r event.Range) bool { return begun < r.Lo || at >= r.Hi })) >= 2
	}
	return slices.ContainsFunc(times, func(first event.Range) bool {
		return twoAt(first.Lo, first.Lo) && !slices.ContainsFunc(times, func(r event.Range) bool {
			// An heir must begin before the end, and not just at it.
			return first.Lo < r.Hi && r.Hi <= first.Lo+length && !twoAt(r.Hi-1, r.Hi)
		})
	})
}

// A message links the witness of a and other to that of a and b, whose offsets prove the length. Nothing relates other's clock to theirs.
func TestAMemberThatBeginsAStretchOnAnUnrelatedClockSpoilsNoProof(t *testing.T) {
	for _, margin := range []int64{0, 100} {
		s := newStory(t, "processes: [other, a, b], at_least: 2, for: 60ms")
		s.margins["other"] = margin
		send := func(name string, at, channel int64, heard ...*event.Event) *event.Event {
			ev := s.Draft(name, at, channel, heard...)
			ev.HasOffset, ev.Measured.Arrived = name != "other", ev.Time+coretest.Ms
			s.save(ev)
			return ev
		}
		send("b", 0, off)
		send("other", 0, on)
		send("a", 0, on)
		send("other", 20, off, send("b", 10, on))
		for _, at := range []int64{100, 1000} {
			for _, name := range []string{"other", "a", "b"} {
				send(name, at, off)
			}
		}
		s.Finish()
		s.expectViolations("r proven 0 by other a")
	}
}
