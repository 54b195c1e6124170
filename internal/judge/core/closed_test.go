package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

const twoTeams = `epsilon: 5ms
rules:
  - {name: radio, over: pairs, processes: [cell-1, cell-2, 'mast-*'], when: a.ch == b.ch}
  - {name: db, over: all, processes: [db-1, db-2, 'cache-*'], at_least: 2, when: p.ch == %d}
`

// Another judge has the changed rule if this one has only the pairs. It may have saved nothing since the change.
func TestADroppedRuleClosesTimeOnlyForItsOwnMembers(t *testing.T) {
	for _, elsewhere := range []bool{false, true} {
		s := coretest.NewStory(t, fmt.Sprintf(twoTeams, 1))
		if elsewhere {
			s.Rig = coretest.NewRig(t, fmt.Sprintf(twoTeams, 1), core.Config{Ownership: core.Ownership{
				Owns: func(_ string, processes []string) bool { return processes != nil }, Place: func(string) int32 { return 0 }, Places: 1,
			}})
		}
		s.SetRules(fmt.Sprintf(twoTeams, 2), label(500))
		for at := int64(0); at < 80_000 && !elsewhere; at += 10_000 {
			s.Send("db-1", at, 3)
			s.Pass(10 * time.Second)
		}
		if s.Restore(); elsewhere {
			s.Judge.Close(label(500))
		}
		s.Restore()
		for name, closed := range map[string]bool{"db-2": true, "cache-1": true, "cell-1": false, "mast-1": false, "other": false} {
			if floor := s.Position(name).Floor; floor > label(0) != closed || floor > label(500) {
				t.Errorf("elsewhere = %t: the floor of %s is %d", elsewhere, name, floor)
			}
		}
	}
}

// A seal would have the events of a late return refused, and lets no predicate go on unless it passes the date of the listing.
func TestALeaverThatIsListedHoldsUpNothingBeforeThat(t *testing.T) {
	const rule = "over: pairs, processes: %s, when: a.ch == b.ch"
	s := coretest.NewStory(t, ruleOf("", fmt.Sprintf(rule, "['*']")))
	s.Send("a", 0, 1)
	s.Send("b", 0, 2)
	s.Leave("a", label(1000))
	s.SetRules(ruleOf("", fmt.Sprintf(rule, "[a, b]")), label(5000))
	beat(s, 6000, "b")
	s.Pass(6 * time.Second)
	if at := s.Position("a"); !at.Awaited || at.Holds != label(5000) {
		t.Errorf("it is at %+v", at)
	}
	s.Restart("a")
	s.Send("a", 2000, 2)
	s.Send("a", 2500, 1)
	beat(s, 6100, "a", "b")
	expect(s, "clash ab", "uncertain gap 0-1000 ended, proven 2000, clear 2500-6000")
}

func TestAPairThatShutsDownTogetherEnds(t *testing.T) {
	s := coretest.NewStory(t, "epsilon: 50ms\nrules: [{name: clash, over: pairs, a: ['w*'], b: [d], when: a.ch == b.ch}]")
	s.Send("w", 0, 1)
	s.Send("d", 0, 2)
	s.Close("w", 2400)
	s.Close("d", 2405)
	for range 10 {
		s.Pass(time.Second)
	}
	expect(s, "clash dw", "clear 0-2400 ended")
}

// The second violation is dated after the last event of t1, where the spans stop.
func TestATracesLastSpanIsInOrder(t *testing.T) {
	s := coretest.NewStory(t, ruleOf("", "over: pairs, processes: [t1, 't*'], for: 0s, when: a.ch == b.ch"))
	s.Rig = coretest.NewRig(t, ruleOf("", "over: pairs, processes: [t1, 't*'], for: 0s, when: a.ch == b.ch"), core.Config{})
	for _, step := range []struct {
		name        string
		at, channel int64
	}{{"t1", -2, 1}, {"t2", 10, 1}, {"t0", 128, 1}, {"t1", 237, 0}, {"t2", 238, 2}, {"t2", 239, 1}, {"t0", 257, 0}, {"t2", 271, 0}} {
		ev := s.Draft(step.name, step.at, step.channel)
		ev.Last = step.channel == 0
		s.Put(coretest.FrameOf(ev))
	}
	newest := map[string]int64{}
	for _, v := range s.Finish() {
		key := fmt.Sprint(v.Rule, v.Processes)
		if v.From < newest[key] {
			t.Errorf("%s: %s is out of order", key, coretest.Tell(v))
		}
		newest[key] = v.From
	}
}

// A shard copies a member from the label at which it is needed, and calls what it cannot copy of a member's time lost.
func TestANewPredicateNeedsHistoryOnlyFromItsOwnDate(t *testing.T) {
	for _, c := range []struct{ before, after string }{
		{ruleOf("topology: [[a, b]]", sameChannel), ruleOf("topology: [[a, b], [a, c]]", sameChannel)},
		{ruleOf("", "over: pairs, processes: [a, b], when: a.ch == b.ch"), ruleOf("", "over: pairs, processes: [a, b, c], when: a.ch == b.ch")},
		{ruleOf("", "over: all, processes: [a, b], when: p.ch == 1"), ruleOf("", "over: all, processes: [a, b, c], when: p.ch == 1")},
	} {
		s := coretest.NewStory(t, c.before)
		s.Send("a", 0, 1)
		s.Send("b", 0, 2)
		s.SetRules(c.after, label(60_000))
		beat(s, 61_000, "a", "b")
		for _, p := range s.Progress().Processes {
			if p.Needed < label(59_000) {
				t.Errorf("%s%s is needed from %d", c.after, p.Name, p.Needed)
			}
		}
		if term := s.Survey(core.Query{Terms: true}).Terms[0]; term.Since("c") != label(60_000) || term.Since("d") < label(61_000) {
			t.Errorf("%sc is a member since %d, and d since %d", c.after, term.Since("c"), term.Since("d"))
		}
	}
}
