package scenario

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/base/yamlfile"
	_ "github.com/skewmon/skewmon/internal/lab/programs" // registers them
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/lab"
)

// Limits that keep a slip of the finger from taking all memory.
const (
	maxTime   = 10 * time.Minute
	maxTowers = 100_000
	maxEdges  = 2_000_000
	// maxWork bounds the faults of one trial, and the hops and refreshes of one run.
	maxWork = 20e6
)

type node = yamlfile.Node

type parser struct {
	yamlfile.Reader
	*Scenario
	dir string
}

func (p *parser) time(what string, to *time.Duration, least time.Duration) func(*node) {
	return p.Reader.Duration(what, to, least, maxTime)
}

func (p *parser) section(what string, keys yamlfile.Keys) func(*node) {
	return func(n *node) { p.Mapping(n, what, keys) }
}

// list reads each item of a list with the reader that read makes.
func list[T any](p *parser, what string, to *[]T, read func(*T) func(*node)) func(*node) {
	return func(n *node) {
		items := p.List(n, what)
		*to = make([]T, len(items))
		for i, item := range items {
			read(&(*to)[i])(item)
		}
	}
}

func (p *parser) times(what string, to *[]time.Duration, least time.Duration) func(*node) {
	return list(p, what, to, func(d *time.Duration) func(*node) { return p.time(what, d, least) })
}

// maxComparisons bounds the trials at all rates together, whose results are kept in memory.
const maxComparisons = 200_000

func parse(source Source, dir string) (*Scenario, error) {
	root, err := yamlfile.Root([]byte(source.Text))
	if err != nil {
		return nil, err
	}
	s := &Scenario{
		Source: source, Name: "Fault lab", ProgramName: "channels", PerProcess: 50, Trials: 20, Duration: 300 * time.Millisecond,
		Reaction: 500 * time.Microsecond, Refresh: 25 * time.Millisecond, Network: Network{Delay: 200 * time.Microsecond},
		Clocks: Clocks{Epsilon: 5 * time.Millisecond, Spread: 4 * time.Millisecond, Drift: 0.0001, Bounds: 50 * time.Microsecond},
		Swept:  -1, Rates: []float64{0},
	}
	p := &parser{Scenario: s, dir: dir}
	found := p.Mapping(root, "a scenario", p.keys(), "topology")
	s.Hold = cmp.Or(s.Hold, s.Duration/3)
	s.Locking.Retry = cmp.Or(s.Locking.Retry, max(time.Millisecond, 8*s.Network.Delay))
	s.Locking.Lease = cmp.Or(s.Locking.Lease, max(50*time.Millisecond, 8*s.Locking.Retry))
	if found["faults"] != nil {
		p.faults(found["faults"])
	}
	points := len(s.Rates)
	if s.Grid != nil {
		points *= len(s.Grid.Values)
	}
	if s.Trials*points > maxComparisons {
		p.Fail(cmp.Or(found["trials"], root), "%d trials at each of %d rates are too many: the limit is %d in all", s.Trials, points, maxComparisons)
	}
	if s.Hold >= s.Duration {
		p.Fail(cmp.Or(found["hold"], root), "hold must be shorter than duration, which is %v", s.Duration)
	}
	if work := float64(len(s.Graph.Names)) * s.End().Seconds() * (s.HopRate + 1/s.Refresh.Seconds()); work > maxWork {
		p.Fail(cmp.Or(found["duration"], root), "a run would make %.0f hops and refreshes; the limit is %.0f", work, maxWork)
	}
	if s.Skew != nil {
		p.checkSkewStudy(found["skew_study"])
	}
	p.program(cmp.Or(found["program"], root), found["options"], found["hop_rate"])
	if err := p.Err(); err != nil {
		return nil, err
	}
	if err := s.parseRows(); err != nil {
		return nil, err
	}
	return s, nil
}

func (p *parser) keys() yamlfile.Keys {
	s, later := p.Scenario, func(*node) {}
	return yamlfile.Keys{
		"name":               p.String("name", &s.Name),
		"program":            p.String("program", &s.ProgramName),
		"options":            later,
		"faults":             later,
		"topology":           p.topology,
		"towers_per_process": p.Int("towers_per_process", &s.PerProcess, 1, maxTowers),
		"trials":             p.Int("trials", &s.Trials, 1, maxComparisons),
		"duration":           p.time("duration", &s.Duration, time.Millisecond),
		"hold":               p.time("hold", &s.Hold, time.Microsecond),
		"reaction":           p.time("reaction", &s.Reaction, time.Microsecond),
		"refresh":            p.time("refresh", &s.Refresh, 100*time.Microsecond),
		"hop_rate":           p.Float("hop_rate", &s.HopRate, 0, 100_000),
		"network": p.section("network", yamlfile.Keys{
			"delay":      p.time("delay", &s.Network.Delay, time.Microsecond),
			"slow_delay": p.time("slow_delay", &s.Network.SlowDelay, 0),
			"slow_share": p.Float("slow_share", &s.Network.SlowShare, 0, 1),
			"loss":       p.Float("loss", &s.Network.Loss, 0, 1),
		}),
		"locking": p.section("locking", yamlfile.Keys{
			"lease": p.time("lease", &s.Locking.Lease, 100*time.Microsecond),
			"retry": p.time("retry", &s.Locking.Retry, 100*time.Microsecond),
		}),
		"clocks": p.section("clocks", yamlfile.Keys{
			"epsilon": p.time("epsilon", &s.Clocks.Epsilon, time.Microsecond),
			"spread":  p.time("spread", &s.Clocks.Spread, 0),
			"drift":   p.Float("drift", &s.Clocks.Drift, 0, 0.01),
			"bounds":  p.time("bounds", &s.Clocks.Bounds, 0),
		}),
		"skew_study": p.skewStudy,
	}
}

func (p *parser) topology(n *node) {
	var kind, file string
	towers, degree, seed, hubs, hubDegree := 0, 6.0, 1, 0, 50
	var sweep []float64
	size := func(to *float64) func(*node) {
		return func(n *node) {
			var towers int
			p.Int("towers", &towers, 2, maxTowers)(n)
			*to = float64(towers)
		}
	}
	found := p.Mapping(n, "topology", yamlfile.Keys{
		"sweep":      p.sweep(&sweep, size),
		"kind":       p.Choice("kind", &kind, "hexagonal", "geometric", "ring"),
		"file":       p.String("file", &file),
		"towers":     p.Int("towers", &towers, 2, maxTowers),
		"degree":     p.Float("degree", &degree, 1, 2*maxEdges/maxTowers),
		"seed":       p.Int("seed", &seed, 0, 1<<31-1),
		"hubs":       p.Int("hubs", &hubs, 0, 1000),
		"hub_degree": p.Int("hub_degree", &hubDegree, 1, 1000),
	})
	if sweep != nil {
		towers = int(p.sweepRows(found["sweep"], SweptTowers, sweep, float64(towers)))
	}
	switch generated := found["kind"] != nil; {
	case !generated && sweep != nil:
		p.Fail(found["sweep"], `a sweep of towers needs "kind" and "towers"`)
		return
	case generated == (found["file"] != nil) || generated != (found["towers"] != nil):
		p.Fail(n, `topology needs either "kind" and "towers", or "file"`)
		return
	case found["degree"] != nil && kind != "geometric":
		p.Fail(found["degree"], `only a geometric topology takes a "degree"`)
		return
	case file != "":
		p.Graph = topology.FromEdges(p.readEdges(found["file"], file))
	case kind == "hexagonal":
		p.Graph = topology.Hexagonal(towers)
	case kind == "geometric":
		p.Graph = topology.Geometric(towers, degree, uint64(seed))
	default:
		p.Graph = topology.Ring(towers)
	}
	p.Graph = p.Graph.WithHubs(hubs, hubDegree, uint64(seed))
	if edges := len(p.Graph.Edges()); p.Err() == nil && (edges == 0 || edges > maxEdges) {
		p.Fail(n, "the topology has %d edges, but must have from 1 to %d", edges, maxEdges)
	}
}

func (p *parser) readEdges(n *node, file string) [][2]string {
	if p.dir != "" {
		var err error
		if p.Source.Edges, err = topology.Load(yamlfile.Beside(p.dir, file)); err != nil {
			p.Fail(n, "%v", err)
		}
	}
	return p.Source.Edges
}

// program builds the program, and the rules that watch it.
func (p *parser) program(n, options, hopRate *node) {
	given, unused := map[string]int{}, map[string]*node{}
	if options != nil {
		p.Entries(options, "options", func(key, value *node) {
			var v int
			p.Int(key.Value, &v, -1<<31, 1<<31-1)(value)
			given[key.Value], unused[key.Value] = v, key
		})
	}
	program, conflict, err := newProgram(p.ProgramName, lab.Setup{Towers: len(p.Graph.Names), MaxDegree: max(p.Graph.MaxDegree(), 1), Neighbours: p.Graph.Neighbours, Option: func(name string, fallback int) int {
		delete(unused, name)
		if v, ok := given[name]; ok {
			return v
		}
		return fallback
	}})
	if err != nil {
		p.Fail(n, "%v", err)
		return
	}
	p.Program = program
	for name, key := range unused {
		p.Fail(key, "the program %q has no option %q", p.ProgramName, name)
	}
	if _, hops := program.inner.(lab.Hopper); p.HopRate > 0 && !hops {
		p.Fail(hopRate, "the program %q does not hop", p.ProgramName)
	}
	if fields := p.Program.Fields(); len(fields) > len(lab.State{}) || len(slices.Compact(slices.Sorted(slices.Values(fields)))) < len(fields) {
		p.Fail(n, "the program's fields %q must differ, and number at most %d", fields, len(lab.State{}))
	}
	p.Rules = &rules.Set{
		Epsilon: p.Clocks.Epsilon, MaxDrift: max(0.001, 2*p.Clocks.Drift), MaxSilence: time.Hour, Refute: true,
		Edges: p.Graph.Edges(), Rules: []rules.Rule{{Name: "conflict", When: conflict}},
	}
	if problems := p.Rules.Rules[0].Problems(); problems != nil {
		p.Fail(n, "the program's Conflict is wrong: %s", strings.Join(problems, "; "))
	}
}

func (p *parser) skewStudy(n *node) {
	s := &SkewStudy{Processes: 500, Ticks: 100_000, Tick: 10 * time.Microsecond, Truth: 0.01}
	p.Skew = s
	p.Mapping(n, "skew_study", yamlfile.Keys{
		"processes": p.Int("processes", &s.Processes, 2, 5000),
		"ticks":     p.Int("ticks", &s.Ticks, 1000, 10_000_000),
		"tick":      p.time("tick", &s.Tick, time.Nanosecond),
		"truth":     p.Float("truth", &s.Truth, 0.0001, 0.5),
		"sends":     p.Float("sends", &s.Sends, 0, 0.1),
		"epsilons":  p.times("epsilons", &s.Epsilons, time.Microsecond),
		"delays":    p.times("delays", &s.Delays, time.Microsecond),
	})
}

func (p *parser) checkSkewStudy(n *node) {
	if p.HopRate == 0 || len(p.Faults) > 0 || p.Grid != nil {
		p.Fail(n, "a skew study needs a hop_rate, and takes no faults or sweep of towers")
	}
	s := p.Skew
	if turns := float64(s.Processes) * float64(s.Ticks); turns*s.Truth > maxWork || turns*s.Sends*float64(s.Processes) > 10*maxWork {
		p.Fail(n, "a trial would take too much memory: use fewer ticks, and more trials")
	}
	if s.Truth*float64(s.Ticks) < 50 {
		p.Fail(n, "each process would be true too seldom: use %.0f ticks or more", 50/s.Truth)
	}
}
