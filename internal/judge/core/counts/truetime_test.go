package counts_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
	"github.com/skewmon/skewmon/internal/testbed/truetime"
)

// forgetful keeps no page in memory, and is restored now and then.
var forgetful = truetime.Core{Config: core.Config{PageEvents: 16, Keep: -1, Cores: 2}, Restores: true}

func TestVerdictsAgreeWithTrueTime(t *testing.T) {
	t.Parallel()
	// These once showed rare faults.
	seeds := []uint64{
		32, 271, 289, 391, 661, 788, 1187, 1246, 1996, 2003, 2231, 6349, 1004341, 1005010, 5001556, 5037232, 6012163, 6034826, 6044156, 7009600,
		8103407, 8110238, 8111608, 8210282, 8213504, 8214049, 8219333, 20000653, 20003253, 20005719, 30010859, 801373,
	}
	check := func(p *truetime.Play, largeGroup int) {
		p.Core = &truetime.Core{Config: core.Config{PageEvents: 16, LargeGroup: largeGroup}}
		var ofStatus error
		p.Perform(t, func() { ofStatus = cmp.Or(ofStatus, p.FaultOfStatus()) })
		if err := cmp.Or(p.Fault(), ofStatus); err != nil {
			p.Fail("%v", err)
		}
	}
	for _, seed := range []uint64{704, 5092, 10925, 12275, 21360, 2002192, 2036879} {
		check(truetime.Draw(seed), 0)
	}
	for _, seed := range []uint64{33, 85, 240, 619} {
		check(truetime.Draw(seed), 1)
	}
	for p := range truetime.Plays(180, seeds...) {
		if check(p, 0); p.Seed%4 == 0 {
			check(truetime.Draw(p.Seed).Unsettle(), 1)
		}
	}
}

func TestVerdictsOnBadClocksAgreeWithTrueTime(t *testing.T) {
	t.Parallel()
	// These once showed rare faults.
	seeds := []uint64{
		185, 389, 395, 736, 907, 979, 1197, 1571, 1582, 1716, 1808, 1931, 2825, 4019, 4621, 6160, 9888, 10863,
		1008545, 1011276, 1016816, 2001408, 2006780,
	}
	for s := range truetime.SkewedPlays(120, seeds...) {
		s.Core = &truetime.Core{Config: core.Config{PageEvents: 16}}
		if s.Seed%4 < 2 && s.Seed%5 == 0 {
			s.Core.Config.LargeGroup = 1
		}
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
	// These once showed rare faults, where members join or leave.
	seeds := []uint64{
		816, 4120, 17331, 1025680, 1040271, 1069116, 2020219, 2024898, 2044326, 2053167, 4004198, 60004688, 60021952, 60056214, 60060416,
		60074829, 60088501, 80013062, 80025657, 80032283, 80092275, 300000754, 300030682, 300153400, 300167823,
		320099414, 320128518, 320294841, 340099383, 710000517,
	}
	for s := range truetime.TightPlays(1200, seeds...) {
		if err := s.Perform(t).Fault(); err != nil {
			if !t.Failed() {
				t.Log(s)
			}
			t.Errorf("seed %d: %v", s.Seed, err)
		}
	}
}

// Some members may have been alone for a few milliseconds, as others joined or left. That is less than the rule's `for`.
func TestAChangeOfMembersMakesNoStretchLong(t *testing.T) {
	for _, seed := range []uint64{400051353, 400060815, 400071504, 700003488, 700006452, 700007268, 710002173, 710015115, 710032062} {
		if err := truetime.DrawTight(seed).Perform(t).Fault(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestALateWitnessCountsOnceThroughAChangeOfMembers(t *testing.T) {
	t.Parallel()
	for seed, largeGroup := range map[uint64]int{400012780: 1, 400038791: 0, 400067050: 0, 400060552: 1, 400082810: 0, 400090001: 0, 400094878: 0} {
		p := truetime.Draw(seed).Unsettle()
		p.Core = &truetime.Core{Config: core.Config{PageEvents: 16, LargeGroup: largeGroup}}
		if err := p.Perform(t, nil).Fault(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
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
