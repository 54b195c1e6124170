package counts_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
	"github.com/skewmon/skewmon/internal/testbed/scenario"
)

func crowdStory(t *testing.T, source string) *coretest.Story {
	s := coretest.NewStory(t, source)
	s.Rig = coretest.NewRig(t, source, core.Config{})
	return s
}

func TestAnUnmeasuredCrowdThatJoinsWithinEpsilonCostsInProportion(t *testing.T) {
	work := func(members int) int {
		s := crowdStory(t, "epsilon: 5ms\nrules:\n  - {name: r, over: all, processes: ['w*'], when: p.ch > 0}\n")
		for _, at := range []int64{0, 100} {
			for i := range members {
				s.Put(coretest.FrameOf(s.Draft(fmt.Sprint("w", i), at+int64(i%5), on)))
			}
		}
		s.Finish()
		return s.Work().Trials + s.Work().Hits
	}
	if few, many := work(100), work(400); few == 0 || many > 5*few {
		t.Errorf("100 members take %d units of work, and 400 take %d", few, many)
	}
}

// renewing plays a group of 100 whose members all satisfy the rule, and keep setting their states anew.
func renewing(t *testing.T, fold bool) []verdict.Verdict {
	members := numbered(100)
	s := crowdStory(t, fmt.Sprintf("epsilon: 5ms\nfold: %t\nrules:\n  - {name: r, over: all, %s, at_least: 100, when: p.ch > 0}\n", fold, listed(members)))
	random := rand.New(rand.NewPCG(1, 1))
	for at := range int64(500) {
		for i := range 100 {
			if at == 0 || at == 499 || random.IntN(10) == 0 {
				ev := s.Draft(fmt.Sprint("w", i+1), at, on)
				ev.Time += int64(i) * 10_000
				s.Put(coretest.FrameOf(ev))
			}
		}
	}
	s.Settle()
	return s.Verdicts
}

func TestALargeGroupsStormFoldsAndLeavesNoTimeClear(t *testing.T) {
	plain, folded := renewing(t, false), renewing(t, true)
	folds := 0
	for _, v := range append(plain, folded...) {
		if v.Status != verdict.Violated || v.To-v.From > 100*coretest.Ms {
			t.Fatal(coretest.Tell(v))
		}
		if v.Folded {
			folds++
		}
	}
	if folds == 0 || len(folded) > len(plain)/3 {
		t.Errorf("%d of %d verdicts are folded, in place of %d", folds, len(folded), len(plain))
	}
}

// saveMeasured saves an event of a right clock, whose bounds are widened by some milliseconds each way.
func saveMeasured(s *coretest.Story, process string, at, channel, slack int64) {
	f := coretest.FrameOf(s.Draft(process, at, channel))
	f.Measured.N, f.Measured.Acked, f.Measured.Estimated = 1, f.Seq-1, true
	f.Measured.Bounds[0] = event.Bound{Ref: 1, Range: event.Range{Lo: -50_000 - slack*coretest.Ms, Hi: 50_000 + slack*coretest.Ms}}
	s.Put(f)
}

// A ping that was under way when it paused leaves its bounds as wide as the pause was long.
func TestAMemberThatReturnsWithWideBoundsHasLittleReadAgain(t *testing.T) {
	const members, seconds = 20, 30
	s := coretest.NewStory(t, "epsilon: 5ms\nrules: [{name: r, over: all, "+listed("silent "+numbered(members))+", when: p.ch > 0}]")
	saveMeasured(s, "silent", 0, on, 0)
	saveMeasured(s, "silent", 1, 0, 0)
	for at := int64(0); at <= 1000*seconds; at += 100 {
		for name := range strings.FieldsSeq(numbered(members)) {
			saveMeasured(s, name, at, map[bool]int64{true: on, false: off}[at == 20_000], 0)
		}
		s.Tick(100 * time.Millisecond)
		s.Settle()
	}
	s.Restore()
	saveMeasured(s, "silent", 1000*seconds, 0, 1000*seconds)
	s.Settle()
	if loads, pages := s.Work().Loads, members*seconds*10; loads > pages/3 {
		t.Errorf("%d of %d pages are read again", loads, pages)
	}
	s.Pass(10 * time.Second)
	if got := scenario.Transcript(s.Verdicts); !strings.Contains(got, " 20000 p") {
		t.Errorf("got\n%s", got)
	}
}

func TestOneWideClockLeavesTheOthersToRuleOutAllButItsOwnWitness(t *testing.T) {
	const members, end = 20, 810
	s := crowdStory(t, "epsilon: 5ms\nrules: [{name: r, over: all, "+listed("wide "+numbered(members))+", when: p.ch > 0}]")
	for at := int64(0); at <= end; at += 2 {
		// The others take turns at being off, but for one moment.
		for i, name := range strings.Fields(numbered(members)) {
			saveMeasured(s, name, at, map[bool]int64{true: off, false: on}[at != 800 && (int64(i)+at/2)%4 != 0], 0)
		}
		saveMeasured(s, "wide", at, map[int64]int64{0: on, 700: off, 804: on}[at], 200)
		s.Settle()
	}
	if trials := s.Work().Trials; trials > 2000*members {
		t.Errorf("%d trials", trials)
	}
	s.Pass(10 * time.Second)
	if got := scenario.Transcript(s.Verdicts); !strings.Contains(got, " 804 possible") {
		t.Errorf("got\n%s", got)
	}
}

// The room is spent, so that all violations fold. The last of them stands, and is seen either at once or a little at a time.
func TestAViolationThatStandsAfterAFoldIsCited(t *testing.T) {
	for _, form := range []string{"", ", at_least: 2"} {
		for _, piecemeal := range []bool{false, true} {
			s := newStory(t, "processes: [a, b]"+form)
			s.Config.Room = func() timeline.Room { return timeline.Room{Limited: true} }
			s.Restore()
			put := func(at, channel int64) {
				s.Put(coretest.FrameOf(s.Draft("a", at, 0)), coretest.FrameOf(s.Draft("b", at, channel)))
				if piecemeal {
					s.Pass(10 * time.Millisecond)
				}
			}
			s.set("a b", 0, on)
			for at := int64(10); at <= 900; at += 10 {
				put(at, map[int64]int64{20: off, 30: on, 50: off, 60: on}[at])
			}
			s.Pass(2 * time.Second)
			if last := s.Verdicts[len(s.Verdicts)-1]; last.Folded || len(last.Intervals) == 0 || last.Intervals[1].Start != coretest.T0+60*coretest.Ms {
				t.Errorf("%q, piecemeal %t:\n%s", form, piecemeal, scenario.Transcript(s.Verdicts))
			}
		}
	}
}

// Each member is on a third of the time, so that by the labels the rule never holds.
func TestWideBoundsCostAnAllRuleLittleMoreThanNarrowOnes(t *testing.T) {
	const members, changes = 70, 50
	work := func(early, late int64) int {
		s := crowdStory(t, "epsilon: 5ms\nrules: [{name: r, over: all, "+listed(numbered(members))+", when: p.ch > 0}]")
		random := rand.New(rand.NewPCG(1, 1))
		for i := range int64(changes) {
			for name := range strings.FieldsSeq(numbered(members)) {
				f := coretest.FrameOf(s.Draft(name, 2*i, []int64{on, off, off}[random.IntN(3)]))
				f.Measured.N, f.Measured.Acked, f.Measured.Estimated = 1, f.Seq-1, true
				f.Measured.Bounds[0] = event.Bound{Ref: 1, Range: event.Range{Lo: -50_000 - late*coretest.Ms, Hi: 50_000 + early*coretest.Ms}}
				s.Put(f)
			}
			s.Settle()
		}
		s.Finish()
		return s.Work().Trials + s.Work().Hits
	}
	narrow := work(0, 0)
	if wide := work(200, 200); wide > narrow+2*members*changes {
		t.Errorf("%d events take %d units of work, and %d with narrow bounds", members*changes, wide, narrow)
	}
	// Late frames put the clocks in doubt, so that only bounds can rule a match out.
	if late := work(100, 200); late > narrow+2*members*changes {
		t.Errorf("%d late events take %d units of work, and %d with narrow bounds", members*changes, late, narrow)
	}
}

// Two of the members take turns, 12 ms on and 28 ms off, and at 200 ms both are on. All frames are late, so only bounds could rule out the rest.
func TestALargeGroupInDoubtHasItsViolationAndNoClearNearMiss(t *testing.T) {
	s := crowdStory(t, "epsilon: 5ms\nrules: [{name: r, over: all, "+listed(numbered(70))+", when: p.ch > 0}]")
	for at := int64(0); at <= 400; at += 2 {
		for i, name := range strings.Fields(numbered(70)) {
			holds := i > 1 || (at+20*int64(i))%40 < 12 || at == 200
			f := coretest.FrameOf(s.Draft(name, at, map[bool]int64{true: on, false: off}[holds]))
			f.Measured.N, f.Measured.Acked, f.Measured.Estimated = 1, f.Seq-1, true
			f.Measured.Bounds[0] = event.Bound{Ref: 1, Range: event.Range{Lo: -200 * coretest.Ms, Hi: 100 * coretest.Ms}}
			s.Put(f)
		}
		s.Settle()
	}
	found := false
	for _, v := range s.Finish() {
		at := (v.From - coretest.T0) / coretest.Ms
		found = found || v.Status == verdict.Violated && at == 200
		if v.Status == verdict.Clear && at >= 20 && at < 380 || v.Status == verdict.Violated && (at < 200 || at > 207) {
			t.Error(coretest.Tell(v))
		}
	}
	if !found {
		t.Error("the violation is missing")
	}
}

// The clocks are up to 4 ms apart. By the labels a little under the limit are on, so that witnesses come and go.
func TestWideBoundsCostALargeCountLittleMoreThanNarrowOnes(t *testing.T) {
	const members, changes = 200, 100
	play := func(early, late int64) (trials, violations int) {
		s := crowdStory(t, "epsilon: 5ms\nfold: false\nrules: [{name: r, over: all, "+listed(numbered(members))+", at_least: 6, when: p.ch > 0}]")
		random := rand.New(rand.NewPCG(1, 1))
		for change := range int64(changes) {
			for i, name := range strings.Fields(numbered(members)) {
				ev, offset := s.Draft(name, 4*change, map[bool]int64{true: on, false: off}[random.IntN(members) < 2]), int64(i%5-2)*coretest.Ms
				ev.Time += offset + random.Int64N(4*coretest.Ms)
				f := coretest.FrameOf(ev)
				f.Measured.N, f.Measured.Acked, f.Measured.Estimated, f.Measured.Estimate = 1, f.Seq-1, true, offset
				f.Measured.Bounds[0] = event.Bound{Ref: 1, Range: event.Range{Lo: offset - 50_000 - late*coretest.Ms, Hi: offset + 50_000 + early*coretest.Ms}}
				s.Put(f)
			}
			s.Settle()
		}
		for _, v := range s.Finish() {
			if v.Status == verdict.Violated {
				violations++
			}
		}
		return s.Work().Trials, violations
	}
	narrow, want := play(4, 4)
	// The second's frames are late, which puts the clocks in doubt.
	for _, late := range []int64{100, 200} {
		if trials, got := play(100, late); trials > 6*narrow || got != want || got == 0 {
			t.Errorf("late by %d ms, %d violations take %d trials. With narrow bounds %d take %d", late, got, trials, want, narrow)
		}
	}
}
