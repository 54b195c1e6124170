package oracle

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// predicate is a rule applied to processes, with the condition written in Go.
type predicate struct {
	rule      string
	processes []string
	// allows filters single states, and holds judges one state of each process.
	allows func(channel int) bool
	holds  func(channels []int) bool
}

func (p predicate) wide() bool { return p.rule == "busy" }

func (p predicate) key() string { return predicateKey(p.rule, p.processes) }

// predicateKey ignores the order of processes, and the relay in a rule's name.
func predicateKey(rule string, processes []string) string {
	rule, _, _ = strings.Cut(rule, "/via/")
	return rule + " " + strings.Join(slices.Sorted(slices.Values(processes)), ",")
}

// group lists the processes of the `pairs` and `all` rules.
func (x *Execution) group() []string {
	var names []string
	for p := range min(max(x.Processes-1, 2), 4) {
		names = append(names, name(p))
	}
	return names
}

// Rules returns the rules file that applies from the start.
func (x *Execution) Rules() []byte { return x.RulesOf(x.Eras[0]) }

// RulesOf returns the rules file of an era.
func (x *Execution) RulesOf(era Era) []byte {
	var edges []string
	for _, e := range x.edges {
		edges = append(edges, fmt.Sprintf("[%s, %s]", name(e[0]), name(e[1])))
	}
	text := fmt.Appendf(nil, `epsilon: %v
fold: false
refute: %t
topology: [%s]
rules:
  - {name: same, over: neighbours, when: a.channel == b.channel}
`, time.Duration(era.Epsilon), !x.NoRefute, strings.Join(edges, ", "))
	text = x.appendListRules(text)
	if x.Wide {
		// The pattern keeps a detector from knowing that the twins are few.
		text = fmt.Appendf(text, `  - {name: next, over: pairs, processes: [%[1]s], when: a.channel == 2 * b.channel}
  - {name: busy, over: all, processes: [%[1]s], when: p.channel %% 2 == 1}
  - {name: twins, over: pairs, processes: [%[1]s, 'spare-*'], when: a.channel == b.channel}
`, strings.Join(x.group(), ", "))
	}
	return x.appendLinkRules(text)
}

func (x *Execution) listPredicates() []predicate {
	var list []predicate
	for _, e := range x.edges {
		list = append(list, predicate{"same", []string{name(e[0]), name(e[1])}, present, equal})
	}
	if !x.Wide {
		return list
	}
	group := x.group()
	for i, a := range group {
		for _, b := range group[:i] {
			list = append(list, predicate{"next", []string{b, a}, present,
				func(c []int) bool { return c[0] == 2*c[1] || c[1] == 2*c[0] }}, predicate{"twins", []string{b, a}, present, equal})
		}
	}
	return append(list, busy(group))
}

func present(channel int) bool { return channel != noChannel }

func equal(channels []int) bool { return channels[0] == channels[1] }

func busy(group []string) predicate {
	return predicate{"busy", group, func(c int) bool { return c%2 == 1 }, func([]int) bool { return true }}
}
