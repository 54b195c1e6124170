package rules_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/rules"
)

const (
	operatorsFile = `{epsilon: 5ms, max_silence: 10m, topology: [[a, b]], topologies: {wide/x: [[a, c]]}, rules: [{name: base, over: neighbours, when: a.x == b.x}]}`
	radioFile     = `
topology: [[r1, r2, {gap: 2}], [r2, r3, {gap: 3}]]
topologies: {far: [[r1, r3], [r3, r4]]}
rules:
  - {name: near, over: neighbours, when: a.x - b.x < edge.gap, labels: {team: radio}, annotations: {summary: "a: \"b\"\nc"}}
  - {name: far, over: neighbours, topology: far, hops: 2, when: a.x == b.x}`
	storageFile = `{epsilon: 5ms, rules: [{name: leaders, over: pairs, processes: [db-*], when: a.leads && b.leads}]}`
)

func with(whole *rules.Set, part, source string) (*rules.Set, error) {
	file, err := rules.ParsePart([]byte(source), "", part)
	if err != nil {
		return nil, err
	}
	return whole.With(part, file)
}

func sharedRules(t *testing.T) *rules.Set {
	t.Helper()
	whole := new(rules.Set)
	for _, part := range [][2]string{{"default", operatorsFile}, {"radio", radioFile}, {"storage", storageFile}} {
		var err error
		if whole, err = with(whole, part[0], part[1]); err != nil {
			t.Fatal(err)
		}
	}
	return whole
}

func TestEachSetKeepsItsOwnPairsInOneFile(t *testing.T) {
	whole := sharedRules(t)
	again, err := rules.Parse(whole.Marshal(), "")
	if err != nil || string(again.Marshal()) != string(whole.Marshal()) {
		t.Fatalf("%v from\n%s", err, whole.Marshal())
	}
	var got []string
	for _, r := range again.Rules {
		got = append(got, fmt.Sprint(r.Part(), " ", r.Name, " ", len(again.GraphOf(&r).Edges), r.Labels))
		if r.Over == rules.Neighbours {
			edge := again.GraphOf(&r).Edges[0]
			if _, err := rules.Parse(again.OnePair(&r, edge[0], edge[1]).Marshal(), ""); err != nil {
				t.Errorf("one pair of %s: %v", r.Name, err)
			}
		}
	}
	if want := []string{"default base 1 map[]", "radio near 2 map[team:radio]", "radio far 1 map[]", "storage leaders 0 map[]"}; !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
	if _, err := rules.ParseSaved(whole.Outline()); err != nil {
		t.Errorf("the outline: %v", err)
	}
	for _, part := range whole.Parts() {
		for _, source := range [][]byte{whole.Part(part).Marshal(), whole.Marshal()} {
			if next, err := with(whole, part, string(source)); err != nil || string(next.Marshal()) != string(whole.Marshal()) {
				t.Errorf("applying what %s shows gives %v", part, err)
			}
		}
	}
}

func TestAChangeOfOneSetIsListedAndTouchesNoOther(t *testing.T) {
	whole := sharedRules(t)
	for _, c := range []struct{ part, source, want string }{
		{"radio", radioFile, ""},
		{"radio", strings.Replace(radioFile, "[[r1, r3], [r3, r4]]", "[[r4, r3], [r1, r3]]", 1), ""},
		{"radio", "rules: []", "remove topology: 2 edges; remove topology far: 2 edges; remove rule far; remove rule near"},
		{"radio", strings.NewReplacer("gap: 2", "gap: 4", "[r2, r3,", "[r2, r5,", "team: radio", "team: x", " < ", " <= ").Replace(radioFile),
			"change topology: 1 edge added, 1 edge removed, 1 edge with other values; change rule near: labels, when"},
		{"default", "{epsilon: 7ms, max_silence: 10m, rules: []}",
			"change setting epsilon: 5ms to 7ms; remove topology: 1 edge; remove topology wide/x: 1 edge; remove rule base"},
		{"new", "{topology: [[a, b]], rules: [{name: n, over: neighbours, when: a.y}]}", "add topology: 1 edge; add rule n"},
		{"storage", strings.Replace(string(whole.Marshal()), "db-*", "pg-*", 1), "change rule leaders: processes"},
	} {
		next, err := with(whole, c.part, c.source)
		if err != nil {
			t.Fatalf("%s: %v", c.source, err)
		}
		var got []string
		for _, change := range rules.Compare(whole, next) {
			if got = append(got, change.String()); change.Part != c.part {
				t.Errorf("applying %s made %+v", c.part, change)
			}
		}
		if strings.Join(got, "; ") != c.want {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
}

func TestWhatWouldTouchAnotherSetIsRefused(t *testing.T) {
	whole, many := sharedRules(t), "rules:\n"
	for i := range 1000 {
		many += fmt.Sprintf("- {name: r%d, over: all, processes: [a], when: p.x}\n", i)
	}
	rule := func(keys string) string {
		return "rules: [{name: n, over: all, processes: [a], when: p.x, " + keys + "}]"
	}
	for _, c := range []struct{ part, source, want string }{
		{"a", storageFile, `the set "storage" has a rule named "leaders"`},
		{"z", storageFile, `the set "storage" has a rule named "leaders"`},
		{"default", storageFile, `the set "storage" has a rule named "leaders"`},
		{"default", "rules: []", "epsilon"},
		{"radio", "epsilon: 1ms\n" + radioFile, "the file has epsilon 1ms, but the cluster has 5ms"},
		{"radio", "fold: false\n" + radioFile, "the file has fold false"},
		{"radio", strings.Replace(string(whole.Marshal()), "db-*", "pg-*", 1), `would also change the set "storage"`},
		{"wide", rule(""), `the topology "wide/x"`},
		{"x", "{topology: [[a, b]], rules: [{name: n, set: x, over: neighbours, when: a.y}]}", "cannot use a topology of the set"},
		{"x", many, "with the other sets, there are 1004 rules"},
		{"x", rule("set: a/b"), "cannot name a set"},
		{"x", rule("labels: {rule: x}"), `alerts have their own "rule"`},
		{"x", rule("annotations: {url: x}"), `alerts have their own "url"`},
		{"x", rule("labels: {my-team: x}"), "only letters, digits and underscores"},
		{"x", rule("labels: {team: ''}"), "team is empty"},
		{"x", rule("labels: [team]"), "must be a mapping"},
		{"x", rule("labels: {team: " + strings.Repeat("x", 600) + "}"), "the limit is 512"},
	} {
		if _, err := with(whole, c.part, c.source); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %q", err, c.want)
		}
	}
}
