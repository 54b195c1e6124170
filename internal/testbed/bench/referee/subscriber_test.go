package referee

import (
	"math/rand/v2"
	"strings"
	"testing"
)

func TestLinesStayWholeWhileTheirMemoryIsUsedAgain(t *testing.T) {
	var s Subscriber
	random, room, taken := rand.New(rand.NewPCG(1, 2)), make([]line, 50), int64(0)
	textOf := func(n int64) string { return strings.Repeat(string(rune('a'+n%26)), int(n*n%997+n%500/499*textBlock)) }
	for range 300 {
		lines := s.arrivedBefore(taken, room)
		for range random.IntN(80) {
			s.Take([]byte(textOf(taken)), taken)
			taken++
		}
		for _, l := range lines {
			if l.text != textOf(l.arrived) {
				t.Fatalf("line %d has changed", l.arrived)
			}
		}
	}
	if blocks := s.blocks.end - s.blocks.first + len(s.spare); blocks > s.blocks.end/10 {
		t.Errorf("%d blocks were made for %d uses", blocks, s.blocks.end)
	}
}
