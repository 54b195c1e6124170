package api

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api/snappy"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard/spool"
	"github.com/skewmon/skewmon/internal/store/shard/verdictlog"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// flushes returns a source of what 600 towers' judge finds in 10 ms: 650 violations, each after a clear span.
func flushes() func() []verdict.Verdict {
	random, graph, now := rand.New(rand.NewPCG(1, 2)), topology.Hexagonal(600), int64(1_790_000_000e9)
	var (
		predicates []*verdict.Predicate
		towers     [][2]int
	)
	for a, neighbours := range graph.Neighbours {
		for _, b := range neighbours {
			if a < b {
				towers = append(towers, [2]int{a, b})
				predicates = append(predicates, &verdict.Predicate{
					ID: uint32(len(predicates)), Rule: "same-channel", Processes: []string{graph.Names[a], graph.Names[b]}, Epsilon: 10 * time.Millisecond,
				})
			}
		}
	}
	states := make([]event.State, 64)
	for i := range states {
		states[i], _ = event.NewState(event.Field{Name: "channel", Value: event.Value{Kind: event.Int, Bits: uint64(i)}})
		states[i].Shape = states[0].Shape
	}
	return func() (found []verdict.Verdict) {
		now += 1e7
		for _, i := range slices.Sorted(slices.Values(random.Perm(len(predicates))[:650])) {
			v, state := verdict.Verdict{
				Predicate: predicates[i], Status: verdict.Violated, From: now + random.Int64N(1e7),
				Proven: random.IntN(3) == 0, Measured: true, Estimated: true, Overlap: random.Int64N(4e5) - 1e5,
			}, states[random.IntN(len(states))]
			for side, tower := range towers[i] {
				start := v.From - random.Int64N(4e6)
				v.Intervals = append(v.Intervals, verdict.Interval{
					Stream: event.Stream{Process: v.Processes[side], Incarnation: 1_790_000_000_123_456 + uint64(tower*7919%90_000)},
					Seq:    uint64(now%1e12/5e5) + 100_000 + uint64(tower*31%500), Start: start, End: start + random.Int64N(1e6), State: state,
				})
			}
			found = append(found, verdict.Verdict{Predicate: v.Predicate, From: v.From - random.Int64N(5e7), To: v.From, Measured: true}, v)
		}
		return found
	}
}

// BenchmarkDelivery times each stage from the judge to the socket, in nanoseconds a violation
// in the quickest tenth of the flushes. As on a node, other work empties the core's cache in between.
func BenchmarkDelivery(b *testing.B) {
	var log verdictlog.Log
	store := replica.Store{FS: vfs.NewMem(1), Dir: "d"}
	blocks, blocksErr := spool.Open(store, "v", nil)
	names, namesErr := spool.Open(store, "p", nil)
	if err := errors.Join(blocksErr, namesErr, log.Open(blocks, names, new(varint.Reader))); err != nil {
		b.Fatal(err)
	}
	var packed []byte
	lines, cursor := jsonl.Lines{Marked: true}, []byte("k3fz.1a2b3~9xk2")
	next, other, times := flushes(), make([]byte, 4<<20), map[string][]time.Duration{}
	decoder, encoder := log.NewReader(0, Filter{}.WithoutClear(), nil), log.NewReader(0, Filter{}.WithoutClear(), nil)
	narrow := log.NewReader(0, Filter{Processes: topology.Hexagonal(600).Names[:3]}.WithoutClear(), nil)
	timed := func(stage string, cold bool, work func()) {
		for i := 0; cold && i < len(other); i += 64 {
			other[i]++
		}
		began := time.Now()
		work()
		times[stage] = append(times[stage], time.Since(began))
	}
	drain := func(r *verdictlog.Reader, emit func(*verdict.Verdict)) {
		for more := true; more; {
			more, _ = r.Read(emit)
		}
	}
	for b.Loop() {
		found := next()
		timed("log", true, func() {
			for i := range found {
				log.Append(&found[i])
			}
			log.Publish()
		})
		timed("decode", true, func() { drain(decoder, func(*verdict.Verdict) {}) })
		timed("pass-over", false, func() { drain(narrow, func(*verdict.Verdict) {}) })
		lines.Reset(lines.Text)
		timed("decode+json", true, func() {
			drain(encoder, func(v *verdict.Verdict) { lines.Add(v, cursor) })
		})
		timed("snappy", false, func() { packed = snappy.Append(packed[:0], lines.Text, lines.Marks) })
	}
	for stage, list := range times {
		slices.Sort(list)
		b.ReportMetric(float64(list[len(list)/10])/650, fmt.Sprint(stage, "-ns"))
	}
	b.ReportMetric(float64(len(packed))/650, "B/violation")
}
