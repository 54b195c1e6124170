package elements

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/rules"
)

// wander returns states that mostly differ in one element, and their column.
func wander(rng *rand.Rand, sizes []int, draw func() rules.Element) (states [][]rules.Element, c Column) {
	var state []rules.Element
	for i := range IndexRoom {
		switch {
		case i == 0 || len(sizes) > 1 && rng.IntN(16) == 0:
			state = nil
			for range sizes[rng.IntN(len(sizes))] {
				state = append(state, draw())
			}
		case len(state) > 0 && rng.IntN(4) > 0:
			state[rng.IntN(len(state))] = draw()
		default:
			c.Repeat()
		}
		if states = append(states, slices.Clone(state)); len(c.Marks) == i {
			c.Add(slices.Clone(state))
		}
	}
	return states, c
}

func TestComparerAndIndexAgreeWithEveryPairOfElements(t *testing.T) {
	var comparer Comparer
	var index Index
	outcomes := map[bool]int{}
	for seed := range uint64(30) {
		rng, flip := rand.New(rand.NewPCG(seed, 1)), rules.OfB*rules.Element(seed%2)
		draw := func() rules.Element {
			return rules.Element(16+rng.IntN(3000)*7)*0x10001 | flip*rules.Element(rng.IntN(2))
		}
		xs, x := wander(rng, []int{0, 1, 4, 5, 40, 90}, draw)
		ys, y := wander(rng, []int{0, 3, 4, 40, 90}, draw)
		index.File(x.Marks, flip)
		for n := range 1000 {
			i, j := (n/16+rng.IntN(3))%IndexRoom, (n/8+rng.IntN(3))%IndexRoom
			want := slices.ContainsFunc(xs[i], func(e rules.Element) bool { return slices.Contains(ys[j], e^flip) })
			if got := comparer.Share(x.At(i), y.At(j), flip); got != want || want && index.Probe(y.Marks[j])>>i&1 == 0 {
				t.Fatalf("seed %d: states %d and %d share: got %t, want %t", seed, i, j, got, want)
			}
			outcomes[want]++
		}
	}
	if min(outcomes[true], outcomes[false]) < 1000 {
		t.Errorf("the cases are one-sided: %v", outcomes)
	}
}

func TestSmallChangesToLongListsNeedNoMerge(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	draw := func() rules.Element { return rules.Element(1<<20 + rng.IntN(1<<30)) }
	_, x := wander(rng, []int{500}, draw)
	_, y := wander(rng, []int{500}, draw)
	var c Comparer
	for i := range IndexRoom {
		if c.Share(x.At(i), y.At(i), 0) || c.Share(y.At(i), x.At(max(i-3, 0)), 0) || c.merges != 1 {
			t.Fatalf("state %d is shared, or took merge %d", i, c.merges)
		}
	}
}
