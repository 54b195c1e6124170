package counts_test

import "testing"

// a lets go, and tells b, whose clock is slow: by the labels, b has begun 2 ms earlier. Only c can have kept the count up in between.
func TestAHandoverByMessageEndsACountsStretchAgainstTheLabelsOrder(t *testing.T) {
	for _, c := range []struct {
		from, to int64
		want     []string
	}{{900, 901, nil}, {440, 460, []string{"r proven 0 by a"}}, {440, 451, []string{"r possible 0 by a"}}, {453, 460, []string{"r possible 0 by a"}}} {
		s := newStory(t, "processes: [a, b, c], at_least: 1, for: 500ms")
		s.set("a", 0, on)
		s.set("b c", 0, off)
		released := s.Draft("a", 452, off)
		s.save(released)
		s.save(s.Draft("b", 450, on, released))
		s.set("c", c.from, on)
		s.set("c", c.to, off)
		s.set("b", 800, off)
		s.set("a b c", 1000, off)
		s.Finish()
		s.expectViolations(c.want...)
	}
}
