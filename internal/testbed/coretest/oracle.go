package coretest

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

var (
	seeds     = flag.Uint64("seeds", 40, "executions to try for each property and world")
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	tally     = flag.Bool("tally", false, "count the failing seeds by kind, and do not stop at the first")
)

// Main runs a package's tests with a smaller sample of seeds, unless -seeds or SKEWMON_ALL_SEEDS asks for more.
func Main(m *testing.M, sample, short uint64) {
	given := false
	flag.Parse()
	flag.Visit(func(f *flag.Flag) { given = given || f.Name == "seeds" })
	switch {
	case given:
	case os.Getenv("SKEWMON_ALL_SEEDS") != "":
		*seeds = 10 * sample
	case testing.Short():
		*seeds = short
	default:
		*seeds = sample
	}
	m.Run()
}

// FirstSeed is the one that -seed gives.
func FirstSeed() uint64 { return *firstSeed }

// World is a kind of generated execution.
type World struct {
	Name string
	oracle.Features
}

// GoodWorlds have good clocks. Package oracle's tests play some rarer ones.
var GoodWorlds = []World{
	{"declared", oracle.Features{}},
	{"silent", oracle.Features{Silent: true, Bounds: oracle.Offsets}},
	{"offsets", oracle.Features{Bounds: oracle.Offsets}},
	{"measured", oracle.Features{Bounds: oracle.Measured}},
	{"mixed", oracle.Features{Bounds: oracle.Mixed}},
	{"textbook", oracle.Features{Bounds: oracle.Offsets, NoRefute: true}},
	{"hub", oracle.Features{Hub: true, Processes: 14, Actions: 300, Bounds: oracle.Measured}},
	{"unsteady", oracle.Features{Unsteady: true}},
	{"unsteady-offsets", oracle.Features{Unsteady: true, Bounds: oracle.Offsets}},
	{"unsteady-measured", oracle.Features{Unsteady: true, Bounds: oracle.Measured}},
	{"restarts", oracle.Features{Restarts: true}},
	{"ends", oracle.Features{Restarts: true, Ends: true, Wide: true}},
	{"ends-measured", oracle.Features{Restarts: true, Ends: true, Wide: true, Bounds: oracle.Measured}},
	{"errors", oracle.Features{Errors: true, Wide: true}},
	{"lost-relay", oracle.Features{Lost: true}},
	{"lost-tails", oracle.Features{Lost: true, Restarts: true, Bounds: oracle.Offsets}},
	{"wide", oracle.Features{Wide: true}},
	{"wide-restarts", oracle.Features{Wide: true, Restarts: true}},
	{"wide-measured", oracle.Features{Wide: true, Bounds: oracle.Measured}},
	{"outage", oracle.Features{Wide: true, Bounds: oracle.Measured, Outage: true, Restarts: true}},
	{"slow", oracle.Features{Wide: true, Bounds: oracle.Measured, Slow: true, Restarts: true}},
	{"lists", oracle.Features{Lists: true, Bounds: oracle.Offsets}},
	{"links", oracle.Features{Links: true, Bounds: oracle.Offsets}},
	{"dragged", oracle.Features{Dragged: true, Wide: true, Bounds: oracle.Measured}},
	{"everything", oracle.Features{Wide: true, Bounds: oracle.Mixed, Unsteady: true, Restarts: true, Errors: true, Lost: true}},
	{"long", oracle.Features{Actions: 4000, Processes: 4, Bounds: oracle.Offsets}},
}

// BadWorlds have bad clocks that their own bounds show. Package clock plays the other faults.
var BadWorlds = []World{
	{"bad-offsets", oracle.Features{BadClock: true, Bounds: oracle.Offsets, Wide: true}},
	{"bad-measured", oracle.Features{BadClock: true, Bounds: oracle.Measured, Wide: true}},
	{"bad-restarts", oracle.Features{BadClock: true, Bounds: oracle.Measured, Restarts: true, Lost: true}},
	{"coarse-offsets", oracle.Features{Coarse: true, Bounds: oracle.Offsets, Wide: true}},
}

// Delivery says how saved events reach the judge.
type Delivery struct {
	Seed uint64
	// Batch is the mean number of events in a frame, and Burst that of the frames which one process delivers in a row.
	Batch, Burst int
	// Tick is the time that passes after each frame.
	Tick time.Duration
	// Restore is how many frames come between two restores, or 0.
	Restore int
	// Count, if set, is the only rule.
	Count *oracle.Count
	// Lasting, if set, gives every rule a `for`.
	Lasting *oracle.Lasting
	Config  core.Config
}

// Draw generates an execution and its delivery.
func Draw(seed uint64, f oracle.Features) (oracle.Script, Delivery) {
	rng := rand.New(rand.NewPCG(seed, 4))
	if f.Processes == 0 {
		f.Processes, f.Actions = 2+rng.IntN(5), 30+rng.IntN(120)
	}
	return oracle.Generate(seed, f), Delivery{
		Seed:   seed,
		Batch:  []int{1, 3, 40}[rng.IntN(3)],
		Burst:  []int{0, 1, 10, 1000}[rng.IntN(4)],
		Tick:   []time.Duration{0, 100 * time.Microsecond}[rng.IntN(2)],
		Config: core.Config{PageEvents: []int{1, 7, 256}[rng.IntN(3)]},
	}
}

// Frames cuts the saved events into frames, in their order of arrival. Many are key frames, so that pages are short.
func (d Delivery) Frames(x *oracle.Execution) (frames []event.Frame) {
	type open struct {
		event.Encoder
		stream   event.Stream
		measured event.Measurement
	}
	rng, current := rand.New(rand.NewPCG(d.Seed, 2)), map[string]*open{}
	cut := func(o *open) {
		if o != nil && o.Len() > 0 {
			frames = append(frames, o.Cut(nil))
			if frames[len(frames)-1].Measured = o.measured; rng.IntN(2) == 0 {
				o.Rekey()
			}
		}
	}
	for _, e := range x.Events {
		if !e.Saved {
			continue
		}
		o := current[e.Process]
		if o != nil && (o.stream != e.Stream || o.measured != e.Measured || e.Step != 0 || o.Full()) {
			cut(o)
		}
		if o == nil || o.stream != e.Stream {
			o = &open{stream: e.Stream}
			current[e.Process] = o
		}
		o.measured = e.Measured
		if o.Add(&e.Event); rng.IntN(d.Batch) == 0 {
			cut(o)
		}
	}
	for _, process := range slices.Sorted(maps.Keys(current)) {
		cut(current[process])
	}
	if d.Burst == 0 {
		return frames
	}
	var mixed []event.Frame
	for len(frames) > 0 {
		process, left := frames[rng.IntN(len(frames))].Process, 1+rng.IntN(2*d.Burst)
		frames = slices.DeleteFunc(frames, func(f event.Frame) bool {
			if f.Process != process || left == 0 {
				return false
			}
			mixed, left = append(mixed, f), left-1
			return true
		})
	}
	return mixed
}

// RulesOf returns those of an execution's era.
func (d Delivery) RulesOf(x *oracle.Execution, era oracle.Era) string {
	if d.Count != nil {
		return string(d.Lasting.Rewrite(d.Count.RulesOf(x, era)))
	}
	return string(d.Lasting.Rewrite(x.RulesOf(era)))
}

// Judge returns the verdicts of an execution.
func (d Delivery) Judge(t *testing.T, x *oracle.Execution) []verdict.Verdict {
	r := NewRig(t, d.RulesOf(x, x.Eras[0]), d.Config)
	for _, era := range x.Eras[1:] {
		r.SetRules(d.RulesOf(x, era), era.Since)
	}
	for i, f := range d.Frames(x) {
		r.Save(f)
		if r.Tick(d.Tick); d.Restore > 0 && i%d.Restore == 0 {
			r.Restore()
		}
	}
	return r.Finish()
}

// Property returns what is wrong with the verdicts of an execution, and those verdicts.
type Property func(t *testing.T, x *oracle.Execution, d Delivery) ([]oracle.Finding, []verdict.Verdict)

// ForAll tries a property on many seeds, and shrinks the first that fails.
func ForAll(t *testing.T, worlds []World, holds Property) {
	for _, w := range worlds {
		t.Run(w.Name, func(t *testing.T) {
			t.Parallel()
			count, kinds := *seeds, map[string][]uint64{}
			if w.Actions > 1000 {
				count = count/30 + 1
			}
			for seed := *firstSeed; seed < *firstSeed+count; seed++ {
				script, d := Draw(seed, w.Features)
				findings, _ := holds(t, script.Run(), d)
				if len(findings) > 0 && !*tally {
					t.Fatalf("seed %d: %s", seed, shrink(t, script, d, holds, findings[0].Kind))
				}
				for _, f := range findings {
					kinds[f.Kind] = slices.Compact(append(kinds[f.Kind], seed))
				}
			}
			for kind, failed := range kinds {
				t.Errorf("%s: %d of %d, first %d", kind, len(failed), count, failed[0])
			}
		})
	}
}

// ForSeeds runs a test for each seed that ForAll would try.
func ForSeeds(t *testing.T, test func(t *testing.T, seed uint64)) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

func shrink(t *testing.T, script oracle.Script, d Delivery, holds Property, kind string) string {
	sameKind := func(f oracle.Finding) bool { return f.Kind == kind }
	x := script.Shrink(func(s oracle.Script) bool {
		findings, _ := holds(t, s.Run(), d)
		return slices.ContainsFunc(findings, sameKind)
	}).Run()
	findings, verdicts := holds(t, x, d)
	finding := findings[slices.IndexFunc(findings, sameKind)]
	var text strings.Builder
	fmt.Fprintf(&text, "%v\nbatch %d, burst %d, tick %v, count %+v\n%s", finding, d.Batch, d.Burst, d.Tick, d.Count, x)
	for _, v := range verdicts {
		if Concerns(finding, v) {
			fmt.Fprintln(&text, "=>", oracle.Describe(v))
		}
	}
	return text.String()
}

// Concerns reports whether a verdict is of a finding's predicate.
func Concerns(f oracle.Finding, v verdict.Verdict) bool {
	rule, processes, _ := strings.Cut(f.Predicate, " ")
	return strings.HasPrefix(v.Rule, rule) && strings.Contains(strings.Join(slices.Sorted(slices.Values(v.Processes)), ","), processes)
}

// PairViolations lists the violations of pair rules with their certainty. A wider rule may choose its witnesses.
func PairViolations(verdicts []verdict.Verdict) (list []string) {
	for _, v := range verdicts {
		if v.Status == verdict.Violated && v.Rule != "busy" {
			list = append(list, fmt.Sprintf("%s [%s] proven=%t", v.Rule, oracle.Cited(v), v.Proven))
		}
	}
	slices.Sort(list)
	return list
}

// Agrees is the property that the oracle finds no fault.
func Agrees(t *testing.T, x *oracle.Execution, d Delivery) ([]oracle.Finding, []verdict.Verdict) {
	verdicts, late := d.Judge(t, x), d.Tick > 100*time.Microsecond
	// A member may return after its time was published as a gap.
	x.Doubting, x.Sealed = true, late && x.Ends
	return d.Audit(x, verdicts, late), verdicts
}

// Audit has the oracle of its kind of rule check the verdicts.
func (d Delivery) Audit(x *oracle.Execution, verdicts []verdict.Verdict, late bool) []oracle.Finding {
	switch {
	case d.Lasting != nil:
		return d.Lasting.Audit(x, verdicts, late)
	case d.Count != nil:
		return d.Count.Audit(x, verdicts, late)
	}
	return x.Audit(verdicts, late)
}

// CountWorlds serve counts and sums.
var CountWorlds = []World{
	{"declared", oracle.Features{}},
	{"offsets", oracle.Features{Bounds: oracle.Offsets}},
	{"measured", oracle.Features{Bounds: oracle.Measured, Restarts: true, Errors: true}},
}

// Counting returns a delivery whose only rule is a count or a sum over listed members.
func Counting(x *oracle.Execution, d Delivery) Delivery {
	d.Count = oracle.DrawCount(d.Seed, x.Processes)
	d.Count.Pattern, d.Count.Sized = false, false
	return d
}
