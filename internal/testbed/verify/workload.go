package verify

import (
	"fmt"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/topology"
)

const (
	epsilon = 5 * time.Millisecond
	// pairRule holds when neighbours share a channel, and wideRule when a whole
	// group of HTTP senders is on wideChannel.
	pairRule    = "clash"
	wideRule    = "all-on-zero"
	wideChannel = 0
	groupSize   = 3
	// groupRule holds when two members of the large group share a key.
	groupRule = "shared-key"
	// httpSenders is how many processes send JSON, beside the towers.
	httpSenders = 6
	// parityLasts is the mean time for which a process keeps to the odd channels, or the even ones.
	parityLasts = 250 * time.Millisecond
)

// workload says who sends, and which rules watch them. Processes are numbered
// with the towers first.
type workload struct {
	graph topology.Graph
	names []string
	edges [][2]int
	group []int
	// thresholds are the rules beside pairRule, wideRule and groupRule.
	thresholds []thresholdRule
	// memberPrefix begins the names of the large group, if the run has one.
	memberPrefix string
}

func newWorkload(c *Config, prefix string) *workload {
	w := &workload{graph: topology.Hexagonal(c.Towers), thresholds: thresholdRules(c.Towers)}
	if c.schedules(deadMemberKind) {
		w.memberPrefix = prefix + "member-"
	}
	if c.Uneven {
		w.graph = w.graph.WithHubs(c.Towers/300+1, min(c.Towers/2, 100), c.Seed)
	}
	for i, neighbours := range w.graph.Neighbours {
		w.graph.Names[i] = prefix + w.graph.Names[i]
		w.names = append(w.names, w.graph.Names[i])
		for _, j := range neighbours {
			if i < j {
				w.edges = append(w.edges, [2]int{i, j})
			}
		}
	}
	// The senders form a ring, and each of the first three also neighbours a
	// tower, so that some predicates join clocks that share no reference.
	for i := range httpSenders {
		w.names = append(w.names, fmt.Sprint(prefix, "sender-", i))
		w.edges = append(w.edges, [2]int{c.Towers + i, c.Towers + (i+1)%httpSenders})
		if i < groupSize {
			w.edges = append(w.edges, [2]int{c.Towers + i, c.Towers - 1 - i})
			w.group = append(w.group, c.Towers+2*i)
		}
	}
	return w
}

func (w *workload) namesOf(processes []int) []string {
	var names []string
	for _, p := range processes {
		names = append(names, w.names[p])
	}
	return names
}

// checked names the rules whose verdicts go to the checker.
func (w *workload) checked() []string {
	names := []string{pairRule, wideRule}
	for _, r := range w.thresholds {
		names = append(names, r.name)
	}
	return names
}

// rules returns the first set of them, or the second.
func (w *workload) rules(set int) []byte {
	text := fmt.Appendf(nil, `epsilon: %v
rules:
  - {name: %s, over: neighbours, when: a.channel == b.channel}
  - {name: %s, over: all, processes: [%s], when: p.channel == %d}
`, epsilon, pairRule, wideRule, strings.Join(w.namesOf(w.group), ", "), wideChannel)
	if w.memberPrefix != "" {
		text = fmt.Appendf(text, "  - {name: %s, over: pairs, processes: [%s*], when: a.key == b.key}\n", groupRule, w.memberPrefix)
	}
	topologies := []byte("topologies:\n")
	for _, r := range w.thresholds {
		text = fmt.Appendf(text, "  - %s\n", r.text(w, set))
		if r.over == "neighbours" {
			topologies = fmt.Appendf(topologies, "  %s:\n%s", r.name, w.list(r.edges[set]))
		}
	}
	return fmt.Appendf(text, "%stopology:\n%s", topologies, w.list(w.edges))
}

func (w *workload) list(edges [][2]int) string {
	var text strings.Builder
	for _, e := range edges {
		fmt.Fprintf(&text, "    - [%s, %s]\n", w.names[e[0]], w.names[e[1]])
	}
	return text.String()
}

func channelState(channel int) event.State {
	state, _ := event.NewState(event.Field{Name: "channel", Value: event.Value{Kind: event.Int, Bits: uint64(channel)}}) // One small field cannot fail.
	return state
}

// channelOf reads a state whose only field is the channel.
func channelOf(s event.State) int16 {
	if event.ValueSize(event.Int, s.Values) != len(s.Values) {
		return -1
	}
	return int16(event.ReadValue(event.Int, s.Values).Bits)
}
