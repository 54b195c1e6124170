package join_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/join"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

const sharing = `
epsilon: 5ms
rules:
  - {name: shared, over: pairs, processes: ["*"], when: "sets.intersects(a.keys, b.keys)"}
`

// randomLists returns a view of a process that changes some of its items at each spell, and those of each spell.
func randomLists(t *testing.T, random *rand.Rand, store *column.Store, name string, size, items int) (*column.View, [][]int) {
	t.Helper()
	reader, track := store.NewReader(), store.NewTrack(name, []int{0})
	list, lists := make([]int, size), [][]int{nil}
	changes, pace := 1+random.IntN(size)>>random.IntN(8), int64(8)<<random.IntN(5)
	for i := range list {
		list[i] = random.IntN(items)
	}
	var encoder event.Encoder
	for at := int64(0); at < length; at += 1 + random.Int64N(pace) {
		var keys event.ListBuilder
		for range changes {
			list[random.IntN(size)] = random.IntN(items)
		}
		for _, item := range list {
			_ = keys.Add(event.Value{Kind: event.Int, Bits: uint64(item)})
		}
		ev := event.Event{Stream: event.Stream{Process: name, Incarnation: 1}, Seq: uint64(len(lists)), Time: coretest.T0 + at, HasState: true}
		ev.HLC.L = ev.Time
		ev.State, _ = event.NewState(event.Field{Name: "keys", Value: keys.Value()})
		encoder.Add(&ev)
		lists = append(lists, slices.Sorted(slices.Values(list)))
	}
	if err := track.Take(new(encoder.Cut(nil)), false, reader); err != nil {
		t.Fatal(err)
	}
	v := new(column.View)
	reader.View(track, 0, coretest.T0, track.Watermark(), v)
	return v, lists
}

// Lists are short or long, and seldom or mostly share an item. So the filter, the scan and the table each decide some.
func TestAJoinOfListsFindsThePairsThatShareAnItem(t *testing.T) {
	rule, found := &coretest.Parse(t, sharing).Rules[0], 0
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		store := column.NewStore(column.Config{Epsilon: 5e6, Rules: []*rules.Rule{rule}, PageEvents: 1 << 20})
		size := 1 << random.IntN(9)
		items := size * size << random.IntN(8) >> 2
		a, listsOfA := randomLists(t, random, store, "a", size, items+2)
		keyer, index := join.NewKeyer(rule), new(join.KeyIndex)
		index.Reset()
		for range 3 {
			b, listsOfB := randomLists(t, random, store, "b", size, items+2)
			from := random.Int64N(length / 2)
			w := join.Window{From: coretest.T0 + from, To: coretest.T0 + from + 1 + random.Int64N(length/3), Reach: 1 << random.IntN(9)}
			want := pairsWhere(a, b, w, func(i, j int) bool {
				return slices.ContainsFunc(listsOfA[i], func(item int) bool { _, has := slices.BinarySearch(listsOfB[j], item); return has })
			})
			got := index.Join(nil, keyer, a, b, [2]rules.Role{rules.RoleA, rules.RoleB}, w)
			slices.SortFunc(got, func(x, y join.Hit) int { return cmp.Or(cmp.Compare(x.A, y.A), cmp.Compare(x.B, y.B)) })
			if found += len(want); !slices.Equal(got, want) {
				t.Fatalf("seed %d, lists of %d among %d, %+v: %d hits, and not %d", seed, size, items, w, len(got), len(want))
			}
		}
	}
	if found < 500 {
		t.Errorf("only %d hits were compared", found)
	}
}
