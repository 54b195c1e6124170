package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// eachUpgrade runs a story that begins under the first release. It goes on to the present
// one at once, or after some time under the second.
func eachUpgrade(t *testing.T, source string, tell func(t *testing.T, s *story, upgrade func(live ...string))) {
	for name, between := range map[string]time.Duration{"at once": 0, "by way of the second release": 2 * time.Second} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, firstEntries, source, newMember(t))
			tell(t, s, func(live ...string) {
				s.version = secondEntries
				s.beat(between, live...)
				s.version = entry.Version
			})
		})
	}
}

func TestAStateFromBeforeAnUpgradeStillMatches(t *testing.T) {
	const source = `{epsilon: 5ms, rules: [{name: r, over: pairs, processes: [n-*],
  when: '["write", "erase"].exists(m, a.mode == m) && b.mode == "idle" && a.target == b.disk'}]}`
	eachUpgrade(t, source, func(t *testing.T, s *story, upgrade func(...string)) {
		group := numbered("n-", 20)
		for i, name := range group {
			s.send(name, s.now, fmt.Sprintf(`"state":{"mode":"idle","target":-1,"disk":%d}`, i))
		}
		s.beat(time.Second, group...)
		upgrade(group...)
		s.beat(8*time.Second, group...)
		s.send("n-3", s.now+1, `"state":{"mode":"write","target":7,"disk":3}`)
		s.beat(2*time.Second, group...)
		if got := s.members[0].told(violated); len(got) != 1 {
			t.Errorf("the violations are %q, want that of n-3 and n-7", got)
		}
	})
}

func TestAMemberThatClosedBeforeAnUpgradeIsNotWaitedFor(t *testing.T) {
	const source = "{epsilon: 5ms, rules: [{name: outage, over: all, processes: [web-*], when: '!p.serving'}]}"
	eachUpgrade(t, source, func(t *testing.T, s *story, upgrade func(...string)) {
		serve := func(serving bool, names ...string) {
			for _, name := range names {
				s.send(name, s.now+1, fmt.Sprintf(`"state":{"serving":%v}`, serving))
			}
			s.beat(time.Second, names...)
		}
		serve(true, "web-0", "web-1", "web-2")
		s.send("web-0", s.now+1, `"last":true`)
		s.beat(time.Second, "web-1", "web-2")
		serve(false, "web-1", "web-2")
		serve(true, "web-1", "web-2")
		live := []string{"web-1", "web-2", "web-3"}
		serve(true, live...)
		upgrade(live...)
		s.beat(12*time.Second, live...)
		if got := s.members[0].told(violated); len(got) != 1 {
			t.Errorf("the violations are %q, want the outage of web-1 and web-2", got)
		}
	})
}

func TestARestartKeepsAllOfAClosingRule(t *testing.T) {
	source := func(patterns, epsilon string) string {
		return fmt.Sprintf("{epsilon: %s, rules: [{name: r, over: pairs, processes: [%s], when: a.c == b.c}]}", epsilon, patterns)
	}
	steady, restarted := newMember(t), newMember(t)
	s, group := newStory(t, entry.Version, source("w-*, x-*", "5ms"), steady, restarted), numbered("w-", 18)
	for i, name := range append(group, "x-1") {
		s.send(name, s.now, fmt.Sprintf(`"state":{"c":%d}`, i))
	}
	s.beat(time.Second, append(group, "x-1")...)
	s.beat(3*storyBeat, group...)
	s.rules(source("w-*", "5ms"), s.now+1)
	s.beat(4*time.Second, group...)
	changed := s.now + 1
	s.rules(source("w-*", "6ms"), changed)
	s.beat(2*time.Second, group...)
	s.beat(4 * time.Second)
	restarted.checkpoint()
	restarted.restart()
	s.send("x-1", changed, "")
	s.beat(2 * time.Second)
	s.beat(time.Second, "x-1")
	s.send("w-late", changed-500e6, `"state":{"c":99}`)
	s.send("w-late", changed-250e6, `"state":{"c":3}`)
	s.send("w-late", changed-125e6, `"state":{"c":99}`)
	s.beat(2*time.Second, append(group, "w-late")...)
	if got, want := restarted.told(anyVerdict), steady.told(anyVerdict); !slices.Equal(got, want) || len(steady.told(violated)) != 1 {
		t.Errorf("a replica that restarted has %d verdicts, which differ from another's %d, or these are not the one violation: %q", len(got), len(want), steady.told(violated))
	}
}
