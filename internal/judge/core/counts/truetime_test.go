package counts_test

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/judge/core/coretest"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/truetime"
)

// forgetful keeps no page in memory, and is restored now and then.
var forgetful = truetime.Core{Config: core.Config{PageEvents: 16, Keep: -1, Cores: 2}, Restores: true}

func TestVerdictsAgreeWithTrueTime(t *testing.T) {
	// In these the last member's leaving comes late.
	plays := []*truetime.Play{truetime.Draw(1004341).Unsettle(), truetime.Draw(1005010).Unsettle()}
	for _, p := range slices.AppendSeq(plays, truetime.Plays(180)) {
		p.Core = &truetime.Core{Config: core.Config{PageEvents: 16}}
		if err := p.Perform(t, nil).Fault(); err != nil {
			p.Fail("%v", err)
		}
	}
}

func TestVerdictsOnBadClocksAgreeWithTrueTime(t *testing.T) {
	for s := range truetime.SkewedPlays(120) {
		s.Core = &truetime.Core{Config: core.Config{PageEvents: 16}}
		if err := s.Perform(t).Fault(); err != nil {
			if !t.Failed() {
				t.Log(s)
			}
			t.Errorf("seed %d: %v", s.Seed, err)
		}
	}
}

func TestVerdictsOfCloseCallsAgreeWithTrueTime(t *testing.T) {
	t.Parallel()
	// These found a stretch that a joiner had broken, a hole after a joining, and a crossing at one.
	plays := []*truetime.Tight{truetime.DrawTight(816), truetime.DrawTight(4120), truetime.DrawTight(17331)}
	for _, s := range slices.AppendSeq(plays, truetime.TightPlays(1200)) {
		if err := s.Perform(t).Fault(); err != nil {
			if !t.Failed() {
				t.Log(s)
			}
			t.Errorf("seed %d: %v", s.Seed, err)
		}
	}
}

func TestMemoryCoresAndRestoresChangeNoPlay(t *testing.T) {
	for p := range truetime.Plays(36) {
		again := truetime.Draw(p.Seed).Unsettle()
		p.Core, again.Core = &truetime.Core{Config: core.Config{PageEvents: 16, Keep: time.Hour}}, &forgetful
		same := func(a, b *verdict.Verdict) bool { return coretest.Spell(*a) == coretest.Spell(*b) }
		if !slices.EqualFunc(p.Perform(t, nil).Verdicts, again.Perform(t, nil).Verdicts, same) {
			again.Fail("the verdicts differ")
		}
	}
}
