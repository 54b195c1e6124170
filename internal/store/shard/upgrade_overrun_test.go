package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// The second release could overlook an `all` rule's search at a change, and leave it running.
func TestAnUpgradeEndsASearchThatOutlivedItsRule(t *testing.T) {
	source := func(name, group, when string) string {
		return fmt.Sprintf("{epsilon: 5ms, rules: [{name: %s, over: all, processes: [%s], when: %s}]}", name, group, when)
	}
	const listed = "web-1, web-2, db-1"
	everyone := []string{"web-1", "db-1", "web-2"}
	for name, c := range map[string]struct {
		then string
		want int
	}{
		"removed":   {source("other", "z", "p.down"), 0},
		"changed":   {source("r", listed, "p.busy"), 0},
		"regrouped": {source("r", "web-1, z", "p.down"), 0},
		"unchanged": {source("r", listed, "p.down"), 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, secondEntries, source("r", listed, "p.down"), newMember(t))
			report := func(down bool, processes ...string) {
				for _, process := range processes {
					s.send(process, s.now, fmt.Sprintf(`"state":{"down":%v,"busy":false}`, down))
				}
			}
			report(false, everyone[:2]...)
			for _, group := range []string{"web-*", listed} {
				s.beat(time.Second, everyone[:2]...)
				s.rules(source("r", group, "p.down"), s.now)
			}
			s.send("web-2", storyStart, `"state":{"down":false,"busy":false}`)
			s.rules(c.then, s.now+1e6)
			s.beat(7*time.Second, everyone...)
			s.version = entry.Version
			s.beat(time.Second, everyone...)
			report(true, everyone...)
			s.beat(time.Second, everyone...)
			report(false, everyone...)
			s.beat(7*time.Second, everyone...)
			if got := s.members[0].told(violated); len(got) != c.want {
				t.Errorf("the violations are %q, want %d", got, c.want)
			}
		})
	}
}
