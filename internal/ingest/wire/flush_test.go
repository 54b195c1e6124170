package wire

import (
	"bytes"
	"testing"
	"time"
)

func TestNodesTakeTurnsToFlush(t *testing.T) {
	const every = 16 * time.Millisecond
	for node, want := range []int{15, 3, 7, 11} {
		sent, got := Reply{Settings: Settings{Drift: 1e-4, FlushEvery: every, Phase: PhaseOf(node, 4)}, Cue: 7}, Reply{}
		if err := NewReader(bytes.NewReader(sent.Append(nil))).Reply(&got); err != nil || got.Cue != sent.Cue {
			t.Fatalf("the reply came as %+v: %v", got, err)
		}
		now := int64(1000*every + time.Millisecond)
		wait, flush := got.NextFlush(now)
		if wait != time.Duration(want)*time.Millisecond {
			t.Errorf("node %d's clients flush in %v", node, wait)
		}
		if again, next := got.NextFlush(now + int64(wait)); again != every || next != flush+1 {
			t.Errorf("at node %d, flush %d follows %d after %v", node, next, flush, again)
		}
	}
}
