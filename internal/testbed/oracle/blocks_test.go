package oracle_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/judge/check"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

// Comments in the middle of the trace put its parts into two of check's blocks.
func TestContradictedOffsetsProveAlikeInAnyBlocks(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "false-offset-by-order")
	script, _ := draw(9, oracle.Features{Fault: oracle.Boasts, Bounds: oracle.Offsets, Wide: true})
	x := script.Run()
	set, err := rules.Parse(x.Rules(), "")
	if err != nil {
		t.Fatal(err)
	}
	violations := func(trace []byte) []string {
		var verdicts []verdict.Verdict
		if _, err := check.Run(t.Context(), set, bytes.NewReader(trace), func(v *verdict.Verdict) { verdicts = append(verdicts, keep(v)) }); err != nil {
			t.Fatal(err)
		}
		return pairViolations(verdicts)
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
		bug.Shows("only in one block: %q; only in two: %q", without(want, got), without(got, want))
	}
}
