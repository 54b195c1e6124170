package detect_test

import (
	"bytes"
	"fmt"
	"maps"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

const intersects = "sets.intersects(a.keys, b.keys)"

// lister writes frames again, with the keys ch, ch+1 and ch+2 added to each state that has a channel.
type lister struct {
	// others is how many more keys some processes have. Those are their own, and change slowly.
	others  int
	streams map[event.Stream]*listed
}

type listed struct {
	number  int
	decoder event.Decoder
	encoder event.Encoder
}

func newLister(others int) *lister { return &lister{others, map[event.Stream]*listed{}} }

func (l *lister) rewrite(frames []event.Frame) {
	for i := range frames {
		f := &frames[i]
		if l.streams[f.Stream] == nil {
			l.streams[f.Stream] = &listed{number: len(l.streams)}
		}
		s := l.streams[f.Stream]
		if f.Key {
			s.encoder.Rekey()
		}
		for s.decoder.Open(f); s.decoder.Next(); {
			ev := s.decoder.Event()
			if fields := slices.Collect(ev.State.Fields()); len(fields) == 1 && fields[0].Name == "ch" {
				ev.State, _ = event.NewState(fields[0], event.Field{Name: "keys", Value: l.keys(s.number, fields[0].Bits, ev.Seq)})
			}
			s.encoder.Add(&ev)
		}
		cut := s.encoder.Cut(nil)
		f.Key, f.Body = cut.Key, cut.Body
	}
}

func (l *lister) keys(process int, channel, seq uint64) event.Value {
	var list event.ListBuilder
	for i := range uint64(3 + l.others*min(process%3, 1)) {
		key := channel + i
		if i >= 3 {
			key = uint64(process+1)<<20 + seq/2 + i
		}
		_ = list.Add(event.Value{Kind: event.Int, Bits: key})
	}
	return list.Value()
}

func (f field) listFrames(length int64, others int) (batches [][]event.Frame, intervals int) {
	batches, intervals = f.frames(length)
	l := newLister(others)
	for _, batch := range batches {
		l.rewrite(batch)
	}
	return batches, intervals
}

func TestAnIndexOfElementsChangesNoVerdictOfBusyTowers(t *testing.T) {
	grid := topology.Hexagonal(9)
	hub := func(tower int) float64 { return []float64{20_000, 1000}[min(tower, 1)] }
	for name, c := range map[string]struct {
		when   string
		others int
		field
	}{
		"short":  {intersects, 0, field{graph: grid, channels: 200, talk: 0.5, flush: 5 * ms}},
		"long":   {intersects, 30, field{graph: grid, channels: 200, flush: 10 * ms}},
		"in":     {"a.ch in b.keys", 30, field{graph: grid, channels: 200, talk: 1, rough: true, flush: 3 * ms}},
		"equal":  {"a.ch % 2 == b.ch % 2 && " + intersects, 1, field{graph: grid, channels: 100, slack: ms, flush: 40 * ms}},
		"groups": {"a.ch in b.keys", 4, field{graph: topology.Ring(20), channels: 400, flush: 5 * ms, everyPair: true, rate: func(int) float64 { return 400 }}},
		"uneven": {intersects, 0, field{graph: grid, channels: 400, talk: 0.1, flush: 10 * ms, rate: hub}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			batches, _ := c.listFrames(300*ms, c.others)
			start := func(when string) *rig {
				return newRig(t, strings.NewReplacer("a.ch == b.ch", "'"+when+"'", "processes: ['tower-*']", "a: ['tower-?'], b: ['tower-1*']").Replace(c.rules()))
			}
			plain, indexed, restless := start(c.when+" || false"), start(c.when), start(c.when)
			restless.config.Cores = 3
			for some := range slices.Chunk(batches, 50) {
				plain.play(some)
				indexed.play(some)
				restless.restore()
				restless.play(some)
			}
			if !reflect.DeepEqual(indexed.verdicts, restless.verdicts) || !bytes.Equal(indexed.Checkpoint(nil), restless.Checkpoint(nil)) {
				t.Error("the replicas differ")
			}
			for _, r := range []*rig{plain, indexed} {
				r.finish()
				r.verdicts = slices.DeleteFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Status == verdict.Clear })
			}
			if expectSame(t, indexed.transcripts(), plain.transcripts()); len(plain.verdicts) < 100 {
				t.Errorf("there are only %d violations", len(plain.verdicts))
			}
		})
	}
}

func TestHoldingsChangeNoVerdictOfAGroup(t *testing.T) {
	var logs uint64
	for _, mishap := range slices.Sorted(maps.Keys(mishaps)) {
		for range *groupSeeds {
			logs++
			seed := logs
			if testing.Short() && seed%4 != 0 {
				continue
			}
			t.Run(fmt.Sprint(mishap, "/", seed), func(t *testing.T) {
				t.Parallel()
				form := []string{"pairs", "pattern", "network"}[seed%3]
				if mishap == "changes" && form == "pattern" {
					form = "pairs"
				}
				log, l := groupLog(seed, []string{"reported", "measured"}[seed/2%2], mishap), newLister(4)
				for _, e := range log {
					l.rewrite(e.frames)
				}
				compareForms(t, log, form, []string{intersects, "a.ch in b.keys", "(a.ch + b.ch) % 3 > 0 && " + intersects}[seed/3%3])
			})
		}
	}
}

func BenchmarkLists(b *testing.B) {
	grid := topology.Hexagonal(600)
	for _, c := range []struct {
		name, when string
		others     int
		field
	}{
		{"towers", intersects, 0, field{graph: grid, channels: 1024, talk: 1, flush: 10 * ms}},
		{"towers-unindexed", intersects + " || false", 0, field{graph: grid, channels: 1024, talk: 1, flush: 10 * ms}},
		{"network", intersects, 0, field{graph: grid, channels: 1024, talk: 1, slack: 2 * ms, flush: 10 * ms}},
		{"workers", intersects, 750, field{graph: topology.Ring(20), channels: 16384, flush: 5 * ms, everyPair: true, rate: func(int) float64 { return 200 }}},
		{"workers-unindexed", intersects + " || false", 750, field{graph: topology.Ring(20), channels: 16384, flush: 5 * ms, everyPair: true, rate: func(int) float64 { return 200 }}},
		{"clique", intersects, 0, field{graph: topology.Ring(500), channels: 65536, flush: 10 * ms, everyPair: true, rate: func(int) float64 { return 200 }}},
	} {
		b.Run(c.name, func(b *testing.B) {
			batches, intervals := c.listFrames(1000*ms, c.others)
			for b.Loop() {
				r := newRig(b, strings.Replace(c.rules(), "a.ch == b.ch", "'"+c.when+"'", 1))
				r.config.Emit, r.config.Cores = func(*verdict.Verdict) {}, runtime.GOMAXPROCS(0)
				r.restore()
				r.play(batches)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*intervals), "ns/interval")
		})
	}
}
