package antichain

import (
	"math/rand/v2"
	"testing"
)

const most = 10

type relation [most][most]bool

func (r *relation) allows(choice []Item) bool {
	for _, a := range choice {
		for _, b := range choice {
			if a != b && (a.Owner == b.Owner || r[a.ID][b.ID]) {
				return false
			}
		}
	}
	return true
}

func (r relation) withChains(items []Item) *relation {
	for _, a := range items {
		for _, b := range items[a.ID+1:] {
			r[a.ID][b.ID] = r[a.ID][b.ID] || a.Owner == b.Owner
		}
	}
	for k := range items {
		for i := range items {
			for j := range items {
				r[i][j] = r[i][j] || r[i][k] && r[k][j]
			}
		}
	}
	return &r
}

func weigh(choice []Item) (total int64) {
	for _, item := range choice {
		total += item.Weight
	}
	return total
}

func heaviestOfAll(items []Item, r *relation) (best int64) {
	for subset := range 1 << len(items) {
		if choice := without(items, func(item Item) bool { return subset>>item.ID&1 == 0 }); r.allows(choice) {
			best = max(best, weigh(choice))
		}
	}
	return best
}

func TestSearchesAgreeWithTryingEverySubset(t *testing.T) {
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		items, r := make([]Item, 1+rng.IntN(most)), &relation{}
		for j := range items {
			items[j] = Item{ID: j, Owner: rng.IntN(most), Weight: 1 + rng.Int64N(1+int64(seed%3)*50), End: rng.Int64N(100)}
			for i := range j {
				r[i][j] = rng.IntN(4) == 0
			}
		}
		s := &Search{Precedes: func(end, start int) bool { return r[end][start] }}
		check := func(name string, find func([]Item) ([]Item, bool), best int64) {
			for _, s.Need = range []int64{1, best/2 + 1, best, best + 1} {
				choice, found := find(items)
				if !found && s.Need <= best || found && (!r.allows(choice) || weigh(choice) < s.Need) {
					t.Fatalf("seed %d: %s chose %v for %d, and the best weighs %d", seed, name, choice, s.Need, best)
				}
			}
		}
		order := NewOrder(items)
		for end := range items {
			for start := range items {
				if r[end][start] {
					order.Link(end, start)
				}
			}
		}
		check("Heaviest", func([]Item) ([]Item, bool) { return enough(order.Heaviest(), s.Need) }, heaviestOfAll(items, r.withChains(items)))
		check("Pairwise", s.Pairwise, heaviestOfAll(items, r))
	}
}
