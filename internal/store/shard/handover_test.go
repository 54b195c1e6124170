package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/upgrade"
)

// eachUpgrade runs a story that begins under the first release. It goes on to the present
// one at once, or after some time under the second.
func eachUpgrade(t *testing.T, source string, tell func(t *testing.T, s *story, upgrade func(live ...string))) {
	for name, between := range map[string]time.Duration{"at once": 0, "by way of the second release": 2 * time.Second} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, upgrade.FirstEntries, source, newMember(t))
			tell(t, s, func(live ...string) {
				s.version = upgrade.SecondEntries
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

// The second release stopped after the entry that forks a shard, and before the one at which the halves part.
func TestAnUpgradeBetweenTheTwoStepsOfASplit(t *testing.T) {
	const source = "{epsilon: 5ms, topology: [[a, b], [c, d]], rules: [{name: r, over: neighbours, when: a.c == b.c}]}"
	halves := []*member{newMember(t), newMember(t)}
	for shard, m := range halves {
		m.config.Share = func(_ *rules.Set, placement []byte) Share {
			if len(placement) == 0 {
				return Share{Shards: 1}
			}
			owns := func(_ string, processes []string) bool { return slices.Contains(processes, "c") == (shard == 1) }
			return Share{Shard: shard, Shards: 2, Owns: owns, Copied: func(string) bool { return false }}
		}
	}
	s, all := newStory(t, upgrade.SecondEntries, source, halves...), []string{"a", "b", "c", "d"}
	for i, name := range all {
		s.send(name, s.now, fmt.Sprintf(`"state":{"c":%d}`, i))
	}
	s.beat(time.Second, all...)
	s.write(func(b *entry.Builder) { b.Split(entry.Split{Child: 1, Voters: []uint64{1}, Placement: []byte("two")}) })
	if fork := halves[0].Forking(); fork == nil || fork.Group != 1 || halves[0].Descent().Shards != 2 {
		t.Fatalf("the old entry gives the fork %+v, and the descent %+v", fork, halves[0].Descent())
	}
	halves[1].checkpoint()
	s.version = entry.Version
	for _, m := range halves {
		m.restart()
	}
	for _, name := range all {
		s.send(name, s.now+1, `"state":{"c":9}`)
	}
	s.beat(time.Second, all...)
	for shard, want := range []string{"[a b]", "[c d]"} {
		if got := halves[shard].told(violated); len(got) != 1 || !strings.Contains(got[0], want) || halves[shard].Forking() != nil {
			t.Errorf("shard %d has the violations %q, want that of %s", shard, got, want)
		}
	}
}
