package shard

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/testload"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

var extremeSeeds = flag.Uint64("seeds", testload.Seeds(50), "how many logs of extreme input to apply")

// unruly makes entries whose numbers lie at the edges of what the formats allow.
type unruly struct {
	*rand.Rand
	// rarity is how many ordinary choices there are to each extreme one.
	rarity   int
	now      int64
	last     [4]event.Event
	encoders [4]event.Encoder
	version  uint64
	// churns says that processes often end, and come back under any of a few names for each.
	churns bool
}

func oneOf[T any](u *unruly, options ...T) T { return options[u.IntN(len(options))] }

func (u *unruly) rarely() bool { return u.IntN(u.rarity) == 0 }

func (u *unruly) time() int64 {
	return oneOf(u, 0, 1, u.now-int64(time.Hour), u.now-2e9, u.now+2e9, u.now+int64(time.Hour), event.MaxTime-1, event.MaxTime)
}

func (u *unruly) span() event.Range {
	edge := func() int64 { return oneOf[int64](u, -event.MaxTime/2, -3e9, -1e6, 0, 1e6, 3e9, event.MaxTime/2) }
	a, b := edge(), edge()
	return event.Range{Lo: min(a, b), Hi: max(a, b)}
}

func (u *unruly) rules() entry.Rules {
	u.version++
	group := oneOf(u, "[p0, p1]", "[p0, p1, p2]", "['p*']", "[p0, 'p*']")
	source := fmt.Sprintf(`{epsilon: %s, refute: %t, max_silence: %s, topology: [[p0, p1], [p1, p2]], rules: [
    {name: near, over: neighbours, when: a.x == b.x}, {name: two, over: pairs, processes: %s, when: a.x > b.x},
    {name: every, over: all, processes: %[4]s, when: p.x > 0}]}`,
		oneOf(u, "1ns", "5ms", "5ms", "50ms"), u.IntN(2) == 0, oneOf(u, "1ms", "2s", "1h"), group)
	return entry.Rules{Version: u.version, Source: []byte(source), From: oneOf(u, 0, 0, u.now, u.time(), math.MinInt64, math.MaxInt64)}
}

// next turns ev into the event that follows it.
func (u *unruly) next(ev *event.Event) {
	u.now += u.Int64N(2e6)
	*ev = event.Event{Stream: ev.Stream, Seq: ev.Seq + 1, Time: u.now, HLC: ev.HLC, HasState: u.IntN(4) > 0, Gap: u.rarely()}
	field := event.Field{Name: "x", Value: event.Value{Kind: event.Int, Bits: u.Uint64N(3)}}
	if u.rarely() {
		field.Name = "y"
	}
	ev.State, _ = event.NewState(field)
	if u.rarely() {
		ev.Time = u.time()
	}
	if ev.HasOffset = u.rarely(); ev.HasOffset {
		ev.Offset = u.span()
	}
	if u.rarely() {
		ev.Step = oneOf[int64](u, math.MinInt64, -3e9, 3e9, math.MaxInt64)
	}
	u.receive(ev)
}

// receive may give ev a stamp, which may be false, and then makes its HLC rise.
func (u *unruly) receive(ev *event.Event) {
	if from := &u.last[u.IntN(len(u.last))]; u.IntN(2) == 0 {
		s := event.Stamp{Stream: from.Stream, Seq: max(from.Seq, 1), Full: u.IntN(2) == 0, Time: from.Time, HLC: from.HLC}
		if u.rarely() {
			s.Seq, s.Time = oneOf(u, 1, s.Seq+3, event.MaxTime), u.time()
		}
		if u.rarely() {
			s.Stream = event.Stream{Process: oneOf(u, s.Process, "nobody"), Incarnation: oneOf(u, 0, s.Incarnation+1, math.MaxUint64)}
		}
		if ev.Received = []event.Stamp{s}; ev.HLC.Less(s.HLC) {
			ev.HLC = s.HLC
		}
	}
	if ev.HLC.C++; ev.HLC.L < ev.Time {
		ev.HLC = event.HLC{L: ev.Time}
	}
	if rare := u.rarely(); rare && u.rarely() {
		ev.HLC = event.HLC{L: math.MaxInt64, C: ev.HLC.C + 1<<40}
	}
}

func (u *unruly) frame(m *member, measured bool) *event.Frame {
	i := u.IntN(len(u.last))
	ev, e := &u.last[i], &u.encoders[i]
	if info, _ := m.Process(ev.Process); info.Sealed || info.NextSeq != ev.Seq+1 || u.rarely() {
		*ev = event.Event{Stream: event.Stream{Process: fmt.Sprint("p", i), Incarnation: ev.Incarnation + 1}}
		if e.Rekey(); u.churns {
			ev.Process = fmt.Sprint("p", i, oneOf(u, "", "a", "b", "c", "d", "e"))
		}
	}
	for left := oneOf(u, 1, 1, 2, 5, 5, 60); left > 0; left-- {
		u.next(ev)
		ev.Last = left == 1 && (u.rarely() || u.churns && u.IntN(3) == 0)
		e.Add(ev)
	}
	f := e.Cut(nil)
	if measured != u.rarely() {
		f.Measured = event.Measurement{N: 1, Acked: f.Seq - 1, Bounds: [event.MaxBounds]event.Bound{{Ref: 1, Range: event.Range{Lo: -1e5, Hi: 1e5}}}}
		if u.rarely() {
			f.Measured.Bounds[0] = event.Bound{Ref: 1 + u.Uint64N(2), Range: u.span()}
			f.Measured.Wall, f.Measured.Acked = u.span().Lo, oneOf(u, 0, f.Seq-1, math.MaxUint64)
		}
	}
	return &f
}

// A committed entry that panics, or never finishes, would stop every replica for good.
func TestExtremeInputNeitherStopsNorPartsReplicas(t *testing.T) {
	t.Parallel()
	// In this one, a step back was taken to undo a leap only when its chunk was read again.
	const onceFailed = 370
	for seed := range max(*extremeSeeds, onceFailed+1) {
		if seed >= *extremeSeeds && seed != onceFailed {
			continue
		}
		if testing.Short() && seed >= 3 {
			break
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			steady, flaky := newMember(t), newMember(t)
			applyExtremes(seed, false, steady, flaky)
			checkReplicas(t, steady, flaky)
		})
		t.Run(fmt.Sprint(seed, " with churn"), func(t *testing.T) {
			t.Parallel()
			steady, flaky := newMember(t), newMember(t)
			applyExtremes(seed, true, steady, flaky)
			checkReplicas(t, steady, flaky)
		})
	}
}

func checkReplicas(t *testing.T, steady, flaky *member) {
	t.Helper()
	last, sum := steady.Verdicts().Digest()
	if flakyLast, flakySum := flaky.Verdicts().Digest(); last != flakyLast || sum != flakySum {
		t.Errorf("one member is at verdict %d with sum %x, and the other at %d with %x", last, sum, flakyLast, flakySum)
	}
	newest := map[string]int64{}
	steady.read(func(v *verdict.Verdict) {
		key := fmt.Sprint(v.Rule, slices.Sorted(slices.Values(v.Processes)))
		if from, ok := newest[key]; ok && v.From < from || v.Status != verdict.Violated && (v.To < v.From || v.To == v.From && !v.Ended) {
			t.Fatalf("%s %v is %v from %d to %d, after a verdict from %d", v.Rule, v.Processes, v.Status, v.From, v.To, from)
		}
		newest[key] = v.From
	})
}

func applyExtremes(seed uint64, churns bool, steady, flaky *member) {
	u := &unruly{Rand: rand.New(rand.NewPCG(seed, 1)), now: 1_790_000_000e9, churns: churns}
	u.rarity = oneOf(u, 4, 20, 100, 500)
	for i := range u.last {
		u.last[i].Stream = event.Stream{Process: fmt.Sprint("p", i), Incarnation: 1}
	}
	measured, limits := u.IntN(2) == 0, oneOf(u, entry.Tick{}, entry.Tick{Retain: time.Second}, entry.Tick{Disk: 16 << 10})
	if churns && limits == (entry.Tick{}) {
		limits.Disk = 4 << 10
	}
	var b entry.Builder
	for step := range 300 {
		if b.Start(entry.ID{}); step == 0 || u.IntN(50) == 0 {
			b.Rules(u.rules())
		}
		f := u.frame(steady, measured)
		if churns {
			b.Frame(f, steady.Handle(f.Stream), nil)
		} else {
			b.Frame(f, 0, nil)
		}
		limits.Elapsed = oneOf(u, 0, 0, 50*time.Millisecond, 300*time.Millisecond)
		b.Tick(limits)
		steady.take(b.Bytes())
		steady.must(steady.outcome.Err)
		// Reads change what is cached, which must not matter.
		_, err := steady.Place(oneOf(u, u.last[:]...).Process, u.time())
		steady.must(err)
		flaky.take(b.Bytes())
		if u.IntN(10) == 0 {
			flaky.checkpoint()
			flaky.restart()
		}
	}
	for tries := 0; steady.Backlog(); tries++ {
		if tries == 20_000 {
			steady.Fatal("the detector never finishes")
		}
		steady.propose(func(*entry.Builder) {})
		flaky.propose(func(*entry.Builder) {})
	}
}
