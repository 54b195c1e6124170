package rules

import "testing"

func TestTheOutlineOfEachFormOfRuleCanBeReadAgain(t *testing.T) {
	for _, form := range []string{
		"over: all, processes: [p, q, r], at_least: 3, when: p.on",
		"over: all, processes: [p, q, r, 'w*'], size: 5, at_least: 4, for: 1s, when: p.on",
		"over: all, processes: [p, q, r], sum: p.n, above: 7",
		"over: pairs, a: [p, q, r], b: [p, q, s], when: a.on && b.on",
		"over: neighbours, hops: 2, when: a.on && b.on",
	} {
		set, err := Parse([]byte("{epsilon: 5ms, topology: [[p, q], [q, r]], rules: [{name: r, "+form+"}]}"), "")
		if err != nil {
			t.Fatal(err)
		}
		if brief, err := ParseSaved(set.Outline()); err != nil || brief.Rules[0].Over != set.Rules[0].Over || brief.Rules[0].Count != set.Rules[0].Count {
			t.Errorf("%s: %v", form, err)
		}
	}
}
