package rules

import (
	"fmt"
	"strings"
	"testing"
)

func TestRulesThatMakeTooManyPredicatesAreRefused(t *testing.T) {
	names := make([]string, MaxPairGroup+1)
	for i := range names {
		names[i] = fmt.Sprint("db-", i)
	}
	source := func(rules int, group ...string) []byte {
		text := "epsilon: 5ms\nrules:\n"
		for i := range rules {
			text += fmt.Sprintf("  - {name: r%d, over: pairs, processes: [%s], when: a.x == b.x}\n", i, strings.Join(group, ", "))
		}
		return []byte(text)
	}
	if _, err := Parse(source(5, names[1:]...), ""); err == nil || !strings.Contains(err.Error(), "10000000 predicates") {
		t.Errorf("five full groups: %v", err)
	}
	set, err := Parse(source(1, "db-1", "db-*"), "")
	if err != nil {
		t.Fatal(err)
	}
	if err := set.CheckSize(append([]string{"web"}, names[1:]...), nil); err != nil {
		t.Errorf("a full group: %v", err)
	}
	if err := set.CheckSize(names, nil); err == nil {
		t.Error("a pattern took a group past the limit")
	}
}
