package oracle_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/check"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

// Comments in the middle of the trace put its parts into two of check's blocks.
func TestContradictedOffsetsProveAlikeInAnyBlocks(t *testing.T) {
	t.Parallel()
	script, _ := coretest.Draw(9, oracle.Features{Fault: oracle.Boasts, Bounds: oracle.Offsets, Wide: true})
	x := script.Run()
	set, err := rules.Parse(x.Rules(), "")
	if err != nil {
		t.Fatal(err)
	}
	violations := func(trace []byte) []string {
		var verdicts []verdict.Verdict
		if _, err := check.Run(t.Context(), set, bytes.NewReader(trace), func(v *verdict.Verdict) { verdicts = append(verdicts, *v.Clone()) }); err != nil {
			t.Fatal(err)
		}
		return coretest.PairViolations(verdicts)
	}
	var trace []byte
	for _, e := range x.Events {
		if e.Saved {
			trace = jsonl.AppendEvent(trace, &e.Event)
		}
	}
	cut, comments := bytes.LastIndexByte(trace[:5000], '\n')+1, strings.Repeat(strings.Repeat("#", 1023)+"\n", 16<<10)
	want, got := violations(trace), violations(slices.Concat(trace[:cut], []byte(comments), trace[cut:]))
	if !slices.Equal(want, got) {
		t.Errorf("only in one block: %q; only in two: %q", coretest.Without(want, got), coretest.Without(got, want))
	}
}

// The seeds stand for the causes in journal/bugs/false-offset-by-order.md.
func TestContradictedOffsetsGiveTheSameVerdictsInAnyFrames(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{5, 9, 228, 246, 254, 313, 374, 400, 488, 1074, 1376, 2760, 3302, 5751} {
		script, _ := coretest.Draw(seed, oracle.Features{Fault: oracle.Boasts, Bounds: oracle.Offsets, Wide: true})
		x := script.Run()
		want := checkedInBlocksOf(t, x, len(x.Events))
		for _, lines := range []int{1, 7, 20} {
			if got := checkedInBlocksOf(t, x, lines); !slices.Equal(want, got) {
				t.Errorf("seed %d: only in one block: %q; only in blocks of %d lines: %q", seed, coretest.Without(want, got), lines, coretest.Without(got, want))
			}
		}
	}
}

func checkedInBlocksOf(t *testing.T, x *oracle.Execution, lines int) (verdicts []string) {
	t.Helper()
	set, err := rules.Parse(x.Rules(), "")
	if err != nil {
		t.Fatal(err)
	}
	var frames []event.Frame
	for block := range slices.Chunk(x.Events, lines) {
		var framer jsonl.Framer
		for _, e := range block {
			if !e.Saved {
				continue
			}
			if err := framer.Add(&e.Event, 0); err != nil {
				t.Fatal(err)
			}
		}
		for _, f := range framer.Flush() {
			frames = append(frames, f.Frame)
		}
	}
	if err := check.Frames(set, frames, func(v *verdict.Verdict) { verdicts = append(verdicts, string(jsonl.AppendVerdict(nil, v, ""))) }); err != nil {
		t.Fatal(err)
	}
	slices.Sort(verdicts)
	return verdicts
}
