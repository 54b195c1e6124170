package field

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/testbed/towers"
)

// load is some rules, and the frames that arrive in each millisecond. The first warmUp of those fill a judge's pools.
type load struct {
	rules   *rules.Set
	batches [][]event.Frame
	warmUp  int
}

type maker struct {
	name string
	make func() (load, error)
}

func (f field) load() (load, error) {
	set, err := rules.Parse([]byte(f.rules()), "")
	return load{set, f.frames(2000 * ms), 1000}, err
}

var topologyFile = flag.String("topology", "", "a file with the graph of the load `topology`")

// fromFile is the model load on a user's graph, with ten channels for each neighbour that a tower has on average.
func fromFile() (load, error) {
	if *topologyFile == "" {
		return load{}, errNoFile
	}
	edges, err := topology.Load(*topologyFile)
	if err != nil {
		return load{}, err
	}
	graph := topology.FromEdges(edges)
	return field{graph: graph, channels: 20 * len(graph.Edges()) / len(graph.Names), talk: 1, flush: 10 * ms}.load()
}

var errNoFile = errors.New("it needs -topology")

func makers() []maker {
	const day, intersects = 86_400_000 * ms, "sets.intersects(a.keys, b.keys)"
	grid, hubs, ring := topology.Hexagonal(600), topology.Hexagonal(600).WithHubs(4, 300, 1), topology.Ring(500)
	threeHubs := grid.WithHubs(3, 300, 1)
	zipf := func(tower int) float64 {
		return min(50_000, 60_000*float64(len(hubs.Neighbours[tower]))/300/float64(1+tower%3))
	}
	rates := (&towers.Config{Graph: threeHubs, Rate: 2000, TopRate: 50_000, Seed: 1}).Rates()
	uneven := func(tower int) float64 { return rates[tower] }
	slow := func(int) float64 { return 200 }
	everyThirdLags := func(tower int) int64 { return int64(max(tower*7919%1800-1200, 0)) * ms }
	near := field{graph: grid, channels: 64, talk: 1, flush: 10 * ms}
	far := field{graph: grid, channels: 64, talk: 1, flush: 10 * ms, rough: true, estimated: true}
	sparse := field{graph: grid, channels: 512, talk: 1, slack: ms / 2, flush: 10 * ms, rough: true, estimated: true}
	murky := field{graph: grid, channels: 64, talk: 1, slack: 4 * ms, flush: 10 * ms}
	calm := field{graph: grid, channels: 64, flush: 100 * ms, unbounded: true, rate: func(int) float64 { return 10 }}
	over := func(f field, group string) func() (load, error) {
		f.group = group
		return f.load
	}
	return []maker{
		{"tidewell", field{graph: grid, channels: 64, talk: 1, flush: 10 * ms}.load},
		{"network", field{graph: grid, channels: 64, talk: 1, slack: 2 * ms, flush: 10 * ms}.load},
		{"silent", field{graph: grid, channels: 128, slack: 2 * ms, flush: 10 * ms}.load},
		{"skewed", field{graph: grid, channels: 4096, talk: 1, scatter: 10 * ms, slack: 2 * ms, flush: 25 * ms}.load},
		{"spread", field{graph: grid, channels: 4096, talk: 1, scatter: 10 * ms, rough: true, estimated: true, flush: 25 * ms}.load},
		{"prompt", field{graph: grid, channels: 64, talk: 1, flush: 3 * ms}.load},
		{"brisk", field{graph: grid, channels: 64, talk: 1, flush: 3 * ms, rough: true, estimated: true}.load},
		{"late", field{graph: grid, channels: 64, talk: 1, flush: 10 * ms, rough: true, estimated: true, lag: everyThirdLags}.load},
		{"far", field{graph: topology.Hexagonal(1000), channels: 4096, talk: 0.1, slack: 3 * ms / 2, flush: 30 * ms}.load},
		{"clique", field{graph: ring, channels: 16384, flush: 10 * ms, everyPair: true}.load},
		{"busy", field{graph: ring, channels: 16384, talk: 1, flush: 50 * ms, everyPair: true}.load},
		{"backlog", field{graph: ring, channels: 16384, flush: 330 * ms, everyPair: true}.load},
		{"small", field{graph: topology.Hexagonal(49), channels: 64, talk: 1, flush: 10 * ms}.load},
		{"behind", field{graph: grid, channels: 64, talk: 1, flush: 40 * ms}.load},
		{"recovery", field{graph: grid, channels: 64, talk: 1, slack: 2 * ms, flush: 250 * ms}.load},
		{"peak", field{graph: topology.Hexagonal(2500), channels: 4096, talk: 0.1, flush: 40 * ms}.load},
		{"hubs", field{graph: hubs, channels: 4096, talk: 0.02, flush: 10 * ms, rate: zipf}.load},
		{"uneven", field{graph: threeHubs, channels: 4096, talk: 1, flush: 10 * ms, rate: uneven}.load},
		{"topology", fromFile},
		{"unbounded", field{graph: grid, channels: 64, talk: 1, flush: 10 * ms, unbounded: true}.load},
		{"dragged", field{graph: grid, channels: 64, talk: 0.1, flush: 10 * ms, unbounded: true, fast: 60_000 * ms}.load},
		{"draggedblind", field{graph: grid, channels: 64, talk: 1, flush: 10 * ms, unbounded: true, dragged: day}.load},
		{"draggedblindhubs", field{graph: hubs, channels: 4096, talk: 0.02, flush: 10 * ms, rate: zipf, unbounded: true, dragged: day}.load},
		{"draggednear", field{graph: grid, channels: 64, talk: 1, flush: 10 * ms, dragged: day}.load},
		{"draggedfar", field{graph: grid, channels: 64, talk: 1, slack: 2 * ms, flush: 10 * ms, dragged: day}.load},
		{"draggedoutage", field{graph: grid, channels: 64, talk: 1, slack: 20 * ms, flush: 10 * ms, dragged: day}.load},
		{"doubt", field{graph: topology.Hexagonal(49), channels: 64, talk: 1, slack: 150 * ms, flush: 100 * ms, dragged: day}.load},
		{"draggedsparse", field{graph: grid, channels: 4096, talk: 0.1, slack: 4 * ms, flush: 30 * ms, dragged: day}.load},
		{"draggedhubs", field{graph: hubs, channels: 4096, talk: 0.02, slack: 4 * ms, flush: 10 * ms, rate: zipf, dragged: day}.load},
		{"fastfar", field{graph: grid, channels: 64, talk: 1, slack: 2 * ms, flush: 10 * ms, fast: 50 * ms}.load},
		{"loose", field{graph: grid, channels: 64, talk: 1, slack: ms, flush: 10 * ms}.load},
		{"outage", field{graph: grid, channels: 64, talk: 1, slack: 4 * ms, flush: 10 * ms}.load},
		{"wide", field{graph: grid, channels: 64, talk: 1, flush: 10 * ms, wide: "p.ch < 32"}.load},
		{"nearly", field{graph: grid, channels: 64, talk: 1, flush: 10 * ms, wide: "p.ch != 0"}.load},
		{"murky", field{graph: grid, channels: 64, talk: 1, slack: 4 * ms, flush: 10 * ms, wide: "p.ch >= 8"}.load},
		{"draggedwide", field{graph: grid, channels: 64, talk: 1, flush: 10 * ms, dragged: day, wide: "p.ch < 0"}.load},
		{"draggedfarwide", field{graph: grid, channels: 64, talk: 1, slack: 2 * ms, flush: 10 * ms, dragged: day, wide: "p.ch < 0"}.load},
		{"draggedclique", field{graph: ring, channels: 16384, talk: 1, slack: 2 * ms, flush: 10 * ms, dragged: day, everyPair: true, rate: slow}.load},
		{"lasting", field{graph: grid, channels: 64, talk: 1, flush: 10 * ms, lasts: "200us"}.load},
		{"fleeting", field{graph: grid, channels: 64, talk: 1, flush: 10 * ms, lasts: "20ms"}.load},
		{"lastingwide", field{graph: grid, channels: 4096, talk: 1, flush: 10 * ms, lasts: "20ms", wide: "p.ch >= 0"}.load},
		{"storm", field{graph: grid, channels: 1, talk: 1, flush: 10 * ms}.load},
		{"farstorm", field{graph: grid, channels: 1, talk: 1, slack: 2 * ms, flush: 10 * ms, estimated: true}.load},
		{"farsilent", field{graph: grid, channels: 128, slack: 2 * ms, flush: 10 * ms, estimated: true}.load},
		{"lateclique", field{graph: ring, channels: 16384, flush: 10 * ms, everyPair: true, lag: everyThirdLags}.load},
		{"vagueclique", field{graph: ring, channels: 16384, flush: 10 * ms, everyPair: true, vague: 50 * ms}.load},
		{"general", field{graph: grid, channels: 64, talk: 1, flush: 10 * ms, when: "(a.ch + b.ch) % 64 == 7"}.load},
		{"bands", field{graph: grid, channels: 512, talk: 1, flush: 10 * ms, rough: true, estimated: true, when: "math.abs(a.ch - b.ch) < edge.separation"}.load},
		{"bandclique", field{graph: ring, channels: 65536, flush: 10 * ms, everyPair: true, when: "math.abs(a.ch - b.ch) < 2"}.load},
		{"lists", field{graph: grid, channels: 1024, talk: 1, flush: 10 * ms, when: intersects, keys: new(0)}.load},
		{"farlists", field{graph: grid, channels: 1024, talk: 1, slack: 2 * ms, flush: 10 * ms, when: intersects, keys: new(0)}.load},
		{"longlists", field{graph: topology.Ring(20), channels: 16384, flush: 5 * ms, everyPair: true, rate: slow, when: intersects, keys: new(750)}.load},
		{"listclique", field{graph: ring, channels: 65536, flush: 10 * ms, everyPair: true, rate: slow, when: intersects, keys: new(0)}.load},
		{"all-seldom", over(near, "when: p.ch < 32")},
		{"all-nearly", over(near, "when: p.ch != 0")},
		{"all-murky", over(murky, "when: p.ch >= 8")},
		{"all-vague", over(field{graph: grid, channels: 64, talk: 1, flush: 10 * ms, vague: 2000 * ms}, "when: p.ch >= 8")},
		{"all-lasting", over(near, "for: 20ms, when: p.ch >= 0")},
		{"count-near", over(near, "at_least: 19, when: p.ch == 0")},
		{"count-far", over(far, "at_least: 19, when: p.ch == 0")},
		{"count-sparse", over(sparse, "at_least: 5, when: p.ch == 0")},
		{"count-majority", over(calm, "at_least: 320, when: p.ch < 32")},
		{"sum-far", over(far, "sum: 2 - p.ch, above: 49, when: p.ch < 2")},
		{"sum-sparse", over(sparse, "sum: 2 - p.ch, above: 10, when: p.ch < 2")},
		{"sum-total", over(calm, "sum: p.ch, above: 19600")},
		{"sum-below", over(near, "sum: p.ch, above: 24000")},
		{"idle", idle},
		{"churn", churn},
	}
}

// beater is a process that takes one channel, and then sends a heartbeat each second.
type beater struct {
	name    string
	channel int
	// Its first and last events are at these times.
	from, to int64
	closes   bool
}

func (b beater) addTo(batches [][]event.Frame, random *rand.Rand) {
	f, t := field{slack: ms / 4}, tower{offset: random.Int64N(4*ms) - 2*ms}
	t.Stream = event.Stream{Process: b.name, Incarnation: 1}
	t.advance(b.from)
	t.set(f.state(0, b.channel, 0))
	for at := b.from; at <= b.to && at/ms < int64(len(batches)); at += 1000 * ms {
		t.advance(at)
		t.Last = b.closes && at == b.to
		frame := t.cut()
		f.measure(random, 0, t.offset, &frame)
		batches[at/ms] = append(batches[at/ms], frame)
	}
}

// idle is 50,000 processes under a million predicates, of which none is violated.
func idle() (load, error) {
	const processes, partners, seconds = 50_000, 20, 8
	set, err := rules.Parse([]byte(field{graph: topology.Ring(3)}.rules()), "")
	if err != nil {
		return load{}, err
	}
	random, names, batches := rand.New(rand.NewPCG(1, 2)), make([]string, processes), make([][]event.Frame, 1000*seconds)
	for i := range names {
		names[i] = fmt.Sprint("p", i)
		beater{name: names[i], channel: i, from: random.Int64N(1000 * ms), to: seconds * 1000 * ms}.addTo(batches, random)
	}
	set.Edges = nil
	for i := range processes * partners {
		set.Edges = append(set.Edges, [2]string{names[i/partners], names[(i/partners+1+i%partners)%processes]})
	}
	return load{set, batches, 3000}, nil
}

// churn is a group of 20,000, which 1,000 join and leave each second.
func churn() (load, error) {
	const present, seconds = 20_000, 45
	set, err := rules.Parse([]byte(field{graph: topology.Ring(3), everyPair: true}.rules()), "")
	random, batches := rand.New(rand.NewPCG(1, 2)), make([][]event.Frame, 1000*seconds)
	for i := range int64(len(batches)) {
		beater{fmt.Sprint("tower-", i), random.IntN(2 * present), i * ms, (i + present) * ms, true}.addTo(batches, random)
	}
	return load{set, batches, 30_000}, err
}
