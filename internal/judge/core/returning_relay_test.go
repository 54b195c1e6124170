package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

func TestARelaysReturnReadsItsNeighboursPagesBackOnce(t *testing.T) {
	t.Parallel()
	const rounds, round = 200, 100
	const triangle = "epsilon: 5ms\ntopology: [[a, b], [a, r], [b, r]]\nrules:\n  - {name: clash, over: neighbours, when: a.ch == b.ch}\n"
	s := coretest.NewStory(t, triangle)
	s.Rig = coretest.NewRig(t, triangle, core.Config{PageEvents: 1, Keep: 20 * time.Millisecond})
	s.Save(coretest.FrameOf(s.Draft("r", 0, 9)))
	var withheld []event.Frame
	for at := int64(round); at <= rounds*round; at += round {
		s.Save(coretest.FrameOf(s.Draft("a", at, 7)), coretest.FrameOf(s.Draft("a", at+20, 1)))
		relayed := s.Draft("r", at+21, 9)
		withheld = append(withheld, coretest.FrameOf(relayed))
		s.Save(coretest.FrameOf(s.Draft("b", at+22, 7, relayed)), coretest.FrameOf(s.Draft("b", at+40, 2)))
		s.Tick(round * time.Millisecond)
	}
	s.Tick(5 * time.Second)
	s.Settle()
	s.Tick(time.Second)

	before, late := s.Work().Loads, 0
	for s.Put(withheld...); s.Steps(1); {
		s.Tick(2 * time.Millisecond)
	}
	for _, v := range s.Verdicts {
		if v.Status == verdict.Violated && v.Late() {
			late++
		}
	}
	// a and b have four pages in a round, and r has one.
	if loads := s.Work().Loads - before; late < rounds-1 || loads > 6*rounds {
		t.Errorf("%d of %d violations have come late, after %d pages were read back", late, rounds, loads)
	}
}

// behindARelay has a and b clash every round, and b hear from a busy bystander and, in every other round, from a relay that is cut off.
// The bystander's last event comes a round late, and carries word from a in every fourth. It returns the verdicts, and the pages read back.
func behindARelay(t *testing.T, rounds int64, restores bool) (verdicts []string, loads int) {
	const round = 100
	s := coretest.NewStory(t, line)
	s.Rig = coretest.NewRig(t, line, core.Config{PageEvents: 1, Keep: 700 * time.Millisecond})
	s.Save(coretest.FrameOf(s.Draft("r", 0, 9)))
	var withheld, slow []event.Frame
	for n := int64(1); n <= rounds; n++ {
		at := 1000 + n*round
		s.Save(append(slow, coretest.FrameOf(s.Draft("a", at, 7)))...)
		end := s.Draft("a", at+10, 1)
		s.Put(coretest.FrameOf(end))
		for busy := range int64(10) {
			s.Put(coretest.FrameOf(s.Draft("x", at+10+busy/4, 0)))
		}
		heard := []*event.Event{s.Draft("x", at+13, 0, []*event.Event{end}[:1-min(n%4, 1)]...)}
		if slow = []event.Frame{coretest.FrameOf(heard[0])}; n%2 == 0 {
			heard = append(heard, s.Draft("r", at+12, 0))
			withheld = append(withheld, coretest.FrameOf(heard[1]))
		}
		s.Save(coretest.FrameOf(s.Draft("b", at+14, 7, heard...)), coretest.FrameOf(s.Draft("b", at+40, 2)))
		if s.Tick(round * time.Millisecond); restores {
			s.Restore()
		}
	}
	s.Save(slow...)
	s.Tick(5 * time.Second)
	s.Settle()
	loads = s.Work().Loads
	s.Save(withheld...)
	for _, v := range s.Verdicts {
		if v.Status != verdict.Clear {
			verdicts = append(verdicts, v.Rule+" "+coretest.Tell(v))
		}
	}
	return verdicts, loads
}

func TestCandidatesThatWaitForACutOffRelayAreNotWalkedAgain(t *testing.T) {
	t.Parallel()
	const rounds = 200
	var want, late []string
	for n := 1; n <= rounds; n++ {
		switch at := 1014 + 100*n; n % 4 {
		case 0:
		case 2:
			want, late = append(want, fmt.Sprintf("clash uncertain relay %d-%d", at, at)), append(late, fmt.Sprintf("clash/via/r possible %d", at))
		default:
			want = append(want, fmt.Sprintf("clash possible %d", at))
		}
	}
	for _, restores := range []bool{false, true} {
		got, loads := behindARelay(t, rounds, restores)
		if !slices.Equal(got, slices.Concat(want, late)) {
			t.Errorf("with restores %v, the verdicts are\n%q, want\n%q", restores, got, slices.Concat(want, late))
		}
		// To cite a pair takes two pages, and to walk from it a dozen more.
		if !restores && loads > 4*rounds {
			t.Errorf("%d pages were read back in %d rounds", loads, rounds)
		}
	}
}
