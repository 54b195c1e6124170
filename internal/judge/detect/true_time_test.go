package detect_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/testbed/truetime"
)

func TestAGroupsVerdictsAgreeWithTrueTime(t *testing.T) {
	check := func(p *truetime.Play) {
		require := func(err error) {
			if err != nil {
				p.Fail("%v", err)
			}
		}
		require(p.Perform(t, func() { require(p.FaultOfStatus()) }).Fault())
	}
	// These once showed rare faults.
	for _, seed := range []uint64{704, 5092, 10925, 12275, 21360, 2002192, 2036879} {
		check(truetime.Draw(seed))
	}
	for _, seed := range []uint64{1187, 1246, 1996, 2003, 2231, 6349, 5001556, 5037232, 6012163, 6034826, 6044156, 7009600, 8111608, 8214049} {
		check(truetime.Draw(seed).Unsettle())
	}
	for p := range truetime.Plays(fewerIfShort(360)) {
		check(p)
	}
}

func TestVerdictsOnBadClocksAgreeWithTrueTime(t *testing.T) {
	check := func(s *truetime.Skewed) {
		if err := s.Perform(t).Fault(); err != nil {
			if !t.Failed() {
				t.Log(s)
			}
			t.Errorf("seed %d: %v", s.Seed, err)
		}
	}
	// These once showed rare faults.
	for _, seed := range []uint64{35, 389, 395, 736, 907, 979, 1197, 1571, 1582, 1808, 1931, 4019, 4621, 6160, 9888, 10863} {
		check(truetime.DrawSkewed(seed))
	}
	for s := range truetime.SkewedPlays(fewerIfShort(220)) {
		check(s)
	}
}

// In each, the rule's own search has ended the stretch in doubt, and has yet to publish that when the retrial looks.
func TestAStretchThroughTwoSilencesIsKnownToItsEnd(t *testing.T) {
	for _, seed := range []uint64{8110238, 8210282, 8213504, 8219333} {
		play := truetime.Draw(seed).Unsettle().Perform(t, nil)
		if err := play.Fault(); err != nil {
			play.Fail("%v", err)
		}
	}
}
