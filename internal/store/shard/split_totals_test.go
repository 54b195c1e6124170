package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// Of two founding shards, one splits. Its pairs go to the child, and its `all` rule stays.
func TestTheHalvesOfASplitReportEachViolationOnce(t *testing.T) {
	t.Parallel()
	const source = "{epsilon: 5ms, rules: [{name: %s, over: all, processes: [a, b], when: p.on}, {name: %s-pair, over: pairs, processes: [a, b], when: a.on && b.on}]}"
	for founder := range 2 {
		halves := []*member{newMember(t), newMember(t)}
		for i, m := range halves {
			m.config.Share = func(set *rules.Set, placement []byte) Share {
				if len(placement) == 0 {
					return Share{Shard: founder, Shards: 2}
				}
				owns := func(rule string, _ []string) bool { return (rule == set.Rules[0].Name) == (i == 0) }
				return Share{Shard: []int{founder, 2}[i], Shards: 3, Owns: owns, Place: func(string) int { return 0 }, Copied: func(string) bool { return false }}
			}
		}
		s := newStory(t, entry.Version, fmt.Sprintf(source, "r", "r"), halves...)
		clash := func() {
			for _, on := range []bool{true, false} {
				s.send("a", s.now+1, fmt.Sprintf(`"state":{"on":%v}`, on))
				s.send("b", s.now+1, fmt.Sprintf(`"state":{"on":%v}`, on))
				s.beat(2*time.Second, "a", "b")
			}
		}
		clash()
		check := func(when string) {
			parent, _ := halves[0].totals(past.Always)
			child, _ := halves[1].totals(past.Always)
			if got := parent[past.Violations] + child[past.Violations]; got != 4 {
				t.Errorf("%s, shard %d's halves report %d of its 4 violations", when, founder, got)
			}
		}
		s.write(func(b *entry.Builder) { b.Split(entry.Split{Child: 2, Placement: []byte("halves")}) })
		clash()
		check("after the split")
		for range 300 {
			s.rulesVersion++
			set, err := rules.Parse(fmt.Appendf(nil, source, "other", "other"), "")
			halves[0].must(err)
			s.write(func(b *entry.Builder) {
				b.Rules(entry.Rules{Version: s.rulesVersion, Source: set.Marshal(), From: s.now, Placement: []byte("halves"), Decision: entry.Decision{KeepFrom: s.rulesVersion}})
			})
			s.beat(storyBeat, "a", "b")
		}
		if _, kept := new(halves[0].Rules()).Wide()["r"]; kept {
			t.Fatal("the first rules are still kept")
		}
		check("once their rules are forgotten")
	}
}
