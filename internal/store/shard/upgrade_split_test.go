package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/shard/second"
)

// A parent that is restored from before a violation lacks its events, so only the child can give it to readers.
func TestAChildThatAnEarlierReleaseSplitOffHasTheVerdictsThatARestoredParentLacks(t *testing.T) {
	const source = "{epsilon: 5ms, topology: [[a, b], [c, d]], rules: [{name: r, over: neighbours, when: a.c == b.c}]}"
	kept := func(version byte) (violations int) {
		child := newMember(t)
		child.config.Share = func(_ *rules.Set, placement []byte) Share {
			if len(placement) == 0 {
				return Share{Shards: 1}
			}
			owns := func(_ string, processes []string) bool { return slices.Contains(processes, "c") }
			return Share{Shard: 1, Shards: 2, Owns: owns, Copied: func(string) bool { return false }}
		}
		s, all := newStory(t, version, source, child), []string{"a", "b", "c", "d"}
		for i, name := range all {
			s.send(name, s.now, fmt.Sprintf(`"state":{"c":%d}`, i))
		}
		s.beat(time.Second, all...)
		s.send("c", s.now+1, `"state":{"c":3}`)
		s.beat(time.Second, all...)
		s.send("c", s.now+1, `"state":{"c":2}`)
		s.beat(2*time.Second, all...)
		s.write(func(b *entry.Builder) { b.Split(entry.Split{Child: 1, Voters: []uint64{1}, Placement: []byte("two")}) })
		s.beat(time.Second, "c", "d")
		s.version = entry.Version
		s.beat(time.Second, "c", "d")
		if child.Descent().Shard != 1 {
			t.Fatalf("the descent is %+v", child.Descent())
		}
		expired, _ := child.Verdicts().Bounds()
		_, err := child.Verdicts().NewReader(expired, nil, nil).Read(func(v *verdict.Verdict) {
			if v.Status == verdict.Violated {
				violations++
			}
		})
		child.must(err)
		return violations
	}
	bug := knownbug.Open(t, "old-split-loses-verdicts")
	if got := kept(entry.Version); got != 1 {
		t.Fatalf("a child of this release has %d violations", got)
	}
	if kept(second.EntryVersion) == 0 {
		bug.Shows("the violation from before the split is gone")
	}
}
