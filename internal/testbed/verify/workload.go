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
)

// workload says who sends, and which rules watch them. Processes are numbered
// with the towers first.
type workload struct {
	graph topology.Graph
	names []string
	edges [][2]int
	group []int
	// memberPrefix begins the names of the large group, if the run has one.
	memberPrefix string
}

func newWorkload(c *Config, prefix string) *workload {
	w := &workload{graph: topology.Hexagonal(c.Towers)}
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

func (w *workload) rules() []byte {
	text := fmt.Appendf(nil, `epsilon: %v
rules:
  - {name: %s, over: neighbours, when: a.channel == b.channel}
  - {name: %s, over: all, processes: [%s], when: p.channel == %d}
`, epsilon, pairRule, wideRule, strings.Join(w.namesOf(w.group), ", "), wideChannel)
	if w.memberPrefix != "" {
		text = fmt.Appendf(text, "  - {name: %s, over: pairs, processes: [%s*], when: a.key == b.key}\n", groupRule, w.memberPrefix)
	}
	text = append(text, "topology:\n"...)
	for _, e := range w.edges {
		text = fmt.Appendf(text, "  - [%s, %s]\n", w.names[e[0]], w.names[e[1]])
	}
	return text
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
