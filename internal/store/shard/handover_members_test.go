package shard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// The second release dropped some pairs for good, or was about to.
func TestAnUpgradeBringsBackThePairsThatWereDropped(t *testing.T) {
	const leads, follows = `"state":{"leads":true}`, `"state":{"leads":false}`
	source := func(group, epsilon string) string {
		return fmt.Sprintf("{epsilon: %s, max_silence: 2s, topology: [[db-1, db-2]], rules: [{name: r, over: %s, when: a.leads && b.leads}]}", epsilon, group)
	}
	const pattern, listed = "pairs, processes: [db-*]", "pairs, processes: [db-1, db-2]"
	closeFirst := func(s *story) {
		s.send("db-1", s.now+1, `"last":true`)
		s.beat(time.Second, "db-2")
	}
	restart := func(s *story) {
		s.seqs["db-1"] = 0
		s.send("db-1", s.now+500e6, `"incarnation":2,`+follows)
	}
	silentUnder := func(group string) func(*story) {
		return func(s *story) {
			s.rules(source(group, "6ms"), s.now+100e6)
			s.beat(5*time.Second, "db-2")
			s.version = entry.Version
			s.beat(time.Second, "db-2")
			restart(s)
		}
	}
	for name, c := range map[string]struct {
		group  string
		befall func(*story)
	}{
		"a change just after a return": {pattern, func(s *story) {
			closeFirst(s)
			restart(s)
			s.rules(source(pattern, "5ms"), 0)
			s.version = entry.Version
		}},
		"silence during the change that listed it":     {pattern, silentUnder(listed)},
		"silence during the change that gave it edges": {pattern, silentUnder("neighbours")},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, secondEntries, source(c.group, "5ms"), newMember(t))
			s.send("db-1", s.now, follows)
			s.send("db-2", s.now, leads)
			s.beat(time.Second, "db-1", "db-2")
			c.befall(s)
			s.beat(time.Second, "db-2")
			s.send("db-1", s.now, `"incarnation":2,`+leads)
			s.beat(time.Second, "db-2")
			s.send("db-1", s.now, `"incarnation":2`)
			s.beat(time.Second, "db-2")
			if got := s.members[0].told(violated); len(got) != 1 || !strings.HasPrefix(got[0], "r[") {
				t.Errorf("the violations are %q, want one", got)
			}
		})
	}
}

// The second release kept only the text of its newest rules, so the guide has its pending changes apply before an upgrade.
func TestTheRulesInForceOutlastAnUpgradeWhileAChangeIsPending(t *testing.T) {
	const source = "{epsilon: 5ms, rules: [{name: r, over: pairs, processes: %s, when: a.leads && b.leads}]}"
	for version, kept := range map[byte]bool{secondEntries: false, thirdEntries: true} {
		m := newMember(t)
		s := newStory(t, version, fmt.Sprintf(source, "[db-1, db-2]"), m)
		s.send("db-1", s.now, `"state":{"leads":false}`)
		s.send("db-2", s.now, `"state":{"leads":true}`)
		s.beat(time.Second, "db-1", "db-2")
		s.rules(fmt.Sprintf(source, "[db-*]"), s.now+int64(time.Hour))
		s.version = entry.Version
		s.send("db-1", s.now+1, `"last":true`)
		s.beat(time.Second, "db-2")
		s.seqs["db-1"] = 0
		at := s.now + 1
		if s.send("db-1", at, `"incarnation":2,"state":{"leads":true}`); m.outcome.Results[0].Status != admission.Saved {
			t.Errorf("from entries of version %d, the restart gets %+v", version, m.outcome.Results[0])
		}
		s.beat(time.Second, "db-2")
		s.send("db-1", s.now, `"incarnation":2`)
		s.beat(time.Second, "db-2")
		lost := m.told(func(v *verdict.Verdict) bool { return verdict.IsLost(v.Rule, v.Processes) && v.From <= at && at < v.To })
		if got := m.told(violated); len(got)+len(lost) != 1 || kept != (len(got) == 1) {
			t.Errorf("from entries of version %d the violations are %q, and the lost time %q", version, got, lost)
		}
	}
}
