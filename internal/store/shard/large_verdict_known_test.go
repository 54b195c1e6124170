package shard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

func TestAJudgeTakesOverPastAVerdictThatNoBatchSpells(t *testing.T) {
	t.Parallel()
	bug, m, group := knownbug.Open(t, "large-verdict-blocks-upgrade"), newBatchedMember(t), numbered("p", 1100)
	s := newStory(t, entry.Version, "{epsilon: 5ms, rules: [{name: r, over: all, processes: ['p*'], size: 1100, when: has(p.note)}]}", m)
	s.write(func(b *entry.Builder) { b.Admitted(m.Admitted()) })
	m.checkpoint()
	before := m.saved
	for _, process := range group {
		s.send(process, s.now, fmt.Sprintf(`"state":{"note":%q}`, strings.Repeat("x", 15_000)))
	}
	s.beat(time.Second, group...)
	m.saveAll()
	after := m.saved
	takeOver := func() (failure string) {
		m.upgradeJudge(1)
		m.take(m.handover())
		return m.Succession().Failure
	}
	if failure := takeOver(); failure != "" || after.Index == before.Index || len(m.told(violated)) != 1 {
		t.Fatalf("no checkpoint has followed the batch, or it is of no use: %s", failure)
	}
	// An earlier release, or a crash, may have left only the older one.
	m.saved = before
	if failure := takeOver(); failure != "" {
		bug.Shows("%s", failure)
	}
}
