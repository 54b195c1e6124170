package detect_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// tellDivided plays a story, and from a random step on keeps only one half of the predicates, or
// with half 0 all. Rules change at the given times, or at drawn ones. It returns each predicate's
// verdicts from that step on, and the times.
func tellDivided(t *testing.T, seed uint64, half int, changesAt []int64) (map[string][]string, []int64) {
	rng := rand.New(rand.NewPCG(seed, 78))
	s := &story{rng: rng, naming: namings[seed%6], stays: map[string][]stay{}}
	first, source := s.drawEdition()
	s.rig, s.editions, s.unsent = newRig(t, source), []edition{first}, map[string][]*event.Event{}
	divided, before := false, 0
	s.config.Owns = func(_ string, processes []string) bool {
		return !divided || half == 0 || (s.wide() || slices.Contains(processes, "a")) == (half == 1)
	}
	s.config.Place = func(process string) int { return strings.Count(process, "a") }
	s.restore()
	for _, process := range cast {
		s.live(process, 30, true)
	}
	divideAt, changes := 5+rng.IntN(30), 0
	for step := 0; step <= divideAt || slices.ContainsFunc(cast, func(p string) bool { return len(s.unsent[p]) > 0 }); step++ {
		switch n, process := rng.IntN(20), cast[rng.IntN(len(cast))]; {
		case step == divideAt:
			divided, before = true, len(s.verdicts)
			s.Divide(half != 2)
			s.restore()
		case n < 13:
			s.deliver(process, 1+rng.IntN(12))
		case n < 17 && s.between(process):
			s.GiveUp(process, 0)
		case n == 17:
			_, source := s.drawEdition()
			from := t0 + rng.Int64N(storyEnd)*ms + ms/2
			if half > 0 {
				from = changesAt[changes]
			}
			s.config.Rules, changes = parse(s, source), changes+1
			changesAt = append(changesAt, s.SetRules(s.config.Rules, from))
		case n > 17:
			s.Tick(time.Second)
		}
		s.settle()
	}
	s.pass(7 * time.Second)
	said := map[string][]string{}
	for _, v := range s.verdicts[before:] {
		name := v.Rule + " " + strings.Join(v.Processes, " ")
		if v.Intervals != nil {
			said[name] = append(said[name], fmt.Sprint(v.Status, v.Proven, v.From, v.Intervals[0].Seq, v.Intervals[len(v.Intervals)-1].Seq))
		}
	}
	return said, changesAt
}

func TestTheHalvesOfADetectorReportWhatTheWholeWould(t *testing.T) {
	skipIfShort(t)
	total := 0
	for seed := range 24 * *groupSeeds {
		whole, changesAt := tellDivided(t, seed, 0, nil)
		joined, _ := tellDivided(t, seed, 1, slices.Clip(changesAt))
		other, _ := tellDivided(t, seed, 2, slices.Clip(changesAt))
		for name, said := range other {
			joined[name] = append(joined[name], said...)
		}
		if total += len(whole); fmt.Sprint(joined) != fmt.Sprint(whole) {
			t.Errorf("seed %d: the halves said\n%v\nand the whole\n%v", seed, joined, whole)
		}
	}
	if total == 0 {
		t.Error("nothing was violated")
	}
}
