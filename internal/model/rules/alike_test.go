package rules_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
)

func TestStatesAreAlikeIfTheyAgreeInAllThatIsRead(t *testing.T) {
	state := func(x, y uint64) event.State {
		s, _ := event.NewState(event.Field{Name: "x", Value: event.Value{Kind: event.Int, Bits: x}}, event.Field{Name: "y", Value: event.Value{Kind: event.Int, Bits: y}})
		return s
	}
	for when, readsY := range map[string]bool{
		`a.x == b.x`:                           false,
		`a.x == b.x && has(b.y)`:               true,
		`a.x == b["y"]`:                        true,
		`[1, 2].exists(n, a.x == b.y + n)`:     true,
		`a.x == b.x && size(a) == size(b) + 1`: true,
	} {
		alike := (&rules.Rule{Over: rules.Pairs, When: when}).Alike()
		if !alike(state(1, 2), state(1, 2)) || alike(state(1, 2), state(2, 2)) || alike(state(1, 2), state(1, 3)) == readsY {
			t.Errorf("%s: a change of y matters = %t", when, !alike(state(1, 2), state(1, 3)))
		}
	}
}
