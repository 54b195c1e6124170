package verify

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// thresholdRule is a rule whose predicates are thresholds.
type thresholdRule struct {
	name string
	// over is as in a rules file. Under neighbours, each set of rules has its own edges among the members.
	over    string
	members []int
	edges   [2][][2]int
	need    int
	summed  bool
	length  time.Duration
	// flips has the second set of rules look for even channels. Otherwise it is odd ones.
	flips bool
}

// thresholdRules mixes measured towers, senders with offsets (the even ones) and senders with neither.
// A change of rules changes three conditions and a topology, and leaves the rest alone.
func thresholdRules(towers int) []thresholdRule {
	sender := func(n int) int { return towers + n }
	return []thresholdRule{
		{name: "crowd", over: "all", members: []int{0, 1, 2, 3, 5}, need: 4, flips: true},
		{name: "mixed-crowd", over: "all", members: []int{1, 4, sender(0), sender(1), sender(2)}, need: 4},
		{name: "weight", over: "all", members: []int{2, 3, 6, sender(4)}, need: 7, summed: true},
		{name: "lasting-crowd", over: "all", members: []int{0, 3, 5, 7}, need: 3, length: 100 * ms, flips: true},
		{name: "lasting-pair", over: "pairs", members: []int{1, 2, 8, sender(0), sender(2)}, need: 2, length: 150 * ms, flips: true},
		{name: "partners", over: "neighbours", need: 2, length: 50 * ms, edges: [2][][2]int{
			{{0, 7}, {3, 8}, {5, sender(4)}}, {{0, 7}, {1, 6}, {sender(2), sender(4)}},
		}},
	}
}

// predicates visits the members and the condition of each that either set of rules has.
func (r *thresholdRule) predicates(visit func(members []int, t *threshold)) {
	with := func(first, second bool) *threshold {
		return &threshold{r.need, r.summed, r.length, [2]terms{{first, r.parity(0)}, {second, r.parity(1)}}}
	}
	switch r.over {
	case "all":
		visit(r.members, with(true, true))
	case "pairs":
		for i, a := range r.members {
			for _, b := range r.members[:i] {
				visit([]int{b, a}, with(true, true))
			}
		}
	default:
		for _, e := range r.edges[0] {
			visit(e[:], with(true, slices.Contains(r.edges[1], e)))
		}
		for _, e := range r.edges[1] {
			if !slices.Contains(r.edges[0], e) {
				visit(e[:], with(false, true))
			}
		}
	}
}

func (r *thresholdRule) parity(set int) int16 {
	if r.flips && set == 1 {
		return 0
	}
	return 1
}

// text returns it as an item of a set of rules.
func (r *thresholdRule) text(w *workload, set int) string {
	text := fmt.Sprintf("name: %s, over: %s, processes: [%s]", r.name, r.over, strings.Join(w.namesOf(r.members), ", "))
	if r.over == "neighbours" {
		text = fmt.Sprintf("name: %s, over: neighbours, topology: %[1]s", r.name)
	}
	when := fmt.Sprintf("p.channel %% 2 == %d", r.parity(set))
	switch {
	case r.summed:
		text += fmt.Sprintf(", sum: p.channel %% 4, above: %d", r.need-1)
	case r.over == "all":
		text += fmt.Sprint(", at_least: ", r.need)
	default:
		when = fmt.Sprintf("a.channel %% 2 == %d && b.channel %% 2 == %[1]d", r.parity(set))
	}
	if r.length > 0 {
		text += fmt.Sprint(", for: ", r.length)
	}
	return "{" + text + ", when: " + when + "}"
}
