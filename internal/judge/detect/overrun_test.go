package detect_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Each story leaves an ended search with the same name and members as the one in force.
func TestAChangeReachesTheSearchInForceThoughAnOlderOneStillRuns(t *testing.T) {
	source := func(group string, channel int) string {
		return fmt.Sprintf("epsilon: 5ms\nrules:\n  - {name: r, over: all, processes: [%s], when: p.ch == %d}\n", group, channel)
	}
	for name, story := range map[string]struct {
		groups, early, late []string
	}{
		"a late member":       {[]string{"a1, a2, b1", "'a*'", "a1, a2, b1"}, []string{"a1", "b1"}, []string{"a2"}},
		"pattern after mixed": {[]string{"'a*'", "a1, a2, b1", "a1, 'b*'", "'??'"}, []string{"a1", "a2"}, []string{"b1"}},
	} {
		last := story.groups[len(story.groups)-1]
		for change, then := range map[string]struct {
			source string
			want   []int64
		}{
			"removed":   {unrelated, nil},
			"changed":   {source(last, 2), []int64{1200}},
			"unchanged": {source(last, 1), []int64{1100}},
		} {
			t.Run(name+", "+change, func(t *testing.T) {
				t.Parallel()
				r := newRig(t, source(story.groups[0], 1))
				tune := func(at, channel int64, processes []string) {
					for _, process := range processes {
						r.send(process, at, ch(channel))
					}
				}
				tune(0, 0, story.early)
				for i, group := range story.groups[1:] {
					r.apply(source(group, 1), 100*int64(i+1))
				}
				tune(0, 0, story.late)
				r.apply(then.source, 1000)
				for i, channel := range []int64{1, 2, 0} {
					tune(1100+100*int64(i), channel, slices.Concat(story.early, story.late))
				}
				r.finish()
				var got []int64
				for _, v := range r.verdicts {
					if v.Status == verdict.Violated && strings.HasPrefix(v.Rule, "r") {
						got = append(got, (v.From-t0)/ms)
					}
				}
				if !slices.Equal(got, then.want) {
					t.Errorf("violations at %v, want %v:\n%s", got, then.want, r.transcript())
				}
			})
		}
	}
}

// These sagas change the group of an `all` rule at nearly every turn, faster than its searches end.
func TestNoVersionOfARuleOutlivesItsTime(t *testing.T) {
	skipIfShort(t)
	for seed := range *sagaSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playRegrouping(newSaga(t, 6*seed), seed)
		})
	}
}

func playRegrouping(s *saga, seed uint64) {
	s.restless = seed%5 == 0
	for n := range int64(8) {
		c := s.charters[len(s.charters)-1]
		if c.wide = !s.chance(8); s.chance(2) {
			c.free = s.rng.Int64N(3)
		}
		s.drawGroup(&c)
		s.enact(c, s.span*n/8)
		s.step()
		if actor := s.actors[s.rng.IntN(len(s.actors))]; len(s.unsent[actor]) > 0 {
			s.deliver(actor, 1)
			s.step()
		}
		if over := s.Overruns(); len(over) > 0 {
			s.fail("no rule calls for %v", over)
		}
	}
	s.play()
	s.audit()
}

func TestALateMembersViolationKeepsItsDateThroughChangesOfGroup(t *testing.T) {
	for _, seed := range []uint64{487, 580, 665, 1646, 1787, 1975, 2146} {
		playRegrouping(newSaga(t, 6*seed), seed)
	}
}
