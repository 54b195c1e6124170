package node_test

import (
	"fmt"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/cli/client"
)

func TestVerdictsStayInOrderWhenARuleChangesItsKindAndItsShard(t *testing.T) {
	t.Parallel()
	bug, pairs := knownbug.Open(t, "owner-changes"), []string{"a", "b", "c", "d", "e", "f", "g", "h"}
	source := func(terms string) string {
		text := "epsilon: 5ms\nrules:\n"
		for _, pair := range pairs {
			text += fmt.Sprintf("  - {name: down-%s, processes: [%[1]s1, %[1]s2], %s}\n", pair, terms)
		}
		return text
	}
	m := startAll(plan(t, 1, 2, source("over: pairs, when: a.channel + b.channel == 2")))[0]
	m.changeRules(source("over: all, when: p.channel == 1"), origin+4e9+5e8)
	for _, pair := range pairs {
		m.send(tuned(pair, 1, 0, 1, 0, 0, 0, 1, 0, 0))
	}
	verdicts, _ := m.verdicts(client.Query{Status: "violated"})
	if len(verdicts) != 2*len(pairs) {
		t.Fatalf("there are %d violations, not two of each rule", len(verdicts))
	}
	newest := map[string]int64{}
	for _, v := range verdicts {
		if v.From < newest[v.Rule] {
			bug.Shows("the verdicts of %s go back", v.Rule)
		}
		newest[v.Rule] = v.From
	}
}
