package core_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

func label(ms int64) int64 { return coretest.T0 + ms*coretest.Ms }

// ruleOf returns a file of one rule, named clash.
func ruleOf(settings, rule string) string {
	return fmt.Sprintf("epsilon: 5ms\n%s\nrules:\n  - {name: clash, %s}\n", settings, rule)
}

const sameChannel = "over: neighbours, when: a.ch == b.ch"

func beat(s *coretest.Story, at int64, names ...string) {
	s.Helper()
	for _, name := range names {
		s.Send(name, at, 0)
	}
}

// timelines returns each predicate's verdicts since it was last called, with spans of one kind joined.
func timelines(s *coretest.Story) map[string]string {
	lines := map[string][]verdict.Verdict{}
	for _, v := range s.Verdicts {
		key := v.Rule + " " + strings.Join(v.Processes, "")
		line := lines[key]
		if n := len(line) - 1; n >= 0 && v.Status != verdict.Violated && line[n].Status == v.Status && line[n].Reason == v.Reason && line[n].To == v.From && !line[n].Ended {
			line[n].To, line[n].Ended = v.To, v.Ended
		} else {
			lines[key] = append(line, v)
		}
	}
	s.Verdicts = nil
	told := map[string]string{}
	for key, line := range lines {
		var words []string
		for _, v := range line {
			words = append(words, coretest.Tell(v))
		}
		told[key] = strings.Join(words, ", ")
	}
	return told
}

// expect takes each predicate's name, and then its verdicts.
func expect(s *coretest.Story, lines ...string) {
	s.Helper()
	got := timelines(s)
	for i := 0; i < len(lines); i += 2 {
		if got[lines[i]] != lines[i+1] {
			s.Errorf("%s: %s\nwant: %s", lines[i], got[lines[i]], lines[i+1])
		}
		delete(got, lines[i])
	}
	if len(got) > 0 {
		s.Errorf("also: %q", got)
	}
}

func TestAChangedRuleEndsUnderItsOldTermsAndReportsWhatStandsAgain(t *testing.T) {
	s := coretest.NewStory(t, ruleOf("topology: [[a, b]]", sameChannel))
	s.Send("a", 0, 1)
	s.Send("b", 0, 1)
	if at := s.SetRules(ruleOf("topology: [[a, b]]", "over: neighbours, when: a.ch <= b.ch"), label(500)); at != label(500) {
		t.Errorf("it applies from %d", at)
	}
	s.Send("b", 700, 2)
	beat(s, 1100, "a", "b")
	expect(s, "clash ab", "proven 0, clear 500-500 ended, proven 500, proven 700")
}

func TestAChangeAppliesNoEarlierThanWhatIsJudged(t *testing.T) {
	s := coretest.NewStory(t, ruleOf("topology: [[a, b]]", sameChannel))
	s.Send("a", 0, 1)
	s.Send("b", 0, 2)
	beat(s, 1500, "a", "b")
	if at := s.SetRules(ruleOf("topology: [[a, b]]", "over: neighbours, when: a.ch != b.ch"), label(200)); at != label(1500)+1 {
		t.Errorf("it applies from %d", at)
	}
	beat(s, 2100, "a", "b")
	expect(s, "clash ab", "clear 0-1500 ended, proven 1500")
}

func TestAChangeThatHasYetToApplyIsReplacedByAnEarlierOne(t *testing.T) {
	s := coretest.NewStory(t, ruleOf("topology: [[a, b]]", sameChannel))
	s.Send("a", 0, 1)
	s.Send("b", 0, 2)
	s.SetRules(ruleOf("topology: [[a, b]]", "over: neighbours, when: a.ch != b.ch"), label(900))
	s.SetRules(strings.Replace(ruleOf("topology: [[a, b]]", sameChannel), "clash", "other", 1), label(500))
	beat(s, 1100, "a", "b")
	expect(s, "clash ab", "clear 0-500 ended", "other ab", "clear 500-1000")
}

func TestPredicatesThatAChangeLeavesGoOnWithNoRepeatOrHole(t *testing.T) {
	for _, c := range []struct{ name, before, after string }{
		{"topology", ruleOf("topology: [[a, b], [a, c]]", sameChannel), ruleOf("topology: [[a, d], [a, b]]", sameChannel)},
		{"list", ruleOf("", "over: pairs, processes: [a, b, c], when: a.ch == b.ch"), ruleOf("", "over: pairs, processes: [a, b, d], when: a.ch == b.ch")},
		{"pattern", ruleOf("", "over: pairs, processes: [a*, b*, c*], when: a.ch == b.ch"), ruleOf("", "over: pairs, processes: [a*, b*, d*], when: a.ch == b.ch")},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := coretest.NewStory(t, c.before)
			for _, name := range []string{"a", "b", "c", "d"} {
				s.Send(name, 0, 1)
			}
			s.SetRules(c.after, label(500))
			beat(s, 600, "a", "b", "c", "d")
			s.Send("a", 800, 2)
			beat(s, 1100, "a", "b", "c", "d")
			got := timelines(s)
			for key, want := range map[string]string{"clash ab": "proven 0, clear 800-1000", "clash ac": "proven 0, clear 500-500 ended", "clash ad": "proven 500, clear 800-1000"} {
				if got[key] != want {
					t.Errorf("%s: %s\nwant: %s", key, got[key], want)
				}
			}
		})
	}
}

func TestAStretchGoesOnThroughAChangeOfTheTopology(t *testing.T) {
	s := coretest.NewStory(t, ruleOf("topology: [[a, b]]", "for: 1s, "+sameChannel))
	s.Send("a", 0, 1)
	s.Send("b", 0, 1)
	s.SetRules(ruleOf("topology: [[a, b], [b, c]]", "for: 1s, "+sameChannel), label(500))
	beat(s, 600, "a", "b")
	beat(s, 1100, "a", "b")
	expect(s, "clash ab", "proven 0")
}

func TestAStretchThatAChangeOfEpsilonCutsIsNotClear(t *testing.T) {
	before := ruleOf("topology: [[a, b]]", "for: 600ms, "+sameChannel)
	s := coretest.NewStory(t, before)
	s.Send("a", 0, 1)
	s.Send("b", 0, 2)
	s.SetRules(strings.Replace(before, "5ms", "6ms", 1), label(500))
	s.Send("b", 100, 1)
	s.Send("b", 800, 2)
	beat(s, 1100, "a", "b")
	expect(s, "clash ab", "clear 0-100, uncertain gap 100-500 ended, possible 500, clear 800-1000")
}

func TestADeadMemberDelaysOnlyItsOwnPairsThroughAChange(t *testing.T) {
	const edges = "topology: [[a, b], [a, c]]"
	s := coretest.NewStory(t, ruleOf(edges, sameChannel))
	for i, name := range []string{"a", "b", "c"} {
		s.Send(name, 0, int64(1+i))
	}
	s.SetRules(ruleOf(edges, "over: neighbours, when: a.ch != b.ch"), label(500))
	beat(s, 1100, "a", "b")
	expect(s, "clash ab", "clear 0-500 ended, proven 500")
	s.Pass(time.Hour)
	s.Send("c", 100, 1)
	s.Send("c", 200, 3)
	beat(s, 1100, "c")
	expect(s, "clash ac", "clear 0-100, proven 100, clear 200-500 ended, proven 500")
	s.Pass(time.Second)
	if p := s.Progress(); len(p.Rules) != 1 || !slices.Equal(p.Versions, []uint64{1}) || s.Position("new").Floor >= label(0) {
		t.Errorf("the old version is kept: %+v", p)
	}
}

func TestANewVersionWaitsForACandidateOfTheOldOne(t *testing.T) {
	before := ruleOf("topology: [[a, b]]", sameChannel)
	s := coretest.NewStory(t, before)
	s.SetRules(strings.Replace(before, "5ms", "6ms", 1), label(500))
	s.Send("a", 0, 7)
	s.Send("b", 0, 2)
	relayed := s.Draft("r", 1, 0)
	s.Send("a", 20, 1)
	s.Send("b", 22, 7, relayed)
	s.Send("b", 600, 1)
	beat(s, 1100, "a", "b")
	s.Save(coretest.FrameOf(relayed))
	expect(s, "clash ab", "clear 0-22, possible 22, clear 22-500 ended, clear 500-600, proven 600")
}

func TestARuleOverAllDoesNotWaitForADeadMemberThatAChangeHasDropped(t *testing.T) {
	play := func(when string) *coretest.Story {
		s := coretest.NewStory(t, ruleOf("", "over: all, processes: [a*, b*, d*], size: 3, when: p.ch == 1"))
		for _, name := range []string{"a", "b", "d"} {
			s.Send(name, 0, 2)
		}
		s.SetRules(ruleOf("", "over: all, processes: [a*, b*], size: 2, when: "+when), label(500))
		s.Send("a", 600, 1)
		s.Send("b", 600, 1)
		for at := int64(1000); at <= 8000; at += 1000 {
			beat(s, at, "a", "b")
			s.Pass(time.Second)
		}
		return s
	}
	// The others rule out a violation of the old group.
	expect(play("p.ch == 1"), "clash abd", "clear 0-500 ended", "clash ab", "clear 500-600, proven 600")

	s := play("p.ch < 2")
	expect(s, "clash ab", "clear 500-600, proven 600")
	s.Leave("d", label(100))
	s.Pass(time.Minute)
	if got := timelines(s); got["clash ab"] != "" || got["clash/via/earlier-rules ab"] == "" || !strings.HasSuffix(got["clash abd"], "ended") {
		t.Errorf("%q", got)
	}
}

func TestAddingManyEdgesDoesNotStallTheOtherRules(t *testing.T) {
	const other = "  - {name: other, over: pairs, processes: [a, b], when: a.ch == b.ch}\n"
	var edges strings.Builder
	for i := range 100_000 {
		fmt.Fprintf(&edges, "  n%d n%d\n", i%5000, 5000+i/20)
	}
	s := coretest.NewStory(t, "epsilon: 5ms\nrules:\n"+other)
	s.Send("a", 0, 1)
	s.Send("b", 0, 2)
	s.SetRules(ruleOf("topology: |\n"+edges.String(), sameChannel)+other, label(50))
	s.Save(coretest.FrameOf(s.Draft("b", 10, 2)))
	s.Put(coretest.FrameOf(s.Draft("b", 51, 1)), coretest.FrameOf(s.Draft("a", 60, 0)), coretest.FrameOf(s.Draft("b", 60, 0)))
	if _, err := s.Step(); err != nil {
		t.Fatal(err)
	}
	expect(s, "other ab", "clear 0-51, proven 51")
	seated := func(p core.Progress) int { return p.Rules[1].Members }
	first := seated(s.Progress())
	s.Restore()
	s.Settle()
	if all := seated(s.Progress()); all != 10_000 || first > all*6/10 {
		t.Errorf("one step seated %d of %d", first, all)
	}
}

var changingWorlds = []coretest.World{
	{Name: "tomorrow", Features: oracle.Features{Change: oracle.Tomorrow, Unsteady: true, Wide: true, Bounds: oracle.Mixed}},
	{Name: "midway", Features: oracle.Features{Change: oracle.Midway, Wide: true}},
	{Name: "midway-measured", Features: oracle.Features{Change: oracle.Midway, Wide: true, Bounds: oracle.Measured}},
	{Name: "midway-restarts", Features: oracle.Features{Change: oracle.Midway, Wide: true, Restarts: true, Bounds: oracle.Offsets}},
}

func TestChangesOfEpsilonAgreeWithOracle(t *testing.T) {
	coretest.ForAll(t, changingWorlds, coretest.Agrees)
}

func TestMembersThatBeginAfterAChangeDoNotWaitForTheOldVersion(t *testing.T) {
	for _, rule := range []string{
		"over: neighbours, when: a.ch + b.ch == 2 * %d", "over: pairs, processes: [a, b], when: a.ch + b.ch == 2 * %d",
		"over: pairs, processes: [a*, b*], when: a.ch + b.ch == 2 * %d", "over: all, processes: [a, b], when: p.ch == %d",
		"over: all, processes: [a, b], at_least: 2, when: p.ch == %d", "over: all, processes: [a*, b*], size: 2, when: p.ch == %d",
	} {
		for _, early := range [][]string{nil, {"a"}} {
			s := coretest.NewStory(t, ruleOf("topology: [[a, b]]", fmt.Sprintf(rule, 1)))
			for _, name := range early {
				s.Send(name, 0, 3)
			}
			s.SetRules(ruleOf("topology: [[a, b]]", fmt.Sprintf(rule, 2)), label(500))
			s.Send("a", 2000, 2)
			s.Send("b", 2000, 2)
			beat(s, 2100, "a", "b")
			if got := timelines(s)["clash ab"]; !strings.Contains(got, "proven 2000") {
				t.Errorf("%s, with %q before the change: %q", rule, early, got)
			}
		}
	}
}
