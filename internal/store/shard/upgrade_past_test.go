package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

const bothOn = "{epsilon: 5ms, topology: %s, rules: [{name: r, over: neighbours, when: a.on && b.on}]}"

// clashUnder begins a story in which a and b violate their rule from the start.
func clashUnder(t *testing.T, version byte) (*story, *member) {
	m := newMember(t)
	s := newStory(t, version, fmt.Sprintf(bothOn, "[[a, b], [b, c]]"), m)
	for _, name := range []string{"a", "b", "c"} {
		s.send(name, s.now, fmt.Sprintf(`"state":{"on":%v}`, name != "c"))
	}
	return s, m
}

func TestAViolationThatHasOutlivedItsVerdictCountsAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	s, m := clashUnder(t, thirdEntries)
	for range 20 {
		s.beat(time.Second, "a", "b", "c")
		s.write(func(b *entry.Builder) { b.Tick(entry.Tick{Retain: 2 * time.Second}) })
	}
	s.version = entry.Version
	later := past.Between(s.now+1e9, s.now+3e9)
	s.beat(5*time.Second, "a", "b", "c")
	if sums, _ := m.totals(later); sums[past.Violated] != later.Length() || len(m.told(violated)) != 0 {
		t.Errorf("2 s of the violation count as %v, and its kept verdicts are %q", sums, m.told(violated))
	}
}

func TestAViolationThatTheFirstReleaseEndedByAChangeOfRulesKeepsItsLength(t *testing.T) {
	t.Parallel()
	s, m := clashUnder(t, firstEntries)
	s.beat(5*time.Second, "a", "b", "c")
	s.rules(fmt.Sprintf(bothOn, "[[b, c]]"), s.now+1)
	s.beat(3*time.Second, "a", "b", "c")
	s.version = entry.Version
	s.beat(3*time.Second, "a", "b", "c")
	if sums, _ := m.totals(past.Always); time.Duration(sums[past.Violated]).Round(storyBeat) != 5*time.Second {
		t.Errorf("a violation of 5 s counts as %v", sums)
	}
}

func TestAnUpgradeDoesNotBringBackATimeThatWasSetRight(t *testing.T) {
	t.Parallel()
	m := newMember(t)
	s := newStory(t, thirdEntries, fmt.Sprintf(bothOn, "[[a, b]]"), m)
	runJob := func(name string, at int64) {
		var encoder event.Encoder
		encoder.Add(&event.Event{Stream: event.Stream{Process: name, Incarnation: 1}, Seq: 1, Time: at, Last: true})
		f := encoder.Cut(nil)
		f.Measured.Arrived = at
		s.write(func(b *entry.Builder) { b.Frame(&f, 0, nil) })
	}
	runJob("fast", s.now+int64(time.Hour))
	s.beat(5 * time.Second)
	runJob("right", s.now)
	reached := s.now
	s.beat(time.Second)
	s.version = entry.Version
	s.beat(time.Second)
	if got := m.ClusterTime(); got != reached {
		t.Errorf("the cluster's time resumes %v after its newest event", time.Duration(got-reached))
	}
}
