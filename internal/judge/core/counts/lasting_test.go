package counts_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/judge/core/coretest"
)

func TestAStretchThatEndsWithATracesLastWindowIsNotClear(t *testing.T) {
	s := coretest.NewStory(t, "epsilon: 5ms\nrules:\n  - {name: r, over: all, processes: [a, b], for: 1s, when: p.ch > 0}\n")
	for _, change := range [][2]int64{{0, -1}, {100, 1}, {700, 0}} {
		s.Put(coretest.FrameOf(s.Draft("a", change[0], change[1])), coretest.FrameOf(s.Draft("b", change[0], change[1])))
	}
	s.Finish()
	s.Expect("r ab clear 0-100", "r ab uncertain gap 100-700")
}
