package node_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
)

const (
	overPairs      = "{name: down, over: pairs, processes: [a1, a2], when: a.channel + b.channel == 2}"
	overNeighbours = "{name: down, over: neighbours, when: a.channel + b.channel == 2}"
	overAll        = "{name: down, over: all, processes: [a1, a2], when: p.channel == 1}"
)

func withRule(rule string) string {
	return "{epsilon: 5ms, topology: [[a1, a2]], rules: [" + rule + "]}"
}

func renamed(rule string) string { return strings.Replace(rule, "down", "other", 1) }

func (m *member) wantsNewName(rule string) {
	m.t.Helper()
	err := m.settle(func(ctx context.Context) error {
		_, err := m.ApplyRules(ctx, []byte(withRule(rule)), 0, 0)
		return err
	})
	if !strings.Contains(refusal(m.t, err).Message, "a new name") {
		m.t.Errorf("%s gave %v", rule, err)
	}
}

func TestANameKeepsItsKind(t *testing.T) {
	t.Parallel()
	for _, shards := range []int{1, 2} {
		t.Run(fmt.Sprint(shards, " shards"), func(t *testing.T) {
			t.Parallel()
			m := startAll(plan(t, 1, shards, withRule(overPairs)))[0]
			m.wantsNewName(overAll)
			m.changeRules(withRule(renamed(overAll)), 0)
			m.wantsNewName(overAll)
			m.wantsNewName(renamed(overPairs))
			m.changeRules(withRule(overNeighbours), 0)
		})
	}
}

func TestANameIsNotReusedWhileItsVerdictsOutliveItsVersions(t *testing.T) {
	t.Parallel()
	m := startAll(plan(t, 1, 2, withRule(overPairs)))[0]
	m.send(tuned("a", 1, 0, 1, 0, 0))
	await.Until(t, "a violation", func() bool { found, _ := m.verdicts(client.Query{}); return len(found) > 0 })
	// Such versions soon fill the room for old ones.
	long := strings.Replace(renamed(overPairs), "when: ", "when: a.x == '"+strings.Repeat("x", 3000)+"' || ", 1)
	for range 100 {
		m.changeRules(withRule(long), 0)
	}
	m.wantsNewName(overAll)
}
