package rules

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/topology"
)

// Change is one difference between two versions of the rules.
type Change struct {
	// Action is "add", "change" or "remove", and Kind "setting", "topology" or "rule".
	Action string `json:"action"`
	Kind   string `json:"kind"`
	// Name is empty for a part's default topology.
	Name   string `json:"name"`
	Part   string `json:"set"`
	Detail string `json:"detail,omitempty"`
}

func (c Change) String() string {
	return strings.TrimSuffix(strings.TrimSpace(fmt.Sprintf("%s %s %s", c.Action, c.Kind, c.Name))+": "+c.Detail, ": ")
}

// Compare lists what makes one version into another. It is never nil. The order of rules and edges does not count.
func Compare(before, after *Set) []Change {
	changes, was := []Change{}, before.settings()
	for i, s := range after.settings() {
		if s != was[i] {
			changes = append(changes, Change{"change", "setting", s.key, DefaultPart, was[i].value + " to " + s.value})
		}
	}
	for _, name := range union(before.Parts(), after.Parts(), []string{DefaultPart}) {
		changes = append(changes, compareParts(name, before.Part(name), after.Part(name))...)
	}
	return changes
}

func union(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

func compareParts(part string, before, after *Set) (changes []Change) {
	had, has := before.topologyNames(), after.topologyNames()
	for _, name := range union(had, has) {
		if !slices.Contains(had, name) {
			changes = append(changes, Change{"add", "topology", name, part, edges(len(after.table(name).Edges))})
		} else if !slices.Contains(has, name) {
			changes = append(changes, Change{"remove", "topology", name, part, edges(len(before.table(name).Edges))})
		} else if detail := compareTables(before.table(name), after.table(name)); detail != "" {
			changes = append(changes, Change{"change", "topology", name, part, detail})
		}
	}
	was, is := before.spelt(), after.spelt()
	for _, name := range union(slices.Collect(maps.Keys(was)), slices.Collect(maps.Keys(is))) {
		keys := slices.DeleteFunc(union(slices.Collect(maps.Keys(was[name])), slices.Collect(maps.Keys(is[name]))),
			func(key string) bool { return was[name][key] == is[name][key] })
		switch {
		case was[name] == nil:
			changes = append(changes, Change{"add", "rule", name, part, ""})
		case is[name] == nil:
			changes = append(changes, Change{"remove", "rule", name, part, ""})
		case len(keys) > 0:
			changes = append(changes, Change{"change", "rule", name, part, strings.Join(keys, ", ")})
		}
	}
	return changes
}

// spelt gives each rule's keys and their values, as Marshal writes them.
func (s *Set) spelt() map[string]map[string]string {
	rules := map[string]map[string]string{}
	for _, r := range s.Rules {
		rules[r.Name] = map[string]string{}
		for line := range bytes.Lines(r.append(nil)) {
			key, value, _ := strings.Cut(strings.TrimLeft(string(line), " -"), ":")
			rules[r.Name][key] = value
		}
	}
	return rules
}

func edges(n int) string {
	if n == 1 {
		return "1 edge"
	}
	return fmt.Sprintf("%d edges", n)
}

// compareTables says nothing of two that are alike.
func compareTables(before, after topology.Table) string {
	sameColumns := slices.Equal(before.Columns, after.Columns)
	if sameColumns && slices.Equal(before.Edges, after.Edges) && slices.EqualFunc(before.Values, after.Values, slices.Equal) {
		return ""
	}
	rows := make(map[[2]string]int, len(before.Edges))
	for i, e := range before.Edges {
		rows[topology.Key(e[0], e[1])] = i
	}
	added, revalued := 0, 0
	for i, e := range after.Edges {
		if row, kept := rows[topology.Key(e[0], e[1])]; !kept {
			added++
		} else if !sameColumns || !slices.Equal(valuesOf(before, row), valuesOf(after, i)) {
			revalued++
		}
	}
	var details []string
	for i, n := range []int{added, len(before.Edges) - (len(after.Edges) - added), revalued} {
		if n > 0 {
			details = append(details, edges(n)+[]string{" added", " removed", " with other values"}[i])
		}
	}
	return strings.Join(details, ", ")
}

func valuesOf(t topology.Table, row int) []event.Value {
	if len(t.Columns) == 0 {
		return nil
	}
	return t.Values[row]
}
