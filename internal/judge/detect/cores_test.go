package detect_test

import (
	"bytes"
	"hash/crc32"
	"reflect"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// straggle holds back a third of the towers until the end, and joins what is left
// into large batches, so that predicates wait for relays and read History.
func straggle(batches [][]event.Frame) (late [][]event.Frame) {
	var held []event.Frame
	for group := range slices.Chunk(batches, 30) {
		prompt := slices.DeleteFunc(slices.Concat(group...), func(f event.Frame) bool {
			straggles := crc32.ChecksumIEEE([]byte(f.Process))%3 == 0
			if straggles {
				held = append(held, f)
			}
			return straggles
		})
		late = append(late, prompt)
	}
	// Time passes, so that waits end and chunks are dropped.
	return append(append(late, make([][]event.Frame, 6000)...), held)
}

func playOnOneCoreAndFour(t *testing.T, source string, batches [][]event.Frame) *rig {
	t.Helper()
	alone, pool := newRig(t, source), newRig(t, source)
	pool.config.Cores = 4
	for part := range slices.Chunk(batches, 3000) {
		pool.restore()
		alone.play(part)
		pool.play(part)
	}
	if !reflect.DeepEqual(alone.verdicts, pool.verdicts) || !bytes.Equal(alone.Checkpoint(nil), pool.Checkpoint(nil)) {
		t.Fatalf("one core gave %d verdicts and four gave %d, or they differ", len(alone.verdicts), len(pool.verdicts))
	}
	return alone
}

func TestAnyNumberOfCoresGivesTheSameVerdictsAndState(t *testing.T) {
	t.Parallel()
	grid := topology.Hexagonal(64)
	for name, f := range map[string]field{
		"tight": {graph: grid, channels: 64, talk: 1, flush: 10 * ms, wide: "p.ch >= 6"},
		"loose": {graph: grid, channels: 64, talk: 0.3, slack: ms, flush: 10 * ms},
		"pairs": {graph: grid, channels: 1024, talk: 0.3, flush: 10 * ms, everyPair: true},
		"storm": {graph: grid, channels: 1, flush: 10 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			batches, _ := f.frames(600 * ms)
			batches = slices.Concat(batches[:100], straggle(batches[100:]))
			alone := playOnOneCoreAndFour(t, f.rules(), batches)
			relayed := slices.ContainsFunc(alone.verdicts, func(v *verdict.Verdict) bool { return v.Reason == verdict.Relay })
			if len(alone.verdicts) < 1000 || name == "loose" && !relayed {
				t.Fatalf("%d verdicts, and a relay: %t", len(alone.verdicts), relayed)
			}
		})
	}
}

func TestCountsAndStretchesAreTheSameOnAnyNumberOfCores(t *testing.T) {
	t.Parallel()
	f := field{graph: topology.Hexagonal(36), channels: 64, talk: 0.3, flush: 10 * ms, lasts: "200us", wide: "p.ch >= 2"}
	source := f.rules() + `  - {name: count, over: all, processes: ['tower-*'], at_least: 3, when: p.ch == 0}
  - {name: sum, over: all, processes: ['tower-*'], sum: 2 - p.ch, above: 6, when: p.ch < 2}
  - {name: lasting, over: all, processes: ['tower-*'], at_least: 2, when: p.ch == 1, for: 200us}
`
	batches, _ := f.frames(300 * ms)
	r := playOnOneCoreAndFour(t, source, slices.Concat(batches[:200], straggle(batches[200:])))
	for _, rule := range []string{"clash", "every", "count", "sum", "lasting"} {
		if !slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Rule == rule && v.Status == verdict.Violated }) {
			t.Errorf("%s was never violated", rule)
		}
	}
}

func TestAMalformedFrameSpoilsNoOtherInItsBatch(t *testing.T) {
	r := newRig(t, clash)
	r.send("a", 0, ch(1))
	first, second := frameOf(r.draft("a", 10, ch(2))), frameOf(r.draft("a", 30, ch(3)))
	bad, other, last := second, frameOf(r.draft("b", 0, ch(2))), frameOf(r.draft("b", 40, ch(4)))
	bad.Body = bad.Body[:1]
	offers := []track.Offer{{Frame: &other}, {Frame: &first}, {Frame: &bad}, {Frame: &first}, {Frame: &second}, {Frame: &last}}
	r.offerAll(offers)
	for i, want := range []track.Status{track.Saved, track.Saved, track.Malformed, track.Duplicate, track.Saved, track.Saved} {
		if offers[i].Status != want {
			t.Errorf("frame %d is %v, want %v", i, offers[i].Status, want)
		}
	}
	r.finish()
	r.expect("clash clear 0-10", "clash proven 10 a/2 b/1")
}
