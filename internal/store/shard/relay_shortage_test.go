package shard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// Just after each of b's large states, a hears from a relay that is never saved, and matches it many times.
func TestTheRelayDoubtsOfABacklogStayUnderTheCeiling(t *testing.T) {
	t.Parallel()
	const ceiling, rounds, matches = 8 << 20, 60, 20
	m := newBatchedMember(t)
	s := newStory(t, entry.Version, "epsilon: 50ms\nrules: [{name: clash, "+bothHold+"}]", m)
	at := func(round, ms int64) int64 { return storyStart + round*1e9 + ms*1e6 }
	s.send("a", storyStart, `"state":{"x":0}`)
	for round := range int64(rounds) {
		s.send("b", at(round, 100), fmt.Sprintf(`"state":{"x":1,"note":%q}`, strings.Repeat("b", 15_000)))
		s.send("b", at(round, 200), fmt.Sprintf(`"hlc":[%d,0],"state":{"x":0}`, at(round, 200)))
	}
	s.send("b", at(rounds, 0), "")
	for round := range int64(rounds) {
		heard := fmt.Sprintf(`,"received":[{"process":"relay","incarnation":1,"seq":%d,"time":%d,"hlc":[%[2]d,0]}]`, round+1, at(round, 201))
		for i := range int64(matches) {
			s.send("a", at(round, 202+i), fmt.Sprintf(`"hlc":[%d,0],"state":{"x":1,"i":%d}%s`, at(round, 202+i), i, heard))
		}
		s.send("a", at(round, 300), `"state":{"x":0}`)
	}
	s.send("a", at(rounds, 0), "")
	for range 4000 {
		s.write(func(b *entry.Builder) {
			b.Tick(entry.Tick{Elapsed: time.Second / 10, Disk: 1 << 30, Ceiling: ceiling})
			b.Steps(entry.MaxSteps)
		})
		if m.saveAll(); m.Usage().Bytes > ceiling {
			t.Fatalf("it keeps %d KiB", m.Usage().Bytes>>10)
		}
	}
	if doubts := m.told(func(v *verdict.Verdict) bool { return v.Reason == verdict.Relay && v.Rule == "clash" }); len(doubts) != rounds*matches {
		t.Errorf("%d of %d pairs are in doubt", len(doubts), rounds*matches)
	}
}
