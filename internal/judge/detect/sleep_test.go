package detect_test

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

var sleepSeeds = flag.Uint64("sleep-seeds", 12, "how many fields the test of sleeping pairs plays")

// troubledField is a small busy field, to whose towers things happen now and then.
type troubledField struct {
	field
	random *rand.Rand
	// grain rounds the readings, so that labels tie. beats ends each frame with a heartbeat.
	grain int64
	beats bool
	// drift is how far each clock gains with an event, and a tower is quiet until its pause is over.
	drift, pause []int64
	batches      [][]event.Frame
	// The rules change, and the shard splits, at these batches.
	changeAt, splitAt int
	// vague has, for each tower, the true times of the events whose bounds cannot confirm epsilon. unsent has those since its last frame.
	vague, unsent map[string][]int64
	offsets       map[string][]trueOffset
	// settings is added to the rules.
	settings string
	// lossy makes lost frames five times as frequent.
	lossy bool
	// restless makes clocks step and drift often, and loses no frames. Only early stamps then keep their times, unless with wholeStamps.
	restless, wholeStamps bool
	// latency is added to the mean delay of a message, and jitter is the mean by which either end of a bound is wider.
	latency, jitter float64
	// settled, if set, is called whenever play has let the detector finish its work.
	settled func(r *rig, batch int)
}

type trueOffset struct{ at, offset int64 }

const troubledLength = 1400 * ms

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func newTroubledField(seed uint64) *troubledField {
	random := rand.New(rand.NewPCG(seed, 34))
	f := &troubledField{random: random, grain: pick[int64](random, 1, 1, 250_000), beats: random.IntN(2) == 0, changeAt: random.IntN(2000), splitAt: random.IntN(3000)}
	f.field = field{
		graph: topology.Hexagonal(9), channels: pick(random, 24, 64, 512), talk: pick(random, 0, 0.2, 1), flush: pick(random, 3*ms, 3*ms, 10*ms, 60*ms),
		slack: pick(random, 0, 0, 2*ms), rough: random.IntN(2) == 0, unbounded: f.grain > 1, rate: func(int) float64 { return 700 },
	}
	switch seed % 4 {
	case 1:
		f.lag = func(tower int) int64 { return int64(tower%3/2*tower) * 12 * ms }
	case 2:
		f.graph, f.talk, f.channels = topology.Ring(20).WithHubs(1, 19, seed), f.talk/10, 8*f.channels
		f.rate = func(tower int) float64 { return 200 + 8000*float64(len(f.graph.Neighbours[tower])/16) }
	case 3:
		f.scatter = pick(random, 0, 11*ms, 11*ms)
	}
	return f
}

func (f *troubledField) makeFrames() {
	n := len(f.graph.Names)
	towers, pending := make([]tower, n), make([]bool, n)
	f.drift, f.pause, f.batches = make([]int64, n), make([]int64, n), make([][]event.Frame, troubledLength/ms+200)
	f.vague, f.unsent, f.offsets = map[string][]int64{}, map[string][]int64{}, map[string][]trueOffset{}
	for i := range towers {
		towers[i].Stream = event.Stream{Process: f.graph.Names[i], Incarnation: 1}
		towers[i].offset, towers[i].knows = f.random.Int64N(3*ms+f.scatter)/f.grain*f.grain, map[int]int{}
	}
	for _, m := range f.moments(f.random, troubledLength) {
		t := &towers[m.tower]
		if m.at < f.pause[m.tower] {
			continue
		}
		if !m.flush || f.beats && t.Seq > 0 {
			f.addEvent(towers, m)
			pending[m.tower] = true
		}
		if m.flush && pending[m.tower] {
			pending[m.tower] = false
			f.cut(t, m)
		}
	}
}

func (f *troubledField) addEvent(towers []tower, m moment) {
	t := &towers[m.tower]
	t.offset += f.drift[m.tower]
	t.advance(m.at / f.grain * f.grain)
	for i := 0; f.restless && i < len(t.Received); i++ {
		t.Received[i].Full = f.wholeStamps || t.Received[i].Time > t.Time+5*ms
	}
	channel := f.random.IntN(f.channels)
	fields := []event.Field{
		{Name: "band", Value: event.Value{Kind: event.String, Text: fmt.Sprint("band ", f.random.IntN(f.channels))}},
		{Name: "ch", Value: event.Value{Kind: event.Int, Bits: uint64(channel)}},
	}
	if f.random.IntN(8000) == 0 {
		fields = fields[:1]
	}
	t.State, _ = event.NewState(fields...)
	t.HasState = !m.flush
	t.encoder.Add(&t.Event)
	t.Step = 0
	f.unsent[t.Process] = append(f.unsent[t.Process], t0+m.at)
	f.offsets[t.Process] = append(f.offsets[t.Process], trueOffset{t0 + m.at, t.offset})
	for _, to := range f.graph.Neighbours[m.tower] {
		if !m.flush && f.random.Float64() < f.talk {
			stamp := event.Stamp{Stream: t.Stream, Seq: t.Seq, Full: f.unbounded || t.offset-towers[to].offset > 4*ms, Time: t.Time, HLC: t.HLC}
			towers[to].inbox = append(towers[to].inbox, letter{m.at + int64(f.random.ExpFloat64()*(200_000+f.latency)), m.tower, channel, stamp})
		}
	}
}

// cut sends a tower's frame, and may let something happen to it.
func (f *troubledField) cut(t *tower, m moment) {
	frame, times := t.encoder.Cut(nil), f.unsent[t.Process]
	delete(f.unsent, t.Process)
	f.measure(f.random, m.tower, t.offset, &frame)
	// Bounds hold for the frame's first event too.
	for i := range frame.Measured.N {
		bound, gained := &frame.Measured.Bounds[i], f.drift[m.tower]*int64(len(times))
		bound.Lo, bound.Hi = bound.Lo-max(gained, 0), bound.Hi-min(gained, 0)
		if f.jitter > 0 {
			bound.Lo, bound.Hi = bound.Lo-int64(f.random.ExpFloat64()*f.jitter), bound.Hi+int64(f.random.ExpFloat64()*f.jitter)
		}
	}
	switch f.trouble() {
	case 0:
		t.Step = pick(f.random, 7*ms, -7*ms, ms)
		if t.offset > 4*ms || t.offset < -ms {
			t.Step = -t.offset
		}
		t.offset += t.Step
	case 1:
		t.Incarnation, t.Seq = t.Incarnation+1, 0
		t.encoder.Rekey()
		// The frame is lost.
		if frame.Seq > 1 {
			return
		}
	case 2:
		f.pause[m.tower] = m.at + f.random.Int64N(400*ms)
	case 3:
		frame.Measured = event.Measurement{}
	case 4:
		f.drift[m.tower] = int64(pick(f.random, 8e6, -8e6) / f.rate(m.tower))
	}
	if frame.Measured.N == 0 || frame.Measured.Bounds[0].Width() > 6*ms {
		f.vague[t.Process] = append(f.vague[t.Process], times...)
	}
	t.arrived = max(t.arrived, m.at+f.delay(f.random, m.tower))
	f.batches[t.arrived/ms] = append(f.batches[t.arrived/ms], frame)
}

// trouble draws a case of cut.
func (f *troubledField) trouble() int64 {
	n := f.random.Int64N(troubledLength / f.flush * int64(len(f.pause)))
	if f.lossy && 4 < n && n < 9 {
		return 1
	}
	if f.restless && (n == 1 || 4 < n && n < 20) {
		return 4 * (n % 2)
	}
	return n
}

func (f *troubledField) source(channelRule string) string {
	return strings.Replace(f.rules(), "a.ch == b.ch", channelRule, 1) +
		"  - {name: band, over: neighbours, when: a.band == b.band && a.ch > 3 && b.ch > 3}\n" + f.settings
}

// play gives the field's log to a detector, and calls between before each entry. Each violation notes when it was published.
func (f *troubledField) play(t *testing.T, cores int, between func(*rig)) *rig {
	r := newRig(t, f.source("a.ch == b.ch"))
	split := false
	r.config.Cores, r.config.Owns = cores, func(_ string, processes []string) bool { return !split || processes[0] < f.graph.Names[5] }
	r.restore()
	for i, batch := range f.batches {
		entry := func(due bool, apply func()) {
			if due {
				between(r)
				apply()
			}
		}
		var offers []track.Offer
		for j := range batch {
			offers = append(offers, track.Offer{Frame: &batch[j]})
		}
		entry(len(offers) > 0, func() { r.offerAll(offers) })
		for _, o := range offers {
			if o.Status != track.Saved {
				t.Fatalf("%v/%d: %v %v", o.Frame.Stream, o.Frame.Seq, o.Status, o.Err)
			}
		}
		entry(i == f.changeAt, func() { r.SetRules(r.changeTo(f.source("a.ch - b.ch < 2 && b.ch - a.ch < 2")), t0+int64(i+30)*ms) })
		entry(i == f.splitAt, func() { split = true; r.Divide(true) })
		entry(i%50 == 49, func() { r.Tick(50 * time.Millisecond) })
		before := len(r.verdicts)
		entry(i%7 != 0, func() {
			r.settle()
			if f.settled != nil {
				f.settled(r, i)
			}
		})
		for _, v := range r.verdicts[before:] {
			if v.Status == verdict.Violated {
				v.Message = fmt.Sprint("after batch ", i)
			}
		}
	}
	between(r)
	r.finish()
	// The other half goes on with its pairs, from wherever each had come to.
	r.verdicts = slices.DeleteFunc(r.verdicts, func(v *verdict.Verdict) bool { return !r.config.Owns(v.Rule, v.Processes) })
	return r
}

func (r *rig) changeTo(source string) *rules.Set {
	r.config.Rules = parse(r, source)
	return r.config.Rules
}

// timelines renders each predicate's verdicts, but not where its spans were cut, on which their basis depends.
func timelines(verdicts []*verdict.Verdict) map[string][]string {
	lines, last := map[string][]string{}, map[string]verdict.Verdict{}
	for _, each := range verdicts {
		name, v := fmt.Sprint(each.Rule, each.Processes), *each
		before, follows := last[name]
		if follows && len(v.Intervals)+len(before.Intervals) == 0 && before.Status == v.Status && before.Reason == v.Reason && before.To == v.From {
			v.From, lines[name] = before.From, lines[name][:len(lines[name])-1]
		}
		last[name] = v
		lines[name] = append(lines[name], fmt.Sprint(v.Status, v.Reason, v.From-t0, max(v.To-t0, 0), v.Proven, v.Measured && v.Status != verdict.Clear, v.Likelihood(), v.Message, v.Intervals))
	}
	return lines
}

func TestSleepChangesNoVerdictDelaysNoViolationAndReplicasSleepAlike(t *testing.T) {
	t.Parallel()
	var asleep, all atomic.Int64
	t.Cleanup(func() {
		if asleep.Load() < all.Load()/4 {
			t.Errorf("pairs slept only %d times in %d", asleep.Load(), all.Load())
		}
	})
	for seed := range *sleepSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newTroubledField(seed)
			f.makeFrames()
			sleeping := f.play(t, 1, func(r *rig) {
				some, of := r.Sleepers()
				asleep.Add(int64(some))
				all.Add(int64(of))
			})
			awake := f.play(t, 1, (*rig).KeepAwake)
			got, want := timelines(sleeping.verdicts), timelines(awake.verdicts)
			for _, name := range slices.Sorted(maps.Keys(want)) {
				expectLines(t, name+" asleep and awake", got[name], want[name])
			}
			if got, want := f.measuredTime(t, sleeping), f.measuredTime(t, awake); got < want*98/100 {
				t.Errorf("%d ms are clear by measurement asleep, and %d awake", got/ms, want/ms)
			}
			f.expectReplicaAlike(t, sleeping)
		})
	}
}

// measuredTime sums the clear spans that count as measured, and checks that none holds an event without good bounds.
func (f *troubledField) measuredTime(t *testing.T, r *rig) (sum int64) {
	t.Helper()
	for _, v := range r.verdicts {
		if v.Status != verdict.Clear || !v.Measured {
			continue
		}
		sum += v.To - v.From
		for _, process := range v.Processes {
			// Labels are a little off true time.
			if slices.ContainsFunc(f.vague[process], func(at int64) bool { return v.From+ms < at && at < v.To-ms }) {
				t.Fatalf("%v counts as measured, but %s is not", renderAll([]*verdict.Verdict{v}), process)
			}
		}
	}
	return sum
}

// expectReplicaAlike plays the field again on four cores, with restores at random.
func (f *troubledField) expectReplicaAlike(t *testing.T, first *rig) {
	t.Helper()
	replica := f.play(t, 4, func(r *rig) {
		if f.random.IntN(12) == 0 {
			r.Report(1)
			r.restore()
		}
	})
	expectLines(t, "two replicas", renderAll(replica.verdicts), renderAll(first.verdicts))
	if !bytes.Equal(replica.Checkpoint(nil), first.Checkpoint(nil)) {
		t.Error("two replicas end in different states")
	}
}

// Which violation begins a fold depends on the order of turns, so folds are compared with what they stand for.
func TestPairsThatSleepInFoldsHideNothing(t *testing.T) {
	t.Parallel()
	for name, estimated := range map[string]bool{"unlikely": true, "possible": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newTroubledField(0)
			f.field = field{graph: f.graph, channels: 4, flush: 3 * ms, slack: 2 * ms, estimated: estimated, unbounded: !estimated, rate: func(int) float64 { return 2500 }}
			f.grain, f.changeAt, f.splitAt = 1, -1, -1
			f.makeFrames()
			f.batches = f.batches[:600]
			var asleep, all int
			sleeping := f.play(t, 1, func(r *rig) {
				some, of := r.SleepersInFolds()
				asleep, all = asleep+some, all+of
			})
			if asleep <= all/4 {
				t.Errorf("pairs slept in only %d folds of %d", asleep, all)
			}
			f.expectReplicaAlike(t, sleeping)
			f.settings = "fold: false\n"
			single, folds := sortStorm(t, sleeping.verdicts)
			expectCovered(t, f.play(t, 1, (*rig).KeepAwake).verdicts, single, folds)
		})
	}
}

// How long a chain through a lost frame is suspected depends on which receipts any pair has searched, and so on sleep.
func TestSleepMovesTheDoubtOfALostRelayOnlyBetweenGoodClocks(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{615, 659} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newTroubledField(seed)
			f.lossy, f.grain, f.scatter, f.talk = true, 1, 11*ms, max(f.talk, 0.05)
			f.channels, f.unbounded, f.slack, f.rough = 24, false, 2*ms, true
			f.makeFrames()
			sleeping, awake := f.play(t, 1, func(*rig) {}), f.play(t, 1, (*rig).KeepAwake)
			f.expectNoSkewWhereOnlyOneDoubts(t, sleeping, awake)
			f.expectNoSkewWhereOnlyOneDoubts(t, awake, sleeping)
			f.expectReplicaAlike(t, sleeping)
		})
	}
}

// expectNoSkewWhereOnlyOneDoubts checks the true clocks wherever one run decides what the other calls skewed.
func (f *troubledField) expectNoSkewWhereOnlyOneDoubts(t *testing.T, decides, doubts *rig) {
	t.Helper()
	for _, doubt := range doubts.verdicts {
		if doubt.Reason != verdict.Skew {
			continue
		}
		for _, v := range decides.verdicts {
			at := max(v.From, doubt.From)
			if v.Status == verdict.Uncertain || v.ID != doubt.ID || at >= min(max(v.To, v.From+1), doubt.To) {
				continue
			}
			if skew := f.offsetAt(v.Processes[0], at) - f.offsetAt(v.Processes[1], at); max(skew, -skew) > 5*ms {
				t.Errorf("%v is decided, with clocks %d ns apart", renderAll([]*verdict.Verdict{v}), skew)
			}
		}
	}
}

func (f *troubledField) offsetAt(process string, at int64) int64 {
	offsets := f.offsets[process]
	i, _ := slices.BinarySearchFunc(offsets, at, func(o trueOffset, at int64) int { return cmp.Compare(o.at, at) })
	return offsets[max(i, 1)-1].offset
}

func renderAll(verdicts []*verdict.Verdict) (lines []string) {
	for _, v := range verdicts {
		lines = append(lines, fmt.Sprint(v.ID, v.Status, v.Reason, v.From-t0, v.To, v.Proven, v.Measured, v.Intervals))
	}
	return lines
}

func expectLines(t *testing.T, of string, got, want []string) {
	t.Helper()
	same := 0
	for same < min(len(got), len(want)) && got[same] == want[same] {
		same++
	}
	if same < max(len(got), len(want)) {
		around := func(lines []string) string { return strings.Join(lines[max(same-1, 0):min(same+3, len(lines))], "\n") }
		t.Fatalf("the verdicts of %s differ:\n%s\nand:\n%s", of, around(got), around(want))
	}
}

func TestPairsWithNoMatchesSleepUntilATowerFallsSilent(t *testing.T) {
	t.Parallel()
	f := field{graph: topology.Hexagonal(9), channels: 4096, talk: 1, flush: 3 * ms, rough: true}
	batches, _ := f.frames(800 * ms)
	r := newRig(t, f.rules())
	r.play(batches[:400])
	if asleep, all := r.Sleepers(); asleep < all {
		t.Errorf("only %d of %d pairs sleep", asleep, all)
	}
	for i := range batches {
		batches[i] = slices.DeleteFunc(batches[i], func(frame event.Frame) bool { return frame.Process == f.graph.Names[4] })
	}
	r.play(batches[400:750])
	if waits := r.Report(10).Waits; len(waits) != 1 || waits[0].Process != f.graph.Names[4] || waits[0].Predicates != len(f.graph.Neighbours[4]) {
		t.Errorf("the waits are %+v", waits)
	}
}
