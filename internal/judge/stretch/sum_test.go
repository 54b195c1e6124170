package stretch

import "testing"

func TestASumOfManyHeavyMembersDoesNotOverflow(t *testing.T) {
	const need, members = 1e15 + 1, 50_000
	var s sum
	for n := range members {
		if s = s.with(need, 0); !s.reaches(need) {
			t.Fatalf("%d members are not enough", n+1)
		}
	}
	for range members - 1 {
		s = s.with(0, need)
	}
	if !s.reaches(need) || s.with(need-1, need).reaches(need) {
		t.Errorf("one member leaves %v", s)
	}
}
