package oracle

import (
	"fmt"
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/model/event"
)

// keysOn has the keys that a process holds on each channel. Some lists overlap without being equal.
var keysOn = [][]int{1: {1}, 2: {3, 2}, 3: {4, 4, 1}, 4: {}, 5: {2, 6}, 6: {5}}

// addKeys gives an event's state its keys, among some that no other process has. Those are none, one or many, and change a little at each event.
func addKeys(e *Event, process int) {
	if !e.HasState || !present(e.channel) {
		return
	}
	keys := slices.Clone(keysOn[e.channel])
	for i := range []int{0, 40, 1, 40}[(process+int(e.Seq)/32)%4] {
		keys = append(keys, (process+1)<<16+int(e.Seq)+i)
	}
	var list event.ListBuilder
	for _, key := range keys {
		_ = list.Add(event.Value{Kind: event.Int, Bits: uint64(key)}) // A few numbers are within the limits, here and below.
	}
	e.State, _ = event.NewState(append(slices.Collect(e.State.Fields()), event.Field{Name: "keys", Value: list.Value()})...)
}

// holders is the group of the rules on lists. It has all processes but the last, and so can be large enough for quiet pairs.
func (x *Execution) holders() (names []string) {
	for p := range max(x.Processes-1, 2) {
		names = append(names, name(p))
	}
	return names
}

func (x *Execution) appendListRules(text []byte) []byte {
	if !x.Lists {
		return text
	}
	return fmt.Appendf(text, `  - {name: overlap, over: neighbours, when: 'sets.intersects(a.keys, b.keys)'}
  - {name: owners, over: pairs, processes: [%[1]s, 'spare-*'], when: 'sets.intersects(a.keys, b.keys)'}
  - {name: wanted, over: pairs, processes: [%[1]s], when: a.channel in b.keys}
`, strings.Join(x.holders(), ", "))
}

func (x *Execution) predicatesOnLists() (list []predicate) {
	if !x.Lists {
		return nil
	}
	share := func(c []int) bool {
		return slices.ContainsFunc(keysOn[c[0]], func(key int) bool { return slices.Contains(keysOn[c[1]], key) })
	}
	wants := func(c []int) bool { return slices.Contains(keysOn[c[0]], c[1]) || slices.Contains(keysOn[c[1]], c[0]) }
	add := func(rule string, holds func([]int) bool, processes ...string) {
		list = append(list, predicate{rule: rule, processes: processes, allows: present, holds: holds})
	}
	for _, e := range x.edges {
		add("overlap", share, name(e[0]), name(e[1]))
	}
	holders := x.holders()
	for i, a := range holders {
		for _, b := range holders[:i] {
			add("owners", share, b, a)
			add("wanted", wants, b, a)
		}
	}
	return list
}
