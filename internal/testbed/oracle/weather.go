package oracle

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

const (
	// Origin is the true time at which a Day starts.
	Origin = origin
	second = int64(time.Second)
	// Mishaps begin within stormy. All is steady from calm on, and processes go on until dusk.
	stormy, calm, dusk = 4 * second, 7 * second, 19 * second
	// slewTakes is how long a slew lasts, and stepsApart the time between repeated steps.
	slewTakes, stepsApart = second, 150 * ms
	references            = 3
)

// MishapKind says what befalls a process, a node or the rules.
type MishapKind string

// Size is by how much a clock moves, or a delay.
const (
	Offset MishapKind = "offset"
	Step   MishapKind = "step"
	Slew   MishapKind = "slew"
	// Freeze stops the process with both its clocks.
	Freeze MishapKind = "freeze"
	// PathUp and PathDown set the delay to and from the node, and Stall holds up one request.
	PathUp   MishapKind = "path-up"
	PathDown MishapKind = "path-down"
	Stall    MishapKind = "stall"
	// Crash and Close are followed by a new incarnation, Size later, which has its own Manner.
	Crash MishapKind = "crash"
	Close MishapKind = "close"
	// These befall a node's wall clock. A drift's Size is what it gains each second.
	NodeOffset MishapKind = "node-offset"
	NodeDrift  MishapKind = "node-drift"
	NodeStep   MishapKind = "node-step"
	// NewReference is a restart of the node that measures.
	NewReference MishapKind = "new-reference"
	// Outage leaves all cued senders without a node for Size.
	Outage MishapKind = "outage"
	// Amend asks for rules that mean the same, to apply Size later.
	Amend MishapKind = "amend"
)

// Manner is what an incarnation tells about its clock.
type Manner struct {
	Measured, Offsets, Steps bool
	// Lies says that its offsets stay at zero whatever the clock does.
	Lies bool
	// Warm says that it has had an answer before its first event.
	Warm bool
}

// Mishap is one thing that happens, at a true time from the origin.
type Mishap struct {
	Kind     MishapKind
	Who      int
	At, Size int64
	Manner   Manner
}

// Climate selects the mishaps that may be drawn, besides those of paths, restarts and rules.
type Climate struct {
	BadClocks, BadNodes bool
	// Measured has every frame measured, and no offsets.
	Measured bool
	// Cued becomes that of the Weather.
	Cued bool
}

// Weather describes an execution of some seconds. Unlike in a Script, every process and node draws
// its own mishaps, every frame has an arrival, and bounds come from the nodes' real measuring code.
// Any subset of the mishaps is valid, and leaves the others as they were.
type Weather struct {
	Seed uint64
	// Manners has those of the actors' first incarnations.
	Manners []Manner
	// Bystanders have perfect clocks and match nobody. They only make the groups large.
	Bystanders int
	// Talk is the chance that an event follows a message.
	Talk    float64
	Pattern bool
	// Cued has the actors send as the SDK does on a path with jitter, and not over HTTP. They must all be measured.
	Cued    bool
	Mishaps []Mishap
	// Shift is added to every node's wall clock.
	Shift int64
}

type forecaster struct {
	generator
	Climate
	Weather
}

// Forecast draws the weather that a seed stands for.
func Forecast(seed uint64, c Climate) Weather {
	f := &forecaster{generator: generator{Rand: rand.New(rand.NewPCG(seed, 6))}, Climate: c, Weather: Weather{Seed: seed, Cued: c.Cued}}
	g := &f.generator
	// A `pairs` group is large above 16, and an `all` group above 64.
	actors := 2 + g.IntN(2)
	f.Bystanders = max(pick(g, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 16, 17, 17, 18, 64, 65)-actors, 0)
	f.Talk, f.Pattern = pick(g, 0, 0, 0.05, 0.5), g.chance(0.5)
	for p := range actors {
		f.Manners = append(f.Manners, f.manner())
		f.some(f.path, p)
		if f.some(f.restart, p); c.BadClocks {
			f.some(f.clock, p)
		}
	}
	if c.BadNodes {
		f.some(f.nodes, 0)
	}
	if g.chance(0.1) && !c.Measured {
		f.add(NewReference, 0, f.when(), 0)
	}
	f.some(func(int) { f.add(Amend, 0, f.when(), pick(g, 0, 300*ms, 2*second, 3600*second)) }, 0)
	slices.SortStableFunc(f.Mishaps, func(a, b Mishap) int { return int(a.At - b.At) })
	return f.Weather
}

func (f *forecaster) some(draw func(who int), who int) {
	for range pick(&f.generator, 0, 0, 1, 1, 2) {
		draw(who)
	}
}

func (f *forecaster) when() int64 { return 200*ms + f.Int64N(stormy-200*ms) }

func (f *forecaster) add(kind MishapKind, who int, at, size int64) {
	f.Mishaps = append(f.Mishaps, Mishap{Kind: kind, Who: who, At: at, Size: size})
}

func (f *forecaster) manner() Manner {
	m := Manner{Measured: f.chance(0.5) || f.Measured, Offsets: f.chance(0.3) && !f.Measured, Warm: f.chance(0.7) || f.Measured}
	m.Steps, m.Lies = f.chance(0.5) || m.Measured, f.chance(0.4) && m.Offsets && f.BadClocks
	return m
}

func (f *forecaster) path(p int) {
	g := &f.generator
	if g.chance(0.3) {
		f.add(Stall, p, f.when(), pick(g, 8*ms, 60*ms, 1500*ms))
		return
	}
	at, delay := pick(g, 0, f.when()), pick(g, 0, 3*ms, 12*ms, 40*ms)
	for _, way := range pick(g, []MishapKind{PathUp}, []MishapKind{PathDown}, []MishapKind{PathUp, PathDown}) {
		f.add(way, p, at, delay)
	}
}

func (f *forecaster) restart(p int) {
	g := &f.generator
	f.Mishaps = append(f.Mishaps, Mishap{pick(g, Crash, Close), p, f.when(), pick(g, 0, 20*ms, 400*ms), f.manner()})
}

func (f *forecaster) clock(p int) {
	g := &f.generator
	at, size := f.when(), pick[int64](g, -1, 1)*pick(g, 4*Epsilon/5, 3*Epsilon, 10*Epsilon, 400*ms, 3*second, 3600*second)
	switch kind := pick(g, Offset, Step, Step, Slew, Freeze, "steps"); kind {
	case Offset:
		f.add(kind, p, 0, size)
	case Slew:
		size = min(max(size, -400*ms), 400*ms)
		f.add(kind, p, at, size)
	case Freeze:
		size = max(min(size, -size), -1200*ms)
		f.add(kind, p, at, size)
	case Step:
		f.add(kind, p, at, size)
	default:
		each, n := min(max(size, -4*Epsilon/5), 4*Epsilon/5), 2+g.Int64N(6)
		for i := range n {
			f.add(Step, p, at+i*stepsApart, each)
		}
		size = n * each
	}
	if g.chance(0.5) {
		f.add(Step, p, at+pick(g, 1300*ms, 2500*ms), -size)
	}
}

// nodes has the same befall one node, most or all.
func (f *forecaster) nodes(int) {
	g := &f.generator
	kind, at, sign := pick(g, NodeOffset, NodeDrift, NodeStep), f.when(), pick[int64](g, -1, 1)
	size := sign * pick(g, 3*ms, 50*ms, 3*second, 3600*second)
	switch kind {
	case NodeOffset:
		at = 0
	case NodeDrift:
		size = sign * pick(g, ms/20, ms/2)
	default:
	}
	for _, node := range g.Perm(references)[:1+g.IntN(references)] {
		f.add(kind, node, at, size)
	}
}

// moved returns how far a mishap has moved its clock by a time from the origin.
func (m *Mishap) moved(t int64) int64 {
	switch since := t - m.At; {
	case since < 0 && m.At > 0:
		return 0
	case m.Kind == Slew:
		return m.Size * min(since, slewTakes) / slewTakes
	case m.Kind == Freeze:
		return max(m.Size, -since)
	case m.Kind == NodeDrift:
		return m.Size * since / second
	default:
		return m.Size
	}
}

// of yields the mishaps of some kinds that befall a process or node.
func (w *Weather) of(who int, kinds ...MishapKind) func(func(*Mishap) bool) {
	return func(yield func(*Mishap) bool) {
		for i := range w.Mishaps {
			if m := &w.Mishaps[i]; m.Who == who && slices.Contains(kinds, m.Kind) && !yield(m) {
				return
			}
		}
	}
}

func (w *Weather) moved(who int, t int64, kinds ...MishapKind) (by int64) {
	for m := range w.of(who, kinds...) {
		by += m.moved(t - origin)
	}
	return by
}

// ClusterTime is the median of the nodes' wall clocks at a true time, unless it is slewing back to that.
// A step counts from when the nodes take it to have lasted.
func (w *Weather) ClusterTime(t int64) int64 {
	cluster := w.medianWall(t)
	for _, m := range w.Mishaps {
		if before := origin + m.At - 1; m.Kind == NodeStep && m.Size < 0 && before < t {
			cluster = max(cluster, w.medianWall(before)+t-before-(t-before)/slewParts)
		}
	}
	return cluster
}

// The cluster's time loses one part in slewParts while it is ahead of the wall clocks.
const slewParts = 12

// slewed returns how much the cluster's time lost between two true times, by waiting for wall clocks that were set back.
func (w *Weather) slewed(from, to int64) int64 {
	if !slices.ContainsFunc(w.Mishaps, func(m Mishap) bool { return m.Kind == NodeStep && m.Size < 0 }) {
		return 0
	}
	return to - from - (w.ClusterTime(to) - w.ClusterTime(from))
}

func (w *Weather) medianWall(t int64) int64 {
	var errors [references]int64
	for node := range errors {
		errors[node] = w.moved(node, t, NodeOffset, NodeDrift, NodeStep)
	}
	slices.Sort(errors[:])
	return t + errors[references/2] + w.Shift
}

// Shrink returns the weather with as few mishaps, bystanders and messages as still fail.
func (w Weather) Shrink(fails func(Weather) bool) Weather {
	try := func(change func(*Weather)) {
		simpler := w
		if change(&simpler); fails(simpler) {
			w = simpler
		}
	}
	for range 2 {
		try(func(w *Weather) { w.Bystanders = 0 })
		try(func(w *Weather) { w.Talk = 0 })
		for i := range slices.Backward(w.Mishaps) {
			try(func(w *Weather) { w.Mishaps = slices.Delete(slices.Clone(w.Mishaps), i, i+1) })
		}
	}
	return w
}

func (m Manner) String() string {
	var words []string
	for i, has := range []bool{m.Measured, m.Offsets, m.Steps, m.Lies, m.Warm && m.Measured} {
		if has {
			words = append(words, []string{"measured", "offsets", "steps", "lies", "warm"}[i])
		}
	}
	return "{" + strings.Join(words, " ") + "}"
}

func (w Weather) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%v, %d bystanders, talk %v, pattern %t\n", w.Manners, w.Bystanders, w.Talk, w.Pattern)
	for _, m := range w.Mishaps {
		if fmt.Fprintf(&b, "at %s: %s of %d, %v", show(origin+m.At), m.Kind, m.Who, time.Duration(m.Size)); m.Kind == Crash || m.Kind == Close {
			fmt.Fprint(&b, ", then ", m.Manner)
		}
		b.WriteByte('\n')
	}
	return b.String()
}
