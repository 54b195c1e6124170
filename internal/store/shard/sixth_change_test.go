package shard

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/testbed/released"
)

// lastAfterChange returns the last verdict, if the sixth release changes a violated rule after its last checkpoint.
func lastAfterChange(t *testing.T, before, after string) (last verdict.Verdict) {
	s := newBacklogStory(t, "1h", before)
	s.set("a", 1)
	s.set("b", 1)
	s.pass(2 * time.Second)
	checkpoint := len(s.acts)
	s.rules(t, 2, "{epsilon: 1ms, max_silence: 1h, rules: ["+after+"]}", s.now)
	s.pass(3 * time.Second)
	killed := len(s.acts)
	s.pass(8 * time.Second)
	violations := 0
	note := func(v *verdict.Verdict) {
		if last = *v.Clone(); violated(v) {
			violations++
		}
	}
	if s.lead(s.onRelease(t, released.Sixth, checkpoint, killed, note), killed, note); violations > 2 {
		t.Errorf("one violation under two versions is reported %d times", violations)
	}
	return last
}

func TestAViolationStandsThroughAChangeOfItsRuleJustBeforeAnUpgrade(t *testing.T) {
	t.Parallel()
	for _, form := range []string{"{name: r, over: pairs, processes: [a, b], ", "{name: r, over: pairs, processes: [a, b], for: 300ms, "} {
		if last := lastAfterChange(t, form+"when: a.channel == b.channel}", form+"when: a.channel > 0 && b.channel > 0}"); !violated(&last) {
			t.Errorf("%s: the last verdict is %v, and ended is %t", form, last.Status, last.Ended)
		}
	}
}

func TestAViolationStandsThroughAReorderingOfItsGroupJustBeforeAnUpgrade(t *testing.T) {
	t.Parallel()
	const rule = "{name: r, over: all, when: p.channel > 0, processes: "
	if last := lastAfterChange(t, rule+"[a, b]}", rule+"[b, a]}"); !violated(&last) {
		t.Errorf("the last verdict is %v of %v, and ended is %t", last.Status, last.Processes, last.Ended)
	}
}

// Another shard has dropped a rule that ended with the change, and z may have been its member.
func TestTimeThatAChangeOnTheSixthReleaseEndedIsClosedAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	const rule = "{name: r, over: pairs, processes: [a, b], when: a.channel == b.channel}"
	for _, droppedFirst := range []bool{false, true} {
		s := newBacklogStory(t, "1h", rule)
		s.set("a", 1)
		s.set("b", 2)
		s.pass(2 * time.Second)
		changed := s.now
		s.rules(t, 2, "{epsilon: 1ms, max_silence: 2h, rules: ["+rule+"]}", changed)
		s.pass(2 * time.Second)
		drop := func(b *entry.Builder) { b.Standing(&entry.Standing{Until: changed}) }
		if droppedFirst {
			s.write(drop)
		}
		killed := len(s.acts)
		if !droppedFirst {
			s.write(drop)
		}
		m := s.onRelease(t, released.Sixth, killed, killed, func(*verdict.Verdict) {})
		s.lead(m, killed, nil)
		s.send("z", 1, storyStart+int64(time.Second), 0)
		if got := m.propose(s.acts[len(s.acts)-1].fill).Results; got[0].Status == admission.Saved {
			t.Errorf("dropped first (%t), a backlog that nothing will judge is saved", droppedFirst)
		}
	}
}

func TestACountsWitnessFromTheSixthReleaseIsNotRepeatedForALateMember(t *testing.T) {
	t.Parallel()
	s := newBacklogStory(t, "1h", "{name: r, over: all, processes: [a, b, c], at_least: 2, when: p.channel == 1}")
	s.set("a", 1)
	s.set("b", 1)
	s.set("c", 0)
	s.pass(2 * time.Second)
	s.cutOff["b"] = true
	s.pass(10 * time.Second)
	killed := len(s.acts)
	s.pass(time.Second)
	clear(s.cutOff)
	s.pass(8 * time.Second)
	m := s.onRelease(t, released.Sixth, killed, killed, func(*verdict.Verdict) {})
	s.lead(m, killed, func(*verdict.Verdict) {})
	if faults := reportsIn(m.all()).differences(nil, nil, neverCovered); len(faults) > 0 {
		t.Errorf("%q", faults)
	}
}

// The sixth release has begun the rule anew for its other members, and both versions still wait for b.
func TestAViolationCountsOnceIfAChangeOfMembersWaitsAcrossAnUpgrade(t *testing.T) {
	t.Parallel()
	const rule = "{name: r, over: pairs, when: a.channel == b.channel, processes: "
	s := newBacklogStory(t, "1h", rule+"[a, b, p*]}")
	for _, process := range []string{"a", "b", "c"} {
		s.set(process, 1)
	}
	s.pass(2 * time.Second)
	s.cutOff["b"] = true
	s.pass(time.Second)
	s.rules(t, 2, "{epsilon: 1ms, max_silence: 1h, rules: ["+rule+"[a, b, c, p*]}]}", s.now)
	s.pass(3 * time.Second)
	killed := len(s.acts)
	clear(s.cutOff)
	s.pass(8 * time.Second)
	m := s.onRelease(t, released.Sixth, killed, killed, func(*verdict.Verdict) {})
	s.lead(m, killed, func(*verdict.Verdict) {})
	if counted := m.told(func(v *verdict.Verdict) bool { return violated(v) && !v.Extends() }); len(counted) != 3 {
		t.Errorf("three pairs have the violations %q", counted)
	}
}
