package clock_test

import (
	"flag"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/clockworld"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

var (
	stories    = flag.Uint64("stories", 3, "stories to play of each family")
	firstStory = flag.Uint64("story", 0, "the first story's seed")
)

const (
	pairRule = "epsilon: 5ms\nrules: [{name: r, over: pairs, processes: [a, b], when: a.k == b.k}]"
	allRule  = "epsilon: 5ms\nrules: [{name: r, over: all, processes: [a, b], when: p.k > 0}]"
)

// judge gives a story's frames to a judge as they arrive.
func judge(t *testing.T, rules string, s *clockworld.Story) []verdict.Verdict {
	const tick = 50 * time.Millisecond
	r := coretest.NewRig(t, rules, core.Config{Cores: 1})
	var now time.Duration
	for _, a := range s.Play() {
		for ; now+tick < a.At; now += tick {
			r.Tick(tick)
		}
		r.Save(a.Frame)
	}
	return r.Finish()
}

func score(t *testing.T, rules string, f clockworld.Family) *clockworld.Score {
	var c clockworld.Score
	for seed := *firstStory; seed < *firstStory+*stories; seed++ {
		s := f.Draw(seed)
		c.Add(s, judge(t, rules, s))
	}
	t.Logf("\n%-22s%s\n%-22s%v", "", clockworld.Header, f.Name, &c)
	return &c
}

func failOnFaults(t *testing.T, c *clockworld.Score) {
	t.Helper()
	if n := len(c.Faults); n > 0 {
		t.Errorf("%d wrong answers, first:\n%s", n, strings.Join(c.Faults[:min(n, 8)], "\n"))
	}
}

// With -v this prints the table of journal/decisions/clock-model.md.
func TestNothingIsFalseUnlessAnAssumptionIs(t *testing.T) {
	for kind, rules := range map[string]string{"pair": pairRule, "all": allRule} {
		for _, f := range clockworld.Families {
			t.Run(kind+"/"+f.Name, func(t *testing.T) {
				t.Parallel()
				failOnFaults(t, score(t, rules, f))
			})
		}
	}
}

func TestTheStoriesOfEndedBugs(t *testing.T) {
	for _, s := range clockworld.Known() {
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			var c clockworld.Score
			c.Add(s, judge(t, pairRule, s))
			t.Logf("\n%-28s%v", s.Name, &c)
			failOnFaults(t, &c)
			if s.Name == "long-chain-spares-offset" {
				// Its offset is false, and every verdict that rests on it says so.
				return
			}
			if c.True == 0 || c.Lost+c.Hidden+c.FalseClaims > 0 {
				t.Errorf("of %d true violations, %d are in clear time and %d hidden on good clocks. %d proofs are false", c.True, c.Lost, c.Hidden, c.FalseClaims)
			}
			// There a fast third clock leaves a sign that nothing measures away.
			if s.Name != "good-clock-blamed" && c.GoodUncertain > c.GoodTime/100 {
				t.Errorf("good clocks are uncertain for %d of %d samples", c.GoodUncertain, c.GoodTime)
			}
		})
	}
}
