package detect_test

import (
	"fmt"
	"testing"
)

// hold dates a change now, and leaves it to come later. One in five fails instead.
func (s *saga) hold(c charter, from int64) {
	s.Hold()
	date := max(t0+from, s.Floor())
	s.Exempt(s.config.Rules.Unchanged(parse(s, s.source(&c))))
	s.note("held for %s, and some rule is exempt: %v", sagaTime(date), s.Exempts())
	s.coming = func() {
		if !s.chance(5) {
			s.enact(c, date-t0)
			if since := s.charters[len(s.charters)-1].from; since != date {
				s.fail("the change applies from %s", sagaTime(since))
			}
		}
		s.Release()
		s.coming = nil
	}
}

func TestAChangeKeepsItsDateWhateverHappensInItsHold(t *testing.T) {
	skipIfShort(t)
	// In two of these, a large group's pair is raised during the hold. In the rest, a process returns from silence.
	seeds := []uint64{628, 677, 843, 3549, 3738}
	for seed := range *sagaSeeds {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			play := func(restless bool) *saga {
				s := newSaga(t, seed)
				s.changes, s.holds, s.restless = true, true, restless
				s.play()
				return s
			}
			s := play(false)
			if s.audit(); seed%5 == 0 {
				s.expectSame(play(true))
			}
		})
	}
}
