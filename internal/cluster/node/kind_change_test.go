package node_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/cli/client"
)

const (
	overPairs = "over: pairs, when: a.channel + b.channel == 2"
	overAll   = "over: all, when: p.channel == 1"
	// kindsChangeAt lies between the two violations of each rule.
	kindsChangeAt = origin + 4e9 + 5e8
)

var kindPairs = []string{"a", "b", "c", "d", "e", "f", "g", "h"}

// kindRules has a rule for each pair. Those for which all is true are over all.
func kindRules(all func(pair string) bool) string {
	text := "epsilon: 5ms\nrules:\n"
	for _, pair := range kindPairs {
		terms := overPairs
		if all(pair) {
			terms = overAll
		}
		text += fmt.Sprintf("  - {name: down-%s, processes: [%[1]s1, %[1]s2], %s}\n", pair, terms)
	}
	return text
}

// ruleThatGoesBack violates each rule before the change and after it, and names one whose verdicts are then out of order, if any.
func (m *member) ruleThatGoesBack() string {
	m.t.Helper()
	for _, pair := range kindPairs {
		m.send(tuned(pair, 1, 0, 1, 0, 0, 0, 1, 0, 0))
	}
	verdicts, _ := m.verdicts(client.Query{Status: "violated"})
	if len(verdicts) != 2*len(kindPairs) {
		m.t.Fatalf("there are %d violations, not two of each rule", len(verdicts))
	}
	newest := map[string]int64{}
	for _, v := range verdicts {
		if v.From < newest[v.Rule] {
			return v.Rule
		}
		newest[v.Rule] = v.From
	}
	return ""
}

// takesRules fails the test on any refusal but that of a rule which would move.
func (m *member) takesRules(source string) bool {
	m.t.Helper()
	err := m.settle(func(ctx context.Context) error {
		_, err := m.ApplyRules(ctx, []byte(source), kindsChangeAt, 0)
		return err
	})
	if err != nil && !strings.Contains(err.Error(), "give it a new name") {
		m.t.Fatal(err)
	}
	return err == nil
}

func TestARuleMayChangeItsKindOnlyIfItsVerdictsStayInOrder(t *testing.T) {
	t.Parallel()
	taken := map[string]bool{}
	source := func() string { return kindRules(func(pair string) bool { return taken[pair] }) }
	m, refused := startAll(plan(t, 1, 2, source()))[0], 0
	for _, pair := range kindPairs {
		taken[pair] = true
		if taken[pair] = m.takesRules(source()); !taken[pair] {
			refused++
		}
	}
	if rule := m.ruleThatGoesBack(); rule != "" {
		t.Errorf("the verdicts of %s go back", rule)
	}
	if refused == len(kindPairs) {
		t.Error("it refuses also the rules that stay in their shard")
	}
}

func TestANameThatWasDroppedCannotReturnInAnotherShard(t *testing.T) {
	t.Parallel()
	rule := func(name, terms string) string {
		return fmt.Sprintf("epsilon: 5ms\nrules:\n  - {name: %s, processes: ['t*'], %s}\n", name, terms)
	}
	m := startAll(plan(t, 1, 2, rule("down", overAll)))[0]
	if !m.takesRules(rule("other", overPairs)) || m.takesRules(rule("down", overPairs)) {
		t.Error("only the old name should be refused")
	}
}

func TestVerdictsStayInOrderWhenAShardSplitsDuringAChangeOfKind(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "owner-changes")
	first := startAll(plan(t, 1, 0, kindRules(func(string) bool { return false })))
	m := first[0]
	m.changeRules(kindRules(func(string) bool { return true }), kindsChangeAt)
	m.beginAdding(newcomers(t, first, 3))
	m.awaitShards(2)
	if rule := m.ruleThatGoesBack(); rule != "" {
		bug.Shows("the verdicts of %s go back", rule)
	}
}
