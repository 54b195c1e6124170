package join_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/join"
	"github.com/skewmon/skewmon/internal/model/rules"
)

const length = 2000

// randomView has spells of which some have no length, and some no class.
func randomView(random *rand.Rand, classes int) *column.View {
	v, pace := &column.View{First: random.Int64N(1000), Starts: []int64{column.Dawn}}, int64(2)<<random.IntN(7)
	for at := int64(0); at < length; at += random.Int64N(pace) * random.Int64N(3) {
		class := rules.Class(2 + 512*random.IntN(2) + random.IntN(classes))
		if random.IntN(20) == 0 {
			class = rules.Never
		}
		v.Starts, v.Classes = append(v.Starts, at), append(v.Classes, class)
	}
	v.Starts[len(v.Classes)] = length
	return v
}

func everyPair(a, b *column.View, w join.Window) []join.Hit {
	return pairsWhere(a, b, w, func(i, j int) bool { return a.Classes[i] == b.Classes[j] && a.Classes[i] != rules.Never })
}

func pairsWhere(a, b *column.View, w join.Window, match func(i, j int) bool) (hits []join.Hit) {
	for i := range a.Classes {
		for j := range b.Classes {
			from, to := max(a.Starts[i], b.Starts[j]), min(a.Starts[i+1], b.Starts[j+1])
			if w.From <= from && from < w.To && from <= to+w.Reach && match(i, j) {
				hits = append(hits, join.Hit{From: from, A: int32(i), B: int32(j)})
			}
		}
	}
	return hits
}

func TestAJoinFindsEachPairOnceWhateverTheWindowsAndClasses(t *testing.T) {
	found := 0
	seeds := uint64(60)
	if testing.Short() {
		seeds = 15
	}
	for seed := range seeds {
		random := rand.New(rand.NewPCG(seed, 0))
		classes := 1 << random.IntN(14)
		a, index := randomView(random, classes), new(join.Index)
		index.Reset()
		for range 6 {
			b, from := randomView(random, classes), random.Int64N(length)
			w := join.Window{From: from, To: from + 1 + random.Int64N(length-from)>>random.IntN(6), Reach: 1 << random.IntN(8)}
			got, want := index.Join(nil, a, b, w, 0), everyPair(a, b, w)
			slices.SortFunc(got, func(x, y join.Hit) int { return cmp.Or(cmp.Compare(x.A, y.A), cmp.Compare(x.B, y.B)) })
			if found += len(want); !slices.Equal(got, want) {
				t.Fatalf("seed %d, %+v: %d hits, and not %d", seed, w, len(got), len(want))
			}
		}
	}
	if found < 5000 {
		t.Errorf("only %d hits were compared", found)
	}
}

func TestAHubsIndexServesPartnersWhoseWindowsDiffer(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, spells := range []int64{3000, 12_000, 30_000} {
		hub, index := &column.View{First: 7, Starts: []int64{column.Dawn}}, new(join.Index)
		for i := range spells {
			hub.Starts, hub.Classes = append(hub.Starts, (i+1)*length/spells), append(hub.Classes, rules.Class(2+random.IntN(1<<12)))
		}
		index.Reset()
		for range 12 {
			b, from := randomView(random, 1<<12), random.Int64N(length/2)
			w := join.Window{From: from, To: from + length/2, Reach: 1 << random.IntN(8)}
			got, want := index.Join(nil, hub, b, w, 0), join.Merge(nil, hub, b, w, 0)
			if len(got) != len(want) || len(without(got, want)) > 0 {
				t.Fatalf("%d spells, %+v: %d hits, and not the %d of a merge", spells, w, len(got), len(want))
			}
		}
	}
}
