// Package oracle is a second, deliberately naive reading of what a verdict
// means, used to test the detector. It shares no logic with the detector: it
// tries every combination of intervals, orders events with vector clocks, and
// knows the true time of each event.
//
// Generate makes a Script from a seed, Script.Run turns it into an Execution,
// and Execution.Audit lists what is wrong with a sequence of verdicts.
package oracle

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

const (
	// Epsilon is the epsilon of every generated execution.
	Epsilon = int64(5 * time.Millisecond)
	// origin is the true time at which executions start.
	origin = int64(1790000000 * time.Second)
	ms     = int64(time.Millisecond)
)

// Bounds says what a process tells about its clock.
type Bounds uint8

// The kinds of bounds. Mixed gives each process one of the other three.
const (
	NoBounds Bounds = iota
	Offsets
	Measured
	Mixed
)

// Features selects what an execution contains.
type Features struct {
	Processes, Actions int
	Bounds             Bounds
	// Hub makes the topology a star, in place of a random graph.
	Hub bool
	// Wide adds two `pairs` rules and an `all` rule to the `neighbours` rule.
	Wide bool
	// Lists adds a list to each state, and three rules on it.
	Lists bool
	// Links adds rules with values on edges, at two hops, and between two groups.
	Links bool
	// Silent processes exchange no stamps and give no HLC.
	Silent bool
	// Unsteady clocks repeat readings and step, always within epsilon.
	Unsteady bool
	// Restarts adds new incarnations and gaps, and Errors adds states on which
	// the rules cannot be evaluated.
	Restarts, Errors bool
	// Ends makes each incarnation that has a successor end with `last`.
	Ends bool
	// Churn makes restarts frequent, and gives states time to be judged between them.
	Churn bool
	// Lost ends some incarnations with events that are sent on but never saved.
	Lost bool
	// Coarse bounds are true, but often too wide to confirm epsilon.
	Coarse bool
	// Slow bounds are all too wide to confirm epsilon. With Slow or Delays, the first
	// process's are now and then far wider.
	Slow, Delays bool
	// BadClock puts the first process's clock beyond epsilon for a while. With Frozen,
	// that begins with a pause in which its clocks stand still, and not with a step.
	BadClock, Frozen bool
	Fault            Fault
	Change           Change
	// Untimed stamps have their times only if they are early, as the SDK's have.
	Untimed bool
	// Busy makes the last process, which only relays, have most of the events, so that chains through it are long.
	Busy bool
	// Dragged starts some processes' HLCs hours ahead, as a clock that was once so fast leaves them.
	Dragged bool
	// Outage leaves measured clocks with open-ended and carried bounds for a while.
	Outage   bool
	NoRefute bool
}

// Channel values with a special meaning.
const (
	noState   = 0
	noChannel = -1
)

// action is one event of a script, before it has a number or an HLC. Any subset
// of a script's actions is a valid script, which is what lets failures shrink.
type action struct {
	id, process int
	// at is the true time, and skew the clock's reading minus it.
	at, skew int64
	// below and above widen the skew into the bounds that are reported. delay adds
	// to below, unless the previous bounds had one.
	below, above, delay   int64
	channel               int
	heard                 []message
	restart, gap, rebound bool
	// frozen says that the clock has lost time without a step.
	// slewed says the same of one that has moved a little. denied is the fault's share of skew.
	frozen, slewed bool
	denied         int64
	// drag is how far ahead of true time its HLC is at least.
	drag int64
	// lost says that neither this event nor the rest of its incarnation is saved.
	lost bool
}

// message names the action after which it was sent.
type message struct {
	from int
	full bool
}

// Script describes an execution.
type Script struct {
	Features
	edges   [][2]int
	bounds  []Bounds
	actions []action
	// outage is the true time for which no node is up.
	outage event.Range
	eras   []Era
}

// generator holds the choices that vary from seed to seed.
type generator struct {
	*rand.Rand
	Script
	channels       int
	pace, grain    int64
	talk, fullness float64
	skews          []int64
	inboxes        [][]message
	started        []bool
	badFrom, badTo int
	badBy          int64
	ramp           ramp
}

// Generate makes the script that a seed stands for.
func Generate(seed uint64, f Features) Script {
	g := generator{Rand: rand.New(rand.NewPCG(seed, 1)), Script: Script{Features: f}}
	g.choose()
	at := origin
	for id := range f.Actions {
		at += 1 + int64(g.ExpFloat64()*float64(g.pace))
		if g.chance(0.01) && !f.Busy {
			at += g.Int64N(6 * Epsilon)
		}
		if f.Frozen && id == g.badFrom {
			at -= g.badBy
		}
		if _, change, _ := g.around(); f.Change == Midway && id == change {
			g.eras[1].Since, at = at+3*Epsilon, at+6*Epsilon
		}
		g.actions = append(g.actions, g.act(id, at))
	}
	if f.Outage {
		first := pick(&g, 0, f.Actions/3)
		g.outage = event.Range{Lo: g.actions[first].at, Hi: g.actions[first+g.IntN(f.Actions-first)].at}
	}
	return g.Script
}

func (g *generator) chance(p float64) bool { return g.Float64() < p }

func pick[T any](g *generator, options ...T) T { return options[g.IntN(len(options))] }

func (g *generator) choose() {
	n := g.Processes
	g.channels = pick(g, 2, 3, 6)
	g.pace = pick(g, ms/2, 2*ms, 8*ms) / int64(n)
	g.talk, g.fullness = pick(g, 0.05, 0.3, 0.8), pick(g, 0, 0.5, 1)
	if g.Busy {
		g.pace /= 100
	}
	if g.Churn {
		g.pace = 8 * ms / int64(n)
	}
	g.grain = 1
	if g.Unsteady && g.Bounds < Measured {
		g.grain = pick(g, 1, ms/2)
	}
	g.inboxes, g.started = make([][]message, n), make([]bool, n)
	for p := range n {
		g.skews = append(g.skews, g.goodSkew())
		g.bounds = append(g.bounds, g.Bounds)
		if g.Bounds == Mixed {
			g.bounds[p] = pick(g, NoBounds, Offsets, Measured)
		}
		// Unless there are only two, no rule names the last process: it relays.
		for q := range p {
			if p == 1 || p < n-1 && (g.Hub && q == 0 || !g.Hub && g.chance(0.6)) {
				g.edges = append(g.edges, [2]int{q, p})
			}
		}
	}
	if g.BadClock {
		g.badFrom = g.Actions/5 + g.IntN(g.Actions/5)
		g.badTo = g.badFrom + 1 + g.IntN(g.Actions/4)
		g.badBy = pick[int64](g, -1, 1) * pick(g, 2*Epsilon+ms, 13*Epsilon, int64(time.Second), int64(8*time.Hour))
	}
	if g.BadClock && g.Slow || g.Frozen {
		// Any less could hide in the bounds.
		g.badBy = pick[int64](g, -1, 1) * pick(g, 4*Epsilon, 7*Epsilon, int64(time.Second))
	}
	if g.Frozen {
		g.badBy = min(g.badBy, -g.badBy)
	}
	g.chooseFault()
	g.chooseEras()
}

// goodSkew leaves room for rounding and bounds within half of epsilon.
func (g *generator) goodSkew() int64 { return g.Int64N(7*ms/2) - 3*ms/2 }

func (g *generator) act(id int, at int64) action {
	p := g.IntN(g.Processes)
	if id < g.Processes {
		p = id
	} else if first, _, end := g.around(); g.Change == Midway && first <= id && id < end {
		p = id % g.Processes
	} else if g.Hub && g.chance(0.3) {
		p = 0
	} else if g.Busy && g.chance(0.95) {
		p = g.Processes - 1
	}
	a := action{id: id, process: p, at: at, rebound: g.chance(0.2)}
	if g.Dragged && !g.started[p] && g.chance(0.5) {
		a.drag = int64(8 * time.Hour)
	}
	g.readClock(&a)
	if !g.started[p] || g.chance(0.6) {
		a.channel = 1 + g.IntN(g.channels)
	}
	if g.started[p] {
		a.restart = g.Restarts && g.chance(0.03) || g.Churn && g.chance(0.15)
		a.gap = g.Restarts && g.chance(0.03)
		a.lost = g.Lost && g.chance(4/float64(g.Actions)) && (g.Restarts || p == g.Processes-1)
		if g.Errors && g.chance(0.03) {
			a.channel = noChannel
		}
	}
	g.started[p] = true
	if !g.Silent && (!g.Busy || p < g.Processes-1 || g.chance(0.02)) {
		g.exchange(&a)
	}
	return a
}

func (g *generator) readClock(a *action) {
	if g.Unsteady && g.chance(0.15) {
		g.skews[a.process] = g.goodSkew()
	}
	a.skew = (a.at+g.skews[a.process]*g.spread(a.id))/g.grain*g.grain - a.at
	slack := pick(g, 1, ms/20, ms/2)
	if g.Coarse && g.chance(0.3) {
		slack = pick(g, Epsilon/2, Epsilon, 10*Epsilon)
	}
	a.below, a.above = g.Int64N(slack), g.Int64N(slack)
	if g.Slow {
		a.below, a.above = 3*ms/2+g.Int64N(2*ms), 3*ms/2+g.Int64N(2*ms)
		a.rebound = g.chance(0.7)
	}
	if (g.Slow || g.Delays) && a.process == 0 && g.chance(0.2) {
		a.delay = g.Int64N(10 * Epsilon)
	}
	g.spoil(a)
}

// exchange delivers some waiting messages, in any order, and sends new ones.
func (g *generator) exchange(a *action) {
	g.inboxes[a.process] = slices.DeleteFunc(g.inboxes[a.process], func(m message) bool {
		arrived := g.chance(0.7)
		if arrived {
			a.heard = append(a.heard, m)
		}
		return arrived
	})
	for q := range g.inboxes {
		if last := g.Processes - 1; g.Busy && q < last && a.process < last {
			continue
		}
		if q != a.process && g.chance(g.talk*min(1, 4/float64(g.Processes))) {
			g.inboxes[q] = append(g.inboxes[q], message{a.id, g.chance(g.fullness)})
		}
	}
}

// Shrink returns a script with as few actions and messages as still fail.
func (s Script) Shrink(fails func(Script) bool) Script {
	try := func(actions []action) {
		smaller := s
		if smaller.actions = actions; fails(smaller) {
			s = smaller
		}
	}
	for size := len(s.actions) / 2; size > 0; size = size * 2 / 3 {
		for end := len(s.actions); end-size >= s.Processes; end -= size {
			try(slices.Delete(slices.Clone(s.actions), end-size, end))
		}
	}
	for i := range s.actions {
		for j := range slices.Backward(s.actions[i].heard) {
			actions := slices.Clone(s.actions)
			actions[i].heard = slices.Delete(slices.Clone(actions[i].heard), j, j+1)
			try(actions)
		}
	}
	return s
}
