package envelope

import (
	"cmp"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/skew"
)

// Tree finds the processes whose clocks clash with an envelope, in time that follows
// how many they are. It is built only in a round that needs it.
type Tree[T any] struct {
	leaves []leaf[T]
	// Node i sums up nodes 2i and 2i+1. The nodes from len(leaves) on are the leaves.
	nodes []skew.Envelope
}

type leaf[T any] struct {
	*skew.Envelope
	owner T
}

func (t *Tree[T]) node(i int) *skew.Envelope {
	if i >= len(t.leaves) {
		return t.leaves[i-len(t.leaves)].Envelope
	}
	return &t.nodes[i]
}

// Add includes an owner's envelope, which must not change while the tree is in use.
func (t *Tree[T]) Add(v *skew.Envelope, owner T) {
	t.leaves = append(t.leaves, leaf[T]{v, owner})
}

// Build must follow the last Add, and precede any Search.
func (t *Tree[T]) Build() {
	// Old envelopes are wide, since clocks drift. Side by side they are passed over by their time.
	slices.SortFunc(t.leaves, func(a, b leaf[T]) int { return cmp.Compare(a.To, b.To) })
	t.nodes = make([]skew.Envelope, len(t.leaves))
	for i := len(t.leaves) - 1; i > 0; i-- {
		t.nodes[i].Join(t.node(2 * i))
		t.nodes[i].Join(t.node(2*i + 1))
	}
}

// Search calls found for the owner of each envelope that clashes with v.
func (t *Tree[T]) Search(v *skew.Envelope, epsilon int64, found func(T)) {
	if len(t.leaves) == 0 {
		return
	}
	var descend func(i int)
	descend = func(i int) {
		switch {
		case !v.Clashes(t.node(i), epsilon):
		case i >= len(t.leaves):
			found(t.leaves[i-len(t.leaves)].owner)
		default:
			descend(2 * i)
			descend(2*i + 1)
		}
	}
	descend(1)
}
