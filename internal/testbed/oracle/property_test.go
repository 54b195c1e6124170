package oracle_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/testload"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

var (
	seeds     = flag.Uint64("seeds", testload.Seeds(60), "executions to try for each property and world")
	firstSeed = flag.Uint64("seed", 1, "the first seed")
)

// world is a family of executions.
type world struct {
	name string
	oracle.Features
}

var goodWorlds = []world{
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
	{"ends-churn", oracle.Features{Processes: 3, Actions: 200, Restarts: true, Ends: true, Churn: true, Wide: true}},
	{"errors", oracle.Features{Errors: true, Wide: true}},
	{"lost-relay", oracle.Features{Lost: true}},
	{"lost-tails", oracle.Features{Lost: true, Restarts: true, Bounds: oracle.Offsets}},
	{"wide", oracle.Features{Wide: true}},
	{"wide-restarts", oracle.Features{Wide: true, Restarts: true}},
	{"wide-measured", oracle.Features{Wide: true, Bounds: oracle.Measured}},
	{"outage", oracle.Features{Wide: true, Bounds: oracle.Measured, Outage: true, Restarts: true}},
	{"slow", oracle.Features{Wide: true, Bounds: oracle.Measured, Slow: true, Restarts: true}},
	{"everything", oracle.Features{Wide: true, Bounds: oracle.Mixed, Unsteady: true, Restarts: true, Errors: true, Lost: true}},
	{"change-tomorrow", oracle.Features{Change: oracle.Tomorrow, Unsteady: true, Wide: true, Bounds: oracle.Mixed}},
	{"change-midway", oracle.Features{Change: oracle.Midway, Wide: true}},
	{"change-midway-measured", oracle.Features{Change: oracle.Midway, Wide: true, Bounds: oracle.Measured}},
	{"change-midway-dragged", oracle.Features{Change: oracle.Midway, Dragged: true, Wide: true}},
	{"long", oracle.Features{Actions: 4000, Processes: 4, Bounds: oracle.Offsets}},
	{"long-wide", oracle.Features{Actions: 2500, Processes: 4, Wide: true}},
	{"long-wide-measured", oracle.Features{Actions: 2500, Processes: 4, Wide: true, Bounds: oracle.Measured, Restarts: true}},
}

var badWorlds = []world{
	{"bad-offsets", oracle.Features{BadClock: true, Bounds: oracle.Offsets, Wide: true}},
	{"bad-measured", oracle.Features{BadClock: true, Bounds: oracle.Measured, Wide: true}},
	{"bad-outage", oracle.Features{BadClock: true, Bounds: oracle.Measured, Outage: true, Wide: true}},
	{"bad-restarts", oracle.Features{BadClock: true, Bounds: oracle.Measured, Restarts: true, Lost: true}},
	{"bad-ends", oracle.Features{BadClock: true, Bounds: oracle.Measured, Restarts: true, Ends: true, Wide: true}},
	{"bad-delays", oracle.Features{Processes: 3, Actions: 240, BadClock: true, Delays: true, Bounds: oracle.Measured, Restarts: true, Wide: true}},
	{"bad-slow", oracle.Features{BadClock: true, Slow: true, Bounds: oracle.Measured, Wide: true}},
	{"bad-slow-outage", oracle.Features{BadClock: true, Slow: true, Bounds: oracle.Measured, Outage: true, Restarts: true, Wide: true}},
	{"frozen", oracle.Features{BadClock: true, Frozen: true, Bounds: oracle.Measured, Wide: true}},
	{"frozen-slow", oracle.Features{Processes: 3, Actions: 240, BadClock: true, Frozen: true, Slow: true, Bounds: oracle.Measured, Wide: true}},
	{"slews", oracle.Features{Processes: 3, Actions: 300, BadClock: true, Fault: oracle.Slews, Bounds: oracle.Measured, Wide: true}},
	{"slews-slow", oracle.Features{Processes: 3, Actions: 300, BadClock: true, Fault: oracle.Slews, Slow: true, Bounds: oracle.Measured, Wide: true}},
	{"reported-step", oracle.Features{BadClock: true, Fault: oracle.Reports, Wide: true}},
	{"reported-step-change", oracle.Features{BadClock: true, Fault: oracle.Reports, Change: oracle.Tomorrow, Wide: true}},
	{"leaps", oracle.Features{BadClock: true, Fault: oracle.Leaps, Wide: true}},
	{"feigns", oracle.Features{BadClock: true, Fault: oracle.Feigns, Bounds: oracle.Offsets, Wide: true}},
	{"hedges", oracle.Features{BadClock: true, Fault: oracle.Hedges, Bounds: oracle.Offsets, Wide: true}},
	{"denies", oracle.Features{BadClock: true, Fault: oracle.Denies, Slow: true, Bounds: oracle.Measured, Wide: true}},
	{"offside", oracle.Features{BadClock: true, Fault: oracle.Offside, Wide: true}},
	{"offside-untimed", oracle.Features{BadClock: true, Fault: oracle.Offside, Untimed: true, Wide: true}},
	{"offside-dragged", oracle.Features{BadClock: true, Fault: oracle.Offside, Untimed: true, Dragged: true, Wide: true}},
	{"offside-busy", oracle.Features{Processes: 4, Actions: 1000, BadClock: true, Fault: oracle.Offside, Busy: true, Dragged: true}},
	{"coarse-offsets", oracle.Features{Coarse: true, Bounds: oracle.Offsets, Wide: true}},
	{"coarse-measured", oracle.Features{Coarse: true, Bounds: oracle.Measured, Wide: true}},
}

// Without bounds, a forward step looks like idleness until the clock comes back,
// and a false offset counts until the message that contradicts it is saved. So what
// is published by then depends on the order of arrival.
var unboundedBadWorlds = []world{
	{"bad-declared", oracle.Features{BadClock: true}},
	{"boasts", oracle.Features{Fault: oracle.Boasts, Bounds: oracle.Offsets, Wide: true}},
}

// failedInWorld has the early seeds that once found a bug. Every property plays them, however few others it does.
var failedInWorld = map[string][]uint64{"hub": {9}, "change-midway": {9}, "reported-step": {9}, "wide-restarts": {12}, "leaps": {25}, "bad-declared": {32}, "ends-churn": {40}}

// seedsToPlay returns count seeds from the first on. A run from seed 1 adds those that once failed.
func seedsToPlay(count uint64, onceFailed []uint64) (list []uint64) {
	for i := range count {
		list = append(list, *firstSeed+i)
	}
	for _, seed := range onceFailed {
		if *firstSeed == 1 && seed > count && !testing.Short() {
			list = append(list, seed)
		}
	}
	return list
}

// property returns what is wrong, and the verdicts that show it.
type property func(x *oracle.Execution, d delivery) ([]oracle.Finding, []verdict.Verdict)

// forAll tries the property on many seeds, and shrinks the first that fails.
func forAll(t *testing.T, worlds []world, holds property) {
	t.Helper()
	forSeeds(t, *seeds, worlds, holds)
}

func forSeeds(t *testing.T, seeds uint64, worlds []world, holds property) {
	t.Helper()
	for _, w := range worlds {
		t.Run(w.name, func(t *testing.T) {
			t.Parallel()
			count := seeds
			if testing.Short() {
				count = count/20 + 1
			}
			if w.Actions > 1000 {
				count = count/30 + 1
			}
			for _, seed := range seedsToPlay(count, failedInWorld[w.name]) {
				script, d := draw(seed, w.Features)
				if findings, _ := holds(script.Run(), d); len(findings) > 0 {
					t.Fatalf("replay with: go test ./internal/testbed/oracle -run '%s$' -seed %d -seeds 1\n%v\nwhich shrinks to %s",
						t.Name(), seed, findings[0], explain(script, d, holds, findings[0].Kind))
				}
			}
		})
	}
}

func draw(seed uint64, f oracle.Features) (oracle.Script, delivery) {
	rng := rand.New(rand.NewPCG(seed, 4))
	if f.Processes == 0 {
		f.Processes, f.Actions = 2+rng.IntN(5), 30+rng.IntN(120)
	}
	return oracle.Generate(seed, f), delivery{
		seed:  seed,
		batch: []int{1, 3, 40}[rng.IntN(3)],
		burst: []int{0, 1, 10, 1000}[rng.IntN(4)],
		tick:  []time.Duration{0, 100 * time.Microsecond}[rng.IntN(2)],
		live:  f.Ends && seed%2 == 1 || f.Churn,
	}
}

func explain(script oracle.Script, d delivery, holds property, kind string) string {
	sameKind := func(f oracle.Finding) bool { return f.Kind == kind }
	deadline := time.Now().Add(20 * time.Second)
	x := script.Shrink(func(s oracle.Script) bool {
		if time.Now().After(deadline) {
			return false
		}
		findings, _ := holds(s.Run(), d)
		return slices.ContainsFunc(findings, sameKind)
	}).Run()
	findings, verdicts := holds(x, d)
	finding := findings[slices.IndexFunc(findings, sameKind)]
	var b strings.Builder
	fmt.Fprintf(&b, "%v\ndelivery %+v\n%s", finding, d, x)
	for _, v := range verdicts {
		if concerns(finding, v) {
			fmt.Fprintln(&b, "=>", oracle.Describe(v))
		}
	}
	return b.String()
}

func concerns(f oracle.Finding, v verdict.Verdict) bool {
	rule, processes, _ := strings.Cut(f.Predicate, " ")
	return strings.HasPrefix(v.Rule, rule) && strings.Contains(strings.Join(slices.Sorted(slices.Values(v.Processes)), ","), processes)
}

func failed(err error) []oracle.Finding {
	return []oracle.Finding{{Kind: "detector failed", Detail: err.Error()}}
}

func agrees(x *oracle.Execution, d delivery) ([]oracle.Finding, []verdict.Verdict) {
	verdicts, err := d.detect(x)
	if err != nil {
		return failed(err), verdicts
	}
	x.Sealed = d.live
	if d.lasting != nil {
		return d.lasting.Audit(x, verdicts, d.late()), verdicts
	}
	return x.Audit(verdicts, d.late()), verdicts
}

func TestDetectorAgreesWithOracle(t *testing.T) { forAll(t, goodWorlds, agrees) }

func TestBadClocksAreSafeAndUncertain(t *testing.T) {
	forAll(t, slices.Concat(badWorlds, unboundedBadWorlds), agrees)
}

// When the wait for a relay runs out, the violation must still come, under RULE/via/C.
func TestLateRelaysLoseNothing(t *testing.T) {
	worlds := []world{{"declared", oracle.Features{}}, {"offsets", oracle.Features{Bounds: oracle.Offsets}}, {"wide", oracle.Features{Wide: true}}}
	forAll(t, worlds, func(x *oracle.Execution, d delivery) ([]oracle.Finding, []verdict.Verdict) {
		d.tick, d.burst = time.Second, 20
		return agrees(x, d)
	})
}

// leftToARelay reports whether a missed pair was published as uncertain, as it is if its relay was given up on.
func leftToARelay(f oracle.Finding, verdicts []verdict.Verdict) bool {
	return slices.ContainsFunc(verdicts, func(v verdict.Verdict) bool { return v.Reason == verdict.Relay && oracle.Cited(v) == f.Detail })
}

// What a process did while it was given up on is published as a gap, and reported late.
func survivesImpatience(x *oracle.Execution, d delivery) ([]oracle.Finding, []verdict.Verdict) {
	d.live = true
	for _, d.impatience = range []float64{1, 0.3, 0.03} {
		findings, verdicts := agrees(x, d)
		findings = slices.DeleteFunc(findings, func(f oracle.Finding) bool {
			return f.Kind == "missed" && leftToARelay(f, verdicts) || f.Kind == "proof missed" || f.Kind == "needless uncertainty" || f.Kind == "wrong from"
		})
		if len(findings) > 0 {
			return findings, verdicts
		}
	}
	return nil, nil
}

func TestGivingUpOnAProcessClearsNoViolation(t *testing.T) {
	forAll(t, slices.DeleteFunc(slices.Clone(goodWorlds), func(w world) bool { return !w.Ends }), survivesImpatience)
}

// No stamps are exchanged, since nobody waits for a relay that was given up on.
func TestGivingUpBeforeAProcessBeginsLosesNothing(t *testing.T) {
	worlds := []world{{"silent", oracle.Features{Silent: true, Restarts: true, Ends: true, Wide: true, Bounds: oracle.Offsets}}}
	forAll(t, worlds, func(x *oracle.Execution, d delivery) ([]oracle.Finding, []verdict.Verdict) {
		d.unexpected = true
		return agrees(x, d)
	})
}

func TestSeedsThatOnceFailed(t *testing.T) {
	worlds := slices.Concat(goodWorlds, badWorlds)
	for _, c := range []struct {
		world string
		seed  uint64
		holds property
	}{
		{"ends", 801750, survivesImpatience},
		{"ends", 802251, survivesImpatience},
		{"ends", 803083, agrees},
		{"ends", 804562, survivesImpatience},
		{"ends", 806926, survivesImpatience},
		{"bad-ends", 1000031, agrees},
		{"bad-slow-outage", 1556, agrees},
		{"bad-slow-outage", 2500, agrees},
		{"bad-delays", 398, agrees},
		{"coarse-offsets", 3468, agrees},
		{"change-midway", 756, agrees},
		{"change-midway", 2535, agrees},
		{"change-midway", 1408, batchesAlike},
		{"change-midway", 2609, batchesAlike},
		{"change-midway", 9002, agrees},
		{"leaps", 3793, batchesAlike},
		{"leaps", 9247, batchesAlike},
		{"offside", 441, batchesAlike},
		{"leaps", 1507, agrees},
		{"feigns", 357, agrees},
		{"offside", 2583, agrees},
		{"slews-slow", 92, agrees},
		{"slews-slow", 368, agrees},
		{"slews-slow", 506, batchesAlike},
		{"slews-slow", 3115, agrees},
		{"slews-slow", 9649, agrees},
		{"ends-measured", 804675, survivesImpatience},
		{"ends", 243, survivesImpatience},
		{"ends-measured", 212, survivesImpatience},
		{"ends-measured", 238, survivesImpatience},
		{"ends-measured", 718, survivesImpatience},
		{"ends", 238, survivesImpatience},
	} {
		w := worlds[slices.IndexFunc(worlds, func(w world) bool { return w.name == c.world })]
		script, d := draw(c.seed, w.Features)
		if findings, _ := c.holds(script.Run(), d); len(findings) > 0 {
			t.Errorf("%s, seed %d: %v", c.world, c.seed, findings)
		}
	}
}

// pairViolations lists the violations of pair rules with their certainty.
// A wider rule may choose its witnesses.
func pairViolations(verdicts []verdict.Verdict) []string {
	var list []string
	for _, v := range verdicts {
		if v.Status == verdict.Violated && v.Rule != "busy" {
			list = append(list, fmt.Sprintf("%s [%s] proven=%t", v.Rule, oracle.Cited(v), v.Proven))
		}
	}
	slices.Sort(list)
	return list
}

func without(list, others []string) []string {
	return slices.DeleteFunc(slices.Clone(list), func(s string) bool { return slices.Contains(others, s) })
}

func TestBatchingAndArrivalOrderChangeNoViolation(t *testing.T) {
	forAll(t, slices.Concat(goodWorlds, badWorlds), batchesAlike)
}

func batchesAlike(x *oracle.Execution, d delivery) ([]oracle.Finding, []verdict.Verdict) {
	// A process that returns on a bad clock casts doubt back to its end, which may be too late.
	d.live = d.live && !x.BadClock
	plain, err := delivery{batch: 1, lasting: d.lasting}.detect(x)
	if err != nil {
		return failed(err), nil
	}
	verdicts, err := d.detect(x)
	if err != nil {
		return failed(err), nil
	}
	if want, got := pairViolations(plain), pairViolations(verdicts); !slices.Equal(want, got) {
		detail := fmt.Sprintf("only one by one in true order: %q; only otherwise: %q", without(want, got), without(got, want))
		return []oracle.Finding{{Kind: "delivery matters", Detail: detail}}, verdicts
	}
	return nil, nil
}

func TestRestoreChangesNoVerdict(t *testing.T) {
	forAll(t, slices.Concat(goodWorlds, badWorlds, unboundedBadWorlds), restoresAlike)
}

func restoresAlike(x *oracle.Execution, d delivery) ([]oracle.Finding, []verdict.Verdict) {
	d.tick = []time.Duration{0, 50 * time.Millisecond, time.Second}[d.seed%3]
	if d.seed%4 == 3 {
		d.impatience = 0.2
	}
	want, err := d.detect(x)
	if err != nil {
		return failed(err), nil
	}
	d.restore = min(0.2, 30/float64(len(x.Events)))
	got, err := d.detect(x)
	if err != nil {
		return failed(err), nil
	}
	for i := range max(len(want), len(got)) {
		if i >= min(len(want), len(got)) || !reflect.DeepEqual(want[i], got[i]) {
			detail := fmt.Sprintf("verdict %d differs; without restores there are %d", i, len(want))
			if i < len(want) {
				detail += ", and it is " + oracle.Describe(want[i])
			}
			return []oracle.Finding{{Kind: "restore matters", Detail: detail}}, got
		}
	}
	return nil, nil
}
